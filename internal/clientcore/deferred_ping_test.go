package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// holdLease returns the holder of a lease with ttl on key "k", which has just been renewed.
func (h *harness) holdLease(ttl time.Duration) *contender {
	h.Serve = serveToken
	holder := &contender{}
	h.core.Acquire(LeaseOptions{Key: []byte("k"), Holder: []byte("h"), TTL: ttl}, func(lease *Lease, result Result) {
		holder.lease, holder.err, holder.isDone = lease, result.Err, true
	})
	expectError(h.t, h.waitForAcquisition(holder).err, nil)
	deadline := holder.lease.Deadline()
	h.RunUntil("a renewal", func() bool { return holder.lease.Deadline() > deadline })
	return holder
}

// answerPing makes the client ping the node at address, which sends answer.
func (h *harness) answerPing(address string, answer *api.Response) {
	h.Advance(roundTrip)
	h.Silent[address] = true
	h.core.pool.Ping(h.core.pool.GetPeer(address))
	h.Advance(2 * roundTrip)
	h.Reply(h.Sent[len(h.Sent)-1], answer)
	h.Silent[address] = false
}

func TestLeaseSurvivesAFailoverRightAfterASignOfLoad(t *testing.T) {
	for _, ttl := range []time.Duration{10 * time.Second, testTTL} {
		for name, test := range map[string]struct {
			sender string
			answer *api.Response
		}{
			"owner's delay":        {"a", &api.Response{RequestDelayMs: 8000}},
			"another node's delay": {"c", &api.Response{RequestDelayMs: 8000}},
			"delay and window":     {"a", &api.Response{RequestDelayMs: 4000, Windows: []uint32{4, 4, 4}}},
			"pause":                {"c", &api.Response{RetryAfterMs: 3000}},
			"delay and pause":      {"a", &api.Response{RequestDelayMs: 8000, RetryAfterMs: 3000}},
		} {
			t.Run(fmt.Sprint(ttl, "/", name), func(t *testing.T) {
				h := newHarness(t, 1, Config{})
				holder := h.holdLease(ttl)
				h.Advance(ttl / 8)
				h.answerPing(test.sender, test.answer)
				h.Silent["a"] = true
				h.Schedule(600*time.Millisecond, func() { h.SetRoute(1, 2, "b", "c", "a") })
				h.Advance(ttl)
				expectError(t, holder.lease.Err(), nil)
			})
		}
	}
}

func TestLeaseSurvivesIfTheSourceOfItsRoutesFailsWithTheOwner(t *testing.T) {
	const ttl = 10 * time.Second
	h := newHarness(t, 1, Config{Endpoints: []string{"d"}})
	holder := h.holdLease(ttl)
	h.Advance(ttl / 8)
	h.answerPing("b", &api.Response{RequestDelayMs: 8000})
	h.Silent["a"], h.Silent["b"] = true, true
	h.SetRoute(1, 2, "c", "d", "a")
	h.Advance(ttl)
	expectError(t, holder.lease.Err(), nil)
}

func TestRequestIsLostSoonAfterALongRequestDelay(t *testing.T) {
	const requestDelay = 5 * time.Second
	h := newHarness(t, 1, Config{})
	h.warmUp()
	dueAt, owner := h.Time, h.core.pool.GetPeer("a")
	for _, test := range []struct {
		age    time.Duration
		isLost bool
	}{{requestDelay + time.Second, false}, {requestDelay + 2*time.Second, true}} {
		h.Advance(dueAt + test.age - h.Time)
		h.answerPing("a", &api.Response{RequestDelayMs: uint32(requestDelay.Milliseconds())})
		expectEqual(t, fmt.Sprint("lost after ", test.age), owner.IsLost(dueAt), test.isLost)
	}
}

func TestRenewalFollowsAFailoverWithinThreeSecondsAfterAWindow(t *testing.T) {
	h := newHarness(t, 1, Config{})
	holder := h.holdLease(testTTL)
	h.answerPing("a", &api.Response{Windows: []uint32{4, 4, 4}})
	h.Silent["a"] = true
	h.SetRoute(1, 2, "b", "c", "a")
	sentCount, deadline := len(h.Sent), holder.lease.Deadline()
	h.RunUntil("a renewal", func() bool { return len(h.Sent) > sentCount })
	h.Advance(2500 * time.Millisecond)
	if holder.lease.Deadline() == deadline {
		t.Error("the renewal has not succeeded after 2.5s, expected a success")
	}
}
