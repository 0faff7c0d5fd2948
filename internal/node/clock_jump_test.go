package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

func TestClockJumpDoesNotShortenALease(t *testing.T) {
	const ttl = time.Second
	c := newCluster(t)
	elapsed := time.Duration(0)
	acquire := func() api.Status {
		request := &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("job"), TtlMs: uint32(ttl.Milliseconds())}
		sent := c.sendRequest(c.machines[0], request, "acquire")
		for sent.response == nil && elapsed < 2*ttl {
			c.settle(c.machines, host.TickInterval)
			elapsed += host.TickInterval
		}
		return sent.response.GetStatus()
	}
	if status := acquire(); status != api.Status_STATUS_OK {
		t.Fatalf("first acquisition: %v, expected OK", status)
	}
	c.now += 200 * time.Millisecond
	for isHeld := true; isHeld && elapsed < 2*ttl; {
		isHeld = acquire() == api.Status_STATUS_LEASE_HELD
	}
	if elapsed < ttl || elapsed >= 2*ttl {
		t.Errorf("the second acquisition came after %v, expected just after %v", elapsed, ttl)
	}
}
