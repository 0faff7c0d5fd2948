package datagram

import (
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

func TestRejectedConnectionLeavesTheSession(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	startWatch := func() uint64 {
		c.queue(n, &api.Request{Operation: api.Operation_OPERATION_WATCH})
		return c.lastCallID
	}
	first := startWatch()
	c.HandleConnectionFailure(n.path, false, failure.ErrConnectionLimit, c.now)
	second := startWatch()
	c.now++
	c.Tick(c.now)
	if n.path.session == nil || n.path.connection.exists || len(c.failures) > 0 {
		t.Errorf("session %v, connection %+v, failures %v, expected only the session", n.path.session, n.path.connection, c.failures)
	}
	if expected := []uint64{first, second}; !slices.Equal(c.undelivered, expected) {
		t.Errorf("undelivered calls %v, expected %v", c.undelivered, expected)
	}
	c.now += 2 * minRedialDelay
	if startWatch(); !n.path.connection.exists {
		t.Errorf("no dial after %v, expected one", 2*minRedialDelay)
	}
}

func TestDeniedConnectionEndsTheSession(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	c.queue(n, &api.Request{Operation: api.Operation_OPERATION_WATCH})
	c.HandleDenial(n.path, failure.ErrPermissionDenied, c.now)
	if n.path.session != nil || len(c.failures) != 1 {
		t.Errorf("session %v, failures %v, expected one failure of the whole path", n.path.session, c.failures)
	}
}
