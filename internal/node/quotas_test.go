package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

// requirePut runs machines until the put of a new key at A has its response, and requires the expected status.
func (c *cluster) requirePut(machines []*machine, key string, expected api.Status) {
	c.t.Helper()
	sent := c.sendRequest(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(key)}, "put")
	c.settle(machines, 100*time.Millisecond)
	if sent.response == nil || sent.response.Status != expected {
		c.t.Fatalf("put of %q: response {%v}, expected status %v", key, sent.response, expected)
	}
}

func TestUnreachablePeerAboveItsQuotaBlocksNoGrowth(t *testing.T) {
	c := newCluster(t)
	c.settle(c.machines, settleDuration)
	owner, survivors := c.machines[0], c.machines[:2]
	var envelope wire.Envelope
	for _, sent := range slices.Backward(c.sent) {
		if sent.from == "C" && sent.to == owner.name && envelope.Peer == nil {
			if err := envelope.UnmarshalVT(sent.payload); err != nil {
				t.Fatal(err)
			}
		}
	}
	envelope.Peer.Round++
	envelope.Peer.IsOverQuota = true
	owner.receive(encodeMessage(t, &envelope))
	c.settle(survivors, 100*time.Millisecond)
	c.requirePut(survivors, "first", api.Status_STATUS_QUOTA_EXCEEDED)

	c.settle(survivors, settleDuration)
	c.requirePut(survivors, "second", api.Status_STATUS_OK)
}

// fillAndEmptyStore exceeds a memory quota with keyCount keys, deletes them, and returns the status of the next put.
func (c *cluster) fillAndEmptyStore(keyCount, valueBytes int, idempotencyKey string) api.Status {
	c.t.Helper()
	owner := c.machines[0]
	for index := range keyCount {
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}, "put")
	}
	owner.node.SetMemoryQuota(100 << 10)
	c.settle(c.machines, settleDuration)
	c.requirePut(c.machines, "first", api.Status_STATUS_QUOTA_EXCEEDED)

	for index := range keyCount {
		removal := &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: fmt.Append(nil, index), IdempotencyKey: []byte(idempotencyKey)}
		c.sendRequest(owner, removal, "delete")
	}
	c.settle(c.machines, settleDuration)
	sent := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("second")}, "put")
	c.settle(c.machines, settleDuration)
	if sent.response == nil {
		c.t.Fatal("the put after the deletes has no response")
	}
	return sent.response.Status
}

func TestDeletesMakeRoomUnderTheMemoryQuota(t *testing.T) {
	if status := newCluster(t).fillAndEmptyStore(3000, 0, "once"); status != api.Status_STATUS_OK {
		t.Errorf("put after deletes with idempotency keys: %v, expected OK", status)
	}
	if status := newCluster(t).fillAndEmptyStore(30, 5000, ""); status != api.Status_STATUS_OK {
		t.Errorf("put after deletes that leave spare pages: %v, expected OK", status)
	}
}

func TestRemovalsMakeRoomBeyondTheBudgetOfSmallOutcomes(t *testing.T) {
	const quotaBytes = 8 << 20
	issue := xfail.Mark(t)
	c := newCluster(t)
	owner := c.machines[0]
	// Each result is small, and together they exceed the 64 MiB that about 600,000 plain deletes would take.
	key := []byte("removed")
	transaction := &api.Transaction{Operations: []*api.TransactionOperation{
		{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, 3800)},
		{Operation: api.Operation_OPERATION_GET, Key: key},
		{Operation: api.Operation_OPERATION_DELETE, Key: key},
	}}
	for index := range 22_000 {
		if index == 12_000 { // The outcomes are still within the budget.
			owner.node.SetMemoryQuota(quotaBytes)
			c.settle(c.machines, settleDuration)
			c.requirePut(c.machines, string(key), api.Status_STATUS_OK)
			owner.node.SetMemoryQuota(0)
		}
		c.sendRequest(owner, &api.Request{
			Operation: api.Operation_OPERATION_TRANSACTION, Transaction: transaction, IdempotencyKey: fmt.Append(nil, index),
		}, "transaction")
		if index%250 == 0 {
			c.settle(c.machines, 10*time.Millisecond)
			c.sent = nil
		}
	}
	owner.node.SetMemoryQuota(quotaBytes)
	c.settle(c.machines, settleDuration)
	sent := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key}, "put")
	c.settle(c.machines, settleDuration)
	if sent.response.GetStatus() == api.Status_STATUS_QUOTA_EXCEEDED {
		issue.Errorf("put into a store without keys: %v, expected OK", sent.response.Status)
	}
}

