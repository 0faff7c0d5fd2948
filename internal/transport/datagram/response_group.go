package datagram

import (
	"time"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// A group waits for slowGroupFactor times as long as its first response has taken beyond toleratedResponseTime, up to
// maxSlowGroupHold. The confirmations of a busy network differ by about their own duration. See journal/packet-rate.md.
const (
	slowGroupFactor       = 3
	toleratedResponseTime = 3 * time.Millisecond
	maxSlowGroupHold      = 12 * time.Millisecond
)

// responseGroup lets the responses to the requests of one packet share a packet, although different peers confirm them
// in different rounds. It counts responses without matching them, since a mistake costs only a packet or a short delay.
type responseGroup struct {
	// missingCount responses complete the group. The requests that arrive meanwhile are in laterCount, and form the next.
	missingCount, laterCount int32
	// releaseAt is 0 unless responses have been held.
	releaseAt time.Duration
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
// requestedAt is the arrival of the session's last packet, so an unanswered request lengthens no later hold.
func (g *responseGroup) takeIfDue(now, requestedAt, minHold time.Duration) (isDue bool) {
	if g.releaseAt == 0 {
		g.releaseAt = now + max(minHold, min(slowGroupFactor*(now-requestedAt-toleratedResponseTime), maxSlowGroupHold))
	}
	if isDue = g.missingCount <= 0 || minHold == 0 || now >= g.releaseAt; isDue {
		*g = responseGroup{missingCount: max(g.laterCount+min(g.missingCount, 0), 0)}
	}
	return isDue
}
