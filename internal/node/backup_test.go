package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// callOwner returns the response of owner to a copy of request.
func (c *cluster) callOwner(owner *machine, request *api.Request) *api.Response {
	c.t.Helper()
	sent := c.sendRequest(owner, request.CloneVT(), "call")
	c.settle(c.machines, 100*time.Millisecond)
	if c.sent = nil; sent.response == nil {
		c.t.Fatalf("%v at %s has no response", request.Operation, owner.name)
	}
	return sent.response
}

// requireSuccess is callOwner for a request that must have the status OK.
func (c *cluster) requireSuccess(owner *machine, request *api.Request) *api.Response {
	c.t.Helper()
	response := c.callOwner(owner, request)
	if response.Status != api.Status_STATUS_OK {
		c.t.Fatalf("%v at %s: response {%v}, expected OK", request.Operation, owner.name, response)
	}
	return response
}

// The test copies a cluster with the requests of backup and restore.
func TestRepetitionAfterARestoreAppliesOnce(t *testing.T) {
	source, target, key := newCluster(t), newCluster(t), []byte("key")
	sourceOwner, targetOwner := source.machines[0], target.machines[0]
	put := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: []byte("first"), IdempotencyKey: []byte("once")}
	source.requireSuccess(sourceOwner, put)
	source.requireSuccess(sourceOwner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: []byte("second")})

	list := &api.Request{Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS, KeysOnly: true}
	for _, record := range source.requireSuccess(sourceOwner, list).Records {
		target.requireSuccess(targetOwner, &api.Request{
			Operation: api.Operation_OPERATION_IDEMPOTENCY_RESTORE, Key: record.Key, IdempotencyHash: record.GetIdempotencyHash(),
		})
	}
	for _, record := range source.requireSuccess(sourceOwner, &api.Request{Operation: api.Operation_OPERATION_LIST}).Records {
		target.requireSuccess(targetOwner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: record.Key, Value: record.Value})
	}
	target.callOwner(targetOwner, put)
	stored := target.requireSuccess(targetOwner, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key})
	if value := string(stored.Value); value != "second" {
		t.Errorf("value %q after the repetition, expected %q", value, "second")
	}
}

// Only a command of 0.4.0 or later states lease_delay_ms, and takes its floor from the controller.
func TestVersionRaiseNeedsACurrentCommand(t *testing.T) {
	for _, leaseDelayMs := range []*uint64{nil, new(uint64)} {
		c, isAccepted := newCluster(t), leaseDelayMs != nil
		request := &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 1 << 50, LeaseDelayMs: leaseDelayMs}
		response := c.callOwner(c.machines[0], request)
		if (response.Version > request.AfterVersion) != isAccepted || strings.Contains(response.Message, "upgrade") == isAccepted {
			t.Errorf("request {%v}: response {%v}, expected accepted=%t, or the upgrade", request, response, isAccepted)
		}
	}
}
