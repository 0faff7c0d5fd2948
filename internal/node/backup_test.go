package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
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

// repeatPutAfterRestore copies a cluster at version with the requests of backup and restore. It then repeats a put
// of "first" that a put of "second" had replaced, and returns the key's value.
func repeatPutAfterRestore(t *testing.T, version ids.ClusterVersion) string {
	source, target, key := newCluster(t), newCluster(t), []byte("key")
	for _, c := range []*cluster{source, target} {
		c.clusterVersion = uint32(version)
		c.notify(c.machines)
		c.settle(c.machines, settleDuration)
	}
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
	return string(target.requireSuccess(targetOwner, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key}).Value)
}

func TestRepetitionAfterARestoreAppliesOnceBelowClusterVersion3(t *testing.T) {
	issue := xfail.Mark(t)
	if value := repeatPutAfterRestore(t, ids.ClusterVersion3); value != "second" {
		t.Errorf("cluster version 3: value %q after the repetition, expected %q", value, "second")
	}
	if value := repeatPutAfterRestore(t, ids.ClusterVersion2); value != "second" {
		issue.Errorf("cluster version 2: value %q after the repetition, expected %q", value, "second")
	}
}

// This is one of the ten reads after which backup fails.
func TestBackupReadSurvivesOverwritesBeyondTheOwnersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates 68 MiB")
	}
	issue := xfail.Mark(t)
	const keyCount = 68
	c := newCluster(t)
	owner := c.machines[0]
	putValues := func(valueBytes int) {
		for index := range keyCount {
			c.requireSuccess(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)})
		}
	}
	putValues(api.MaxValueBytes)
	owner.node.SetMemoryQuota(1 << 20) // The replaced values exceed this and the exempt 64 MiB.
	list := &api.Request{Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_SNAPSHOT, Limit: 1}
	firstPage := c.requireSuccess(owner, list)
	list.AfterVersion, list.StartAfter = firstPage.Version, firstPage.NextStartAfter
	putValues(0)
	c.settle(c.machines, settleDuration)
	if status := c.callOwner(owner, list).Status; status == api.Status_STATUS_HISTORY_LOST {
		issue.Errorf("second page after %d overwrites: %v, expected OK", keyCount, status)
	} else if status != api.Status_STATUS_OK {
		t.Errorf("second page: %v, expected OK", status)
	}
}

// The scripted controller confirms no version floor.
func TestVersionRaiseWaitsForTheControllerBelowClusterVersion3(t *testing.T) {
	issue := xfail.Mark(t)
	for version, reportError := range map[ids.ClusterVersion]func(string, ...any){ids.ClusterVersion2: issue.Errorf, ids.ClusterVersion3: t.Errorf} {
		c := newCluster(t)
		c.clusterVersion = uint32(version)
		c.notify(c.machines)
		c.settle(c.machines, settleDuration)
		response := c.callOwner(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 1 << 50})
		if response.Status != api.Status_STATUS_OVERLOADED {
			reportError("cluster version %d: %v, expected OVERLOADED", version, response.Status)
		}
	}
}

func TestVersionRaiseToACommittedFloorNeedsNoController(t *testing.T) {
	c := newCluster(t)
	c.machines[0].node.SetClusterVersion(ids.ClusterVersion3)
	request := &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 1 << 50, IsVersionFloorCommitted: true}
	if response := c.callOwner(c.machines[0], request); response.Status != api.Status_STATUS_OK || response.Version < request.AfterVersion {
		t.Errorf("response {%v}, expected OK and a version of at least %d", response, request.AfterVersion)
	}
}

// Below cluster version 3 the owner can be of 0.2.0, which rejects a request with an unknown field.
func TestForwardedFencelessBackupIsValidForAnEarlierOwner(t *testing.T) {
	issue := xfail.Mark(t)
	c := newCluster(t)
	relay, relayedCount := c.machines[1], 0
	relay.node.SetClusterVersion(ids.ClusterVersion2)
	c.sendRequest(relay, &api.Request{Operation: api.Operation_OPERATION_LIST, Limit: 10_000, AllowForwarding: true, IsFencelessBackup: true}, "list")
	for _, sent := range c.inFlight {
		var envelope wire.Envelope
		if err := envelope.UnmarshalVT(sent.payload); err != nil {
			t.Fatal(err)
		}
		for _, relayed := range envelope.Peer.GetRelayedRequests() {
			var request api.Request
			if err := request.UnmarshalVT(relayed.Payload); err != nil {
				t.Fatal(err)
			}
			if relayedCount++; request.IsFencelessBackup {
				issue.Errorf("the relayed request {%v} has is_fenceless_backup, expected only fields of 0.2.0", &request)
			}
		}
	}
	if relayedCount != 1 {
		t.Errorf("%d relayed requests, expected 1", relayedCount)
	}
}