func TestDeletesWithIdempotencyKeysMakeRoomBeyondTheExemptBytes(t *testing.T) {
	c := newCluster(t)
	// The results of these transactions take just under the exempt 64 MiB.
	key := []byte("large")
	operations := []*api.TransactionOperation{
		{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, api.MaxValueBytes-300)},
		{Operation: api.Operation_OPERATION_GET, Key: key},
		{Operation: api.Operation_OPERATION_DELETE, Key: key},
	}
	for index := range 64 {
		c.sendRequest(c.machines[0], &api.Request{
			Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{Operations: operations}, IdempotencyKey: fmt.Append(nil, index),
		}, "transaction")
		c.settle(c.machines, 10*time.Millisecond)
		c.sent = nil
	}
	c.machines[0].node.SetMemoryQuota(100 << 10)
	c.settle(c.machines, settleDuration)
	c.requirePut(c.machines, "before", api.Status_STATUS_OK)
	c.machines[0].node.SetMemoryQuota(0)
	if status := c.fillAndEmptyStore(3000, 0, "once"); status != api.Status_STATUS_OK {
		t.Errorf("put after deletes with idempotency keys: %v, expected OK", status)
	}
}

func TestBackupSnapshotTakesNoQuotaAndIsBounded(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates 160 MiB")
	}
	// The disk quota has room for the data and its log, but not for a snapshot beside them.
	const keyCount, quotaBytes, diskQuotaBytes = 80, 84 << 20, 360 << 20
	c := newCluster(t)
	owner := c.machines[0]
	call := func(request *api.Request) *api.Response {
		sent := c.sendRequest(owner, request, "call")
		c.settle(c.machines, 10*time.Millisecond)
		c.sent = nil
		return sent.response
	}
	putValues := func(first, end int) {
		for index := first; index < end; index++ {
			call(&api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, api.MaxValueBytes)})
		}
		c.settle(c.machines, settleDuration)
	}
	putValues(0, keyCount)
	owner.node.SetMemoryQuota(quotaBytes)
	owner.node.SetDiskQuota(diskQuotaBytes)
	list := newSnapshotList(call(newSnapshotList(nil)))
	for _, step := range []struct {
		first, end int
		expected   api.Status
	}{{0, 20, api.Status_STATUS_OK}, {20, keyCount, api.Status_STATUS_HISTORY_LOST}} {
		putValues(step.first, step.end)
		c.requirePut(c.machines, fmt.Sprint("new", step.end), api.Status_STATUS_OK)
		if response := call(list.CloneVT()); response == nil || response.Status != step.expected {
			t.Errorf("page after %d overwrites: status %v, expected %v", step.end, response.GetStatus(), step.expected)
		}
	}
}

func TestNewOwnerHasNoFurtherReserve(t *testing.T) {
	c := newCurrentCluster(t)
	call := func(owner *machine, request *api.Request, expected api.Status) *api.Response {
		t.Helper()
		sent := c.sendRequest(owner, request, "call")
		c.settle(c.machines, 100*time.Millisecond)
		if sent.response == nil || sent.response.Status != expected {
			t.Fatalf("%v at %s: response {%v}, expected status %v", request.Operation, owner.name, sent.response, expected)
		}
		return sent.response
	}
	var renewals []*api.Request
	for _, key := range []string{"first", "second"} {
		lease := call(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(key)}, api.Status_STATUS_OK)
		renewals = append(renewals, &api.Request{
			Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(key), Token: lease.Token, HasValue: true, Value: make([]byte, api.MaxValueBytes),
		})
	}
	c.machines[0].node.SetMemoryQuota(1)
	c.settle(c.machines, settleDuration)
	call(c.machines[0], renewals[0], api.Status_STATUS_OK)
	call(c.machines[0], renewals[1].CloneVT(), api.Status_STATUS_QUOTA_EXCEEDED)

	info := c.partitions.List()[0]
	c.beginEpoch(info, c.machines[1], c.listMembers(info), false)
	c.finishChange(info, c.machines)
	if status := c.callOwner(c.machines[1], renewals[1]).Status; status != api.Status_STATUS_QUOTA_EXCEEDED {
		t.Errorf("renewal beyond the reserve at the new owner: %v, expected QUOTA_EXCEEDED", status)
	}
}

