package datagram

import (
	"testing"
	"time"
)

func TestSlowHandshakeDelaysTheRepetitionOfOnlyTheFirstJoins(t *testing.T) {
	const handshakeDuration, step = 600 * time.Millisecond, 10 * time.Millisecond
	for idleDuration, minInterval := range map[time.Duration]time.Duration{0: handshakeDuration, handshakeRelevance: minJoinInterval} {
		c := newIdleCluster(t, 2)
		c.queue(c.nodes[0], newRead(0))
		c.now += handshakeDuration
		c.settle()
		c.now += idleDuration
		startedAt, n := c.now, c.nodes[1]
		n.dropsPacket = dropAll
		for c.send(n, newRead(0)); len(c.sent) < 2; c.settle() {
			c.now += step
			c.Tick(c.now)
		}
		if interval := c.now - startedAt; interval < minInterval || interval > minInterval*3/2+step {
			t.Errorf("%v after the handshake, a join is repeated after %v, expected 1 to 1.5 times %v", idleDuration, interval, minInterval)
		}
	}
}
