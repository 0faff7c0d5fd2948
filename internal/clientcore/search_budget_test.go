package clientcore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// advanceWithDialTimeouts is advance for a host whose dials of silent nodes fail after 3 s. It returns when isDone does.
func (h *harness) advanceWithDialTimeouts(duration time.Duration, isDone func() bool) {
	for limit := h.Time + duration; h.Time < limit && !isDone(); h.Advance(10 * time.Millisecond) {
		for _, p := range h.core.pool.Peers {
			if p.HasLink() && !p.IsOpen() && h.Silent[p.Address] && h.Time-p.DialedAt >= dialTimeout {
				delete(h.Links, p.Address)
				h.core.HandleLinkFailure(p.Address, false, errors.New("dial timeout"))
			}
		}
	}
}

// measureWait returns the time from now until call has succeeded.
func (h *harness) measureWait(call *future) time.Duration {
	startedAt := h.Time
	h.advanceWithDialTimeouts(time.Minute, func() bool { return call.isDone })
	expectError(h.t, call.Err, nil)
	return h.Time - startedAt
}

// newLightClient returns a client whose only connection is to the owner a, and which also knows otherContacts.
func newLightClient(t *testing.T, otherContacts ...string) *harness {
	h := newHarness(t, 1, Config{Endpoints: []string{"a"}})
	for _, address := range otherContacts {
		h.core.pool.GetPeer(address).IsMember = true
	}
	h.warmUp()
	return h
}

func TestQueriesToASilentOwnerDoNotDelayTheDialOfAReplica(t *testing.T) {
	for _, outage := range []time.Duration{3400 * time.Millisecond, 5 * time.Second, 8 * time.Second} {
		h := newLightClient(t)
		h.Silent = map[string]bool{"a": true, "b": true, "c": true}
		read := h.start(newGet("k"), 0)
		h.advanceWithDialTimeouts(outage, func() bool { return false })
		h.SetRoute(1, 2, "b", "c", "a")
		h.Silent["b"], h.Silent["c"] = false, false
		expectAtMost(t, fmt.Sprint("wait after an outage of ", outage), h.measureWait(read), 2500*time.Millisecond)
	}
}

func TestRestartedReplicaIsAskedBeforeDepartedNodes(t *testing.T) {
	h := newLightClient(t, "w", "x", "y", "z")
	for _, replica := range []string{"b", "c"} {
		h.core.pool.GetPeer(replica).QueriedAt = h.Time
		h.core.HandleLinkFailure(replica, true, errors.New("reset"))
	}
	h.Advance(time.Second)
	h.Silent = map[string]bool{"a": true, "w": true, "x": true, "y": true, "z": true}
	h.SetRoute(1, 2, "b", "c", "a")
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), time.Second)
}

func TestSearchForARouteDoesNotDelayTheRetryOfAnother(t *testing.T) {
	h := newLightClient(t)
	h.Silent = map[string]bool{"a": true, "b": true, "c": true}
	read := h.start(newGet("k"), 0)
	h.advanceWithDialTimeouts(5*time.Second, func() bool { return false })
	clear(h.Silent)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_GET {
			return &api.Response{}
		}
		h.ServeStatuses()
		return rejectAll(sent)
	}
	h.RunUntil("the rejection", func() bool { return strings.Contains(fmt.Sprint(read.call.GetLastError()), "OVERLOADED") })
	expectAtMost(t, "wait after one rejection", h.measureWait(read), 20*time.Millisecond)
}

func TestDroppedConnectionsAreReplacedWithinTheFailoverBound(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	for _, address := range []string{"a", "b", "c"} {
		h.GetLink(address).Node = "dropped"
		h.core.pool.AcceptResponse(h.core.pool.GetPeer(address), 0) // It opens the link.
	}
	h.Silent["dropped"] = true
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), 9*time.Second)
}
