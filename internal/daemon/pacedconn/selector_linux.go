package pacedconn

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/transport"
)

const maxEventCount = 1024

// selector is an edge-triggered epoll instance. Only one goroutine may call pollEvents and waitForEvents.
type selector struct {
	epoll  int
	events [maxEventCount]unix.EpollEvent

	mutex sync.Mutex
	// runtimeFile, if not nil, is a duplicate of epoll that the Go runtime polls.
	runtimeFile   *os.File
	isInterrupted bool
}

func newSelector() (*selector, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(epoll, true) // It makes os.NewFile register a duplicate. Otherwise waitForEvents polls.
	return &selector{epoll: epoll}, nil
}

// addSocket watches descriptor until it is closed.
func (s *selector) addSocket(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (s *selector) readEvents() []unix.EpollEvent {
	count, _ := unix.EpollWait(s.epoll, s.events[:], 0) // Without a timeout it cannot be interrupted.
	return s.events[:max(count, 0)]
}

// pollEvents does not block. Until the next waitForEvents, input then wakes no thread.
func (s *selector) pollEvents() []unix.EpollEvent {
	s.leaveRuntime(false)
	return s.readEvents()
}

// waitForEvents blocks in the Go runtime's poller for up to maxWaitDuration. It can return no event.
func (s *selector) waitForEvents() (events []unix.EpollEvent) {
	file := s.enterRuntime()
	raw, err := file.SyscallConn()
	if err == nil {
		err = file.SetReadDeadline(time.Now().Add(maxWaitDuration))
	}
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			events = s.readEvents()
			return len(events) > 0
		})
	}
	if err == nil {
		return events
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		time.Sleep(minInterval)
	}
	return s.readEvents()
}

// enterRuntime returns nil after an interruption, or if the process has no free descriptor.
func (s *selector) enterRuntime() *os.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runtimeFile != nil || s.isInterrupted {
		return s.runtimeFile
	}
	duplicate, err := transport.DuplicateDescriptor(s.epoll)
	if err == nil {
		s.runtimeFile = os.NewFile(uintptr(duplicate), "epoll")
	}
	return s.runtimeFile
}

// leaveRuntime ends a current waitForEvents, and with isFinal all later ones too.
func (s *selector) leaveRuntime(isFinal bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInterrupted = s.isInterrupted || isFinal
	if s.runtimeFile != nil {
		_ = s.runtimeFile.Close()
		s.runtimeFile = nil
	}
}

func (s *selector) close() error { return os.NewSyscallError("close", unix.Close(s.epoll)) }
