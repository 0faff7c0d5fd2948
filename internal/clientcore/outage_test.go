package clientcore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

const workerKeyCount = 15

// newWorkerHarness returns a client that has read workerKeyCount keys of a cluster with 48 nodes, and each key's owner.
func newWorkerHarness(t *testing.T) (h *harness, owners []string) {
	const nodeCount = 48
	h = newHarness(t, 512, Config{})
	for index, partition := range h.Layout.Roots() {
		h.SetRoute(partition, 1, fmt.Sprint(index%nodeCount), fmt.Sprint((index+7)%nodeCount), fmt.Sprint((index+20)%nodeCount))
	}
	for index := range workerKeyCount {
		h.do(newGet(fmt.Sprint(index)))
		owners = append(owners, h.Sent[len(h.Sent)-1].Address)
	}
	h.Sent = nil
	return h, owners
}

func (h *harness) startWorkerReads() (calls []*future) {
	for index := range workerKeyCount {
		calls = append(calls, h.start(newGet(fmt.Sprint(index)), 0))
	}
	return calls
}

// moveKey gives the partition of a worker's key to node "new".
func (h *harness) moveKey(index int) {
	partition, route, _ := h.Routes.Find(routing.HashKey(fmt.Append(nil, index)))
	h.SetRoute(partition, route.Epoch+1, "new", route.Members[0].Address, route.Members[1].Address)
}

// isolateWorker starts a read of each key, and lets 5 s pass in which all connections fail and no node answers.
func (h *harness) isolateWorker(owners []string) []*future {
	for _, contact := range h.core.pool.Peers {
		h.Silent[contact.Address] = true
	}
	calls := h.startWorkerReads()
	h.Advance(time.Second)
	for _, owner := range owners {
		h.core.HandleLinkFailure(owner, true, errors.New("reset"))
	}
	h.Advance(4 * time.Second)
	return calls
}

// reconnect makes address answer, starting with the requests that have waited for the handshake.
func (h *harness) reconnect(address string) {
	delete(h.Silent, address)
	for _, sent := range h.Sent {
		if sent.Address == address && sent.SentAt+roundTrip <= h.Time {
			h.Reply(sent, h.Answer(sent))
		}
	}
}

func (h *harness) countAddressesBesides(known []string, since time.Duration) int {
	addresses := map[string]bool{}
	for _, sent := range h.Sent {
		if sent.SentAt > since && !slices.Contains(known, sent.Address) {
			addresses[sent.Address] = true
		}
	}
	return len(addresses)
}

func TestReconnectingClientAddressesItsOwners(t *testing.T) {
	h, owners := newWorkerHarness(t)
	calls := h.isolateWorker(owners)
	oldestDialAt := h.Time - dialTimeout
	for _, address := range slices.Sorted(maps.Keys(h.Silent)) {
		h.reconnect(address)
		h.Advance(90 * time.Millisecond)
	}
	for _, call := range calls {
		expectEqual(t, "call has succeeded", call.isDone && call.Err == nil, true)
	}
	forwarded := slices.DeleteFunc(h.GetSent(api.Operation_OPERATION_GET), func(sent attempt) bool { return !sent.AllowForwarding })
	expectAtMost(t, "forwarded request count", len(forwarded), 0)
	expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 2*workerKeyCount)
	expectAtMost(t, "count of handshakes with nodes that own no key", h.countAddressesBesides(owners, oldestDialAt), 4)
	h.expectIdle()
}

func TestIsolatedClientDialsFewNodesThatOwnNoKey(t *testing.T) {
	issue := xfail.Mark(t)
	h, owners := newWorkerHarness(t)
	h.isolateWorker(owners)
	if count := h.countAddressesBesides(owners, 0); count > 4 {
		issue.Errorf("the client addressed %d nodes that own no key, expected at most 4", count)
	}
}

