package datagram

import (
	"time"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// responseGroup lets the responses to the requests of one packet share a packet, although different peers confirm them
// in different rounds. It counts responses without matching them, since a mistake costs only a packet or a short delay.
type responseGroup struct {
	// missingCount responses complete the group. The requests that arrive meanwhile are in laterCount, and form the next.
	missingCount, laterCount int32
	// heldAt is 0 unless responses have been held.
	heldAt time.Duration
}

func (g *responseGroup) addRequests(frames []byte) {
	count := &g.laterCount
	if g.missingCount <= 0 {
		count = &g.missingCount
	}
	for range frame.Split(frames) {
		*count++
	}
}

func (g *responseGroup) addResponse() { g.missingCount-- }

// takeIfDue reports whether the queued responses are to be sent now, and if so starts the next group.
func (g *responseGroup) takeIfDue(now, maxHold time.Duration) (isDue bool) {
	if g.heldAt == 0 {
		g.heldAt = now
	}
	if isDue = g.missingCount <= 0 || now-g.heldAt >= maxHold; isDue {
		*g = responseGroup{missingCount: max(g.laterCount+min(g.missingCount, 0), 0)}
	}
	return isDue
}
