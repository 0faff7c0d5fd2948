package server

import (
	"time"

	"github.com/epochkv/epochkv/internal/transport"
)

// A server is busy for busyDuration after a tick with busyRequestCount requests.
const (
	busyRequestCount = 200
	busyDuration     = time.Second
)

// tickLocked also chooses between the two ways to run turns: in whichever goroutine has input, which saves a lone
// request a wake-up, or on the members' loop while the server is busy.
func (s *Server) tickLocked() {
	if s.posted.requestCount >= busyRequestCount && s.memberPoller != nil {
		s.busyUntil = s.now + busyDuration
	}
	s.posted.requestCount = 0
	if isBusy := s.now < s.busyUntil; s.isBusy.Swap(isBusy) != isBusy {
		s.pinLoops(isBusy)
	}
	s.process.Tick()
}

func (s *Server) pinLoops(isPinned bool) {
	for index, core := range s.config.Cores {
		if !isPinned {
			core = transport.AnyCore
		}
		if index < s.config.EventLoopCount {
			s.clientPoller.Pin(index, core)
		} else {
			s.memberPoller.Pin(0, core)
		}
	}
}
