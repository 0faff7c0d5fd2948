package datagram

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// isReadServed repeats a read of valueBytes for a minute, and reports whether one was answered or has taken TCP.
func (c *testCluster) isReadServed(n *testNode, valueBytes int) bool {
	c.responses, c.connectionRequestCount = nil, 0
	for range 60 {
		c.send(n, newRead(valueBytes))
		c.runFor(time.Second)
	}
	return c.connectionRequestCount > 0 || slices.ContainsFunc(c.responses, func(r *api.Response) bool { return len(r.Value) == valueBytes })
}

func TestRejectedConnectionLeavesTheSession(t *testing.T) {
	issue := xfail.Mark(t)
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	c.queue(n, &api.Request{Operation: api.Operation_OPERATION_WATCH})
	c.HandleConnectionFailure(n.path, false, failure.ErrConnectionLimit, c.now)
	if n.path.session == nil {
		issue.Errorf("the session has ended with the rejected connection, expected that it goes on")
	}
}

func TestClientUsesTCPIfOnlyItsJoinsSucceed(t *testing.T) {
	issue := xfail.Mark(t)
	c := newTestCluster(t, 1)
	n, sourcePort := c.nodes[0], clientAddress.Port()
	// A proxy forwards each packet from a new port.
	n.dropsPacket = func(packet []byte) bool {
		sourcePort++
		for _, answer := range c.exchange(n, packet, netip.AddrPortFrom(clientAddress.Addr(), sourcePort)) {
			c.receive(answer)
		}
		return true
	}
	c.Disconnect(n.path)
	if !c.isReadServed(n, 0) {
		issue.Errorf("no read was served for a minute, after %d failed sessions, expected TCP", len(c.failures))
	}
}