func TestOwnerThatDoesNotReturnAfterOutageIsLeft(t *testing.T) {
	h, owners := newWorkerHarness(t)
	calls := h.isolateWorker(owners)
	for _, address := range slices.Sorted(maps.Keys(h.Silent)) {
		if address != owners[0] {
			h.reconnect(address)
		}
	}
	h.moveKey(0)
	healedAt := h.Time
	expectError(t, h.wait(calls[0]).Err, nil)
	expectAtMost(t, "wait after the outage", h.Time-healedAt, 2*maxQueryInterval)
}

func TestLossOfManyOwnersIsNoOutage(t *testing.T) {
	const lostKeyCount = 10
	h, owners := newWorkerHarness(t)
	for _, owner := range owners[:lostKeyCount] {
		h.Silent[owner] = true
	}
	calls := h.startWorkerReads()
	h.Advance(520 * time.Millisecond)
	for index := range lostKeyCount {
		h.moveKey(index)
	}
	failoverAt := h.Time
	for _, call := range calls[:lostKeyCount] {
		expectError(t, h.wait(call).Err, nil)
	}
	expectAtMost(t, "wait after the failover", h.Time-failoverAt, 130*time.Millisecond)
}

func TestRestartedIdleOwnerIsDialedOnlyIfItStillOwns(t *testing.T) {
	for _, isMoved := range []bool{true, false} {
		h, owners := newWorkerHarness(t)
		h.core.HandleLinkFailure(owners[0], true, errors.New("closed by the node"))
		expectedOwner := owners[0]
		if isMoved {
			h.moveKey(0)
			expectedOwner = "new"
		}
		h.Advance(4 * time.Second)
		startedAt := h.Time
		expectError(t, h.do(newGet("0")).Err, nil)
		expectAtMost(t, "wait", h.Time-startedAt, 2*(minResetPollInterval+roundTrip))
		h.expectIdle()
		expectAtMost(t, "request count", len(h.Sent), 4)
		expectEqual(t, "former owner was dialed", slices.ContainsFunc(h.Sent, func(sent attempt) bool { return sent.Address == owners[0] }), !isMoved)
		expectEqual(t, "target of the read", h.Sent[len(h.Sent)-1].Address, expectedOwner)
	}
}

func TestOwnerThatStaysSilentAfterClosingIsReachedThroughReplica(t *testing.T) {
	h, owners := newWorkerHarness(t)
	h.core.HandleLinkFailure(owners[0], true, errors.New("closed by the node"))
	h.Silent[owners[0]] = true
	first := h.start(newGet("0"), 0)
	for range 16 {
		h.Advance(100 * time.Millisecond)
		h.start(newGet("0"), 0)
	}
	expectEqual(t, "first call has succeeded", first.isDone && first.Err == nil, true)
}

func TestOneSlowOwnerCausesNoQueriesOnceItsLatencyIsKnown(t *testing.T) {
	h, owners := newWorkerHarness(t)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address != owners[0] {
			return &api.Response{}
		}
		h.Schedule(900*time.Millisecond, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	for index := range 12 * workerKeyCount {
		if index == 2*workerKeyCount {
			h.Sent = nil
		}
		h.start(newGet(fmt.Sprint(index%workerKeyCount)), 0)
		h.Advance(time.Second / 3)
	}
	expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 0)
}

func TestLastKnownNodeIsFound(t *testing.T) {
	for _, index := range []int{0, 5, 11, 17} {
		h, owners := newWorkerHarness(t)
		survivor := slices.DeleteFunc(slices.Clone(h.core.pool.Peers), func(p *pool.Peer) bool { return slices.Contains(owners, p.Address) })[index]
		for _, contact := range h.core.pool.Peers {
			h.Dead[contact.Address] = contact != survivor
		}
		h.moveKey(0)
		startedAt := h.Time
		expectError(t, h.do(newGet("0")).Err, nil)
		expectAtMost(t, "wait", h.Time-startedAt, 8*time.Second)
	}
}
