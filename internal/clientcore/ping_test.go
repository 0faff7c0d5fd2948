package clientcore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

func TestLostRequestOfALightClientCostsOnePingAndOneResend(t *testing.T) {
	for _, request := range []*api.Request{newGet("k"), newPut("k")} {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.Serve = func(attempt) *api.Response {
			h.ServeStatuses()
			return nil
		}
		expectAtMost(t, "wait", h.measureWait(h.start(request, 0)), pool.MinOverdueDelay+10*roundTrip)
		h.expectIdle()
		expectEqual(t, "request count", len(h.Sent), 3)
	}
}

func TestOwnerThatAnswersPingsButNoCallIsLeftAfterItsFailover(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address == "a" {
			h.Schedule(time.Minute, func() {})
			return nil
		}
		return &api.Response{}
	}
	h.Schedule(500*time.Millisecond, func() { h.SetRoute(1, 2, "b", "c", "a") })
	expectAtMost(t, "wait", h.measureWait(h.start(newPut("k"), 0)), 1300*time.Millisecond)
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 2)
}

func TestWorkerLearnsTheLossOfAZoneFromFewQueries(t *testing.T) {
	const lostKeyCount = 5
	h, owners := newWorkerHarness(t)
	for _, owner := range owners[:lostKeyCount] {
		h.Silent[owner] = true
	}
	calls := h.startWorkerReads()
	h.Advance(900 * time.Millisecond)
	for index := range lostKeyCount {
		h.moveKey(index)
	}
	for _, call := range calls[:lostKeyCount] {
		expectAtMost(t, "wait after the failover", h.measureWait(call), 10*roundTrip)
	}
	expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 3)
}

func TestRouteRevisionSavesTheWaitForAFailedOwner(t *testing.T) {
	h, owners := newWorkerHarness(t)
	h.Silent[owners[0]] = true
	h.moveKey(0)
	h.Serve = func(attempt) *api.Response { return &api.Response{RouteRevision: 7} }
	for range 3 {
		expectError(t, h.do(newGet("1")).Err, nil)
		h.Advance(time.Second)
	}
	startedAt := h.Time
	expectError(t, h.do(newGet("0")).Err, nil)
	expectEqual(t, "wait", h.Time-startedAt, roundTrip)
	expectEqual(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 1)
}

func TestHandshakesInProgressAreKeptAndSlowFurtherDials(t *testing.T) {
	h := newHarness(t, 1, Config{Endpoints: listRackedEndpoints()})
	for _, peer := range h.core.pool.Peers {
		h.Silent[peer.Address] = true
	}
	h.start(newGet("k"), 0)
	for range 1200 {
		for address := range h.Links {
			h.core.HandleDialProgress(address)
		}
		h.Advance(10 * time.Millisecond)
	}
	expectEqual(t, "closed connections", fmt.Sprint(h.Disconnected), "[]")
	expectAtMost(t, "dial count after 12 s", len(h.Links), 5)
}

func TestSingleConnectionClosesTheOtherConnectionsOfItsSearch(t *testing.T) {
	h := newSingleConnectionHost(t, "x", "y", "z")
	first, second := h.core.pool.Peers[0].Address, h.core.pool.Peers[1].Address
	h.Dead[first], h.Silent[second] = true, true
	h.Disconnect(first)
	h.core.HandleLinkFailure(first, true, errors.New("reset"))
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), 2*minTimeout+20*roundTrip)
	h.expectIdle()
	expectEqual(t, "connection count", len(h.Links), 1)
}

func TestDelayOfAnEarlierStallDoesNotDeferTheNextFailover(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(2*time.Second, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	h.warmUp()
	h.ServeStatuses()
	h.Advance(2 * time.Second)
	h.warmUp()
	h.Silent["a"] = true
	h.SetRoute(1, 2, "b", "c", "a")
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), minTimeout+20*roundTrip)
}

func TestEarlierPausesOfOwnersDoNotDelayALightClientsFailover(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	members := []string{"a", "b", "c"}
	for epoch := uint64(2); epoch < 20; epoch++ {
		paused := members[0]
		members = append(members[1:], paused)
		h.Silent[paused], h.Sent = true, nil
		h.SetRoute(1, epoch, members...)
		expectAtMost(t, fmt.Sprint("wait in epoch ", epoch), h.measureWait(h.start(newGet("k"), 0)), 7*time.Second)
		h.Advance(time.Second)
		h.Silent[paused] = false
		for _, ping := range h.GetSent(api.Operation_OPERATION_PING) {
			if ping.Address == paused {
				h.Reply(ping, &api.Response{})
			}
		}
		h.Advance(time.Minute)
	}
}