func TestReplicaThatCatchesUpAboveAQuotaHasTheReserve(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newCurrentCluster(t)
		owner, absent := c.machines[0], c.machines[2]
		lease := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("lease")}, "acquire")
		c.settle(c.machines, settleDuration)
		for index := range 3 {
			c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, api.MaxValueBytes)}, "put")
			c.settle(c.machines[:2], 100*time.Millisecond)
		}
		owner.node.SetMemoryQuota(1)
		if isRestarted {
			absent.start()
		} else {
			absent.node.SetMemoryQuota(1)
			c.settle([]*machine{absent}, 20*time.Millisecond)
		}
		c.settle(c.machines, 2*settleDuration)

		info := c.partitions.List()[0]
		c.beginEpoch(info, absent, c.listMembers(info), false)
		c.finishChange(info, c.machines)
		renewal := c.sendRequest(absent, &api.Request{
			Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte("lease"), Token: lease.response.Token, HasValue: true, Value: []byte("x"),
		}, "renew")
		if c.settle(c.machines, 100*time.Millisecond); renewal.response == nil || renewal.response.Status != api.Status_STATUS_OK {
			t.Errorf("isRestarted %t: a renewal that adds 1 byte has response {%v}, expected OK", isRestarted, renewal.response)
		}
	}
}

func TestCopyThatLaggedOrIsNewHasNoFurtherReserve(t *testing.T) {
	for _, origin := range []string{"lag", "split", "snapshot"} {
		c := newCurrentCluster(t)
		owner, info := c.machines[0], c.partitions.List()[0]
		var renewals []*api.Request
		for _, key := range []string{"{tag}first", "{tag}second"} {
			lease := c.requireSuccess(owner, &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(key), TtlMs: 600_000})
			renewals = append(renewals, &api.Request{
				Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(key), Token: lease.Token, HasValue: true, Value: make([]byte, api.MaxValueBytes),
			})
		}
		for _, m := range c.machines {
			m.node.SetMemoryQuota(1)
		}
		c.settle(c.machines, settleDuration)
		runningMachines := c.machines
		if origin == "lag" {
			runningMachines = c.machines[:2]
		}
		c.sendRequest(owner, renewals[0], "renew")
		c.settle(runningMachines, 100*time.Millisecond)
		c.settle(c.machines, 2*settleDuration)
		if status := c.callOwner(owner, renewals[1]).Status; status != api.Status_STATUS_QUOTA_EXCEEDED {
			t.Fatalf("%s: renewal beyond the reserve: %v, expected QUOTA_EXCEEDED", origin, status)
		}

		members := c.listMembers(info)
		switch origin {
		case "lag":
			owner = c.machines[2]
		case "snapshot":
			owner, members = c.machines[3], c.machines[1:]
		}
		c.beginEpoch(info, owner, members, origin == "split")
		c.finishChange(info, c.machines)
		if status := c.callOwner(owner, renewals[1]).Status; status != api.Status_STATUS_QUOTA_EXCEEDED {
			t.Errorf("renewal after a %s: %v, expected QUOTA_EXCEEDED", origin, status)
		}
	}
}

// newCurrentCluster returns a cluster at the highest cluster version.
func newCurrentCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.clusterVersion = uint32(ids.MaxClusterVersion)
	c.notify(c.machines)
	c.settle(c.machines, settleDuration)
	return c
}
