package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

func TestOwnerKeepsStreamingToASlowReplica(t *testing.T) {
	c := newCluster(t)
	owner, value := c.machines[0], []byte("the second value")
	c.runSteps("write A value=first")
	for end := c.now + 300*time.Millisecond; c.now < end; {
		c.now += host.TickInterval
		owner.run(owner.process.Tick)
	}
	c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("x"), Value: value}, "put")
	if !slices.ContainsFunc(c.inFlight, func(sent message) bool { return sent.to == "B" && bytes.Contains(sent.payload, value) }) {
		t.Error("the owner has not sent the second entry, 300 ms after the first one, which is unacknowledged")
	}
}

func TestOwnerResendsLostEntriesWithoutAFurtherWrite(t *testing.T) {
	c := newCluster(t)
	put := c.sendRequest(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("x")}, "put")
	c.inFlight = nil
	if c.settle(c.machines, 300*time.Millisecond); put.response.GetStatus() != api.Status_STATUS_OK || put.response == nil {
		t.Errorf("response {%v}, expected a success within 300 ms", put.response)
	}
}
