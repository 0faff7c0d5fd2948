package clientcore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// advanceWithDialTimeouts is advance for a host whose dials of silent nodes fail after 3 s. It returns when isDone does.
func (h *harness) advanceWithDialTimeouts(duration time.Duration, isDone func() bool) {
	for limit := h.now + duration; h.now < limit && !isDone(); h.advance(10 * time.Millisecond) {
		for _, p := range h.session.contacts {
			if p.link == linkOpening && h.silent[p.address] && h.now-p.dialedAt >= 3*time.Second {
				delete(h.links, p.address)
				h.session.HandleLinkFailure(p.address, false, errors.New("dial timeout"))
			}
		}
	}
}

// measureWait returns the time from now until call has succeeded.
func (h *harness) measureWait(call *future) time.Duration {
	startedAt := h.now
	h.advanceWithDialTimeouts(time.Minute, func() bool { return call.isDone })
	expectError(h.t, call.Err, nil)
	return h.now - startedAt
}

// newLightClient returns a session whose only connection is to the owner a, and which also knows otherContacts.
func newLightClient(t *testing.T, otherContacts ...string) *harness {
	h := newHarness(t, 1, Config{Endpoints: []string{"a"}})
	for _, address := range otherContacts {
		h.session.getPeer(address).isMember = true
	}
	h.warmUp()
	return h
}

func TestQueriesToASilentOwnerDoNotDelayTheDialOfAReplica(t *testing.T) {
	for _, outage := range []time.Duration{3400 * time.Millisecond, 5 * time.Second, 8 * time.Second} {
		h := newLightClient(t)
		h.silent = map[string]bool{"a": true, "b": true, "c": true}
		read := h.start(newGet("k"), 0)
		h.advanceWithDialTimeouts(outage, func() bool { return false })
		h.setRoute(1, 2, "b", "c", "a")
		h.silent["b"], h.silent["c"] = false, false
		expectAtMost(t, fmt.Sprint("wait after an outage of ", outage), h.measureWait(read), 2500*time.Millisecond)
	}
}

func TestRestartedReplicaIsAskedBeforeDepartedNodes(t *testing.T) {
	h := newLightClient(t, "w", "x", "y", "z")
	for _, replica := range []string{"b", "c"} {
		h.session.peers[replica].queriedAt = h.now
		h.session.HandleLinkFailure(replica, true, errors.New("reset"))
	}
	h.advance(time.Second)
	h.silent = map[string]bool{"a": true, "w": true, "x": true, "y": true, "z": true}
	h.setRoute(1, 2, "b", "c", "a")
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), time.Second)
}

func TestSearchForARouteDoesNotDelayTheRetryOfAnother(t *testing.T) {
	h := newLightClient(t)
	h.silent = map[string]bool{"a": true, "b": true, "c": true}
	read := h.start(newGet("k"), 0)
	h.advanceWithDialTimeouts(5*time.Second, func() bool { return false })
	clear(h.silent)
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_GET {
			return &api.Response{}
		}
		h.serveStatuses()
		return rejectAll(sent)
	}
	h.runUntil("the rejection", func() bool { return read.call.state == stateBackingOff })
	expectAtMost(t, "wait after one rejection", h.measureWait(read), 20*time.Millisecond)
}

// A relay redirects a request only when it has given up on the owner.
func TestLateRedirectOfARelayIsNoSignOfLoad(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.silent["a"] = true
	expectError(t, h.do(newGet("k")).Err, nil)
	h.serve = serveNothing
	h.start(newGet("k"), 0)
	gets := h.getSent(api.Operation_OPERATION_GET)
	h.advance(time.Second)
	h.reply(gets[len(gets)-1], &api.Response{Status: api.Status_STATUS_REDIRECT})
	expectEqual(t, "cost of a query", h.session.getQueryCost(), queryTokenCount)
}

func TestDroppedConnectionsAreReplacedWithinTheFailoverBound(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	for _, address := range []string{"a", "b", "c"} {
		h.getLink(address).node, h.session.peers[address].link = "dropped", linkOpen
	}
	h.silent["dropped"] = true
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), 9*time.Second)
}
