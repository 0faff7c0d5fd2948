package datagram

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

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
