package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func newConditionalRenewal(key string) *api.Request {
	renewal := newRenewal(key)
	renewal.IfVersion = 7
	return renewal
}

func TestExplicitRenewalWaitsForAnUnknownWrite(t *testing.T) {
	release := &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte("k"), Token: 1}
	for name, test := range map[string]struct{ unknown, next *api.Request }{
		"plain after a value":       {newValueRenewal("k"), newRenewal("k")},
		"conditional after a value": {newValueRenewal("k"), newConditionalRenewal("k")},
		"value after a value":       {newValueRenewal("k"), newValueRenewal("k")},
		"plain after a release":     {release, newRenewal("k")},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{})
			h.warmUp()
			h.Serve = serveNothing
			expectError(t, h.wait(h.start(test.unknown, 100*time.Millisecond)).Err, ErrUnknown)
			h.Sent = nil
			next := h.start(test.next, 15*time.Second)
			expectEqual(t, "renewal count before the resolution", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), 0)
			h.ServeStatuses()
			expectError(t, h.wait(next).Err, nil)
		})
	}
}

func TestConditionalRenewalWaitsForAnUnknownKeyedWrite(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.loseWrite(newKeyedPut(0))
	expectError(t, h.do(newConditionalRenewal("k")).Err, nil)
	expectEqual(t, "first operation", h.Sent[0].Operation, api.Operation_OPERATION_RESOLVE)
}

func TestAutomaticRenewalWaitsOnlyForAnUnknownWriteThatCanEndItsLease(t *testing.T) {
	release := &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte("k"), Token: 1}
	for unknown, expectedCount := range map[*api.Request]int{newValueRenewal("k"): 1, release: 0} {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.Serve = serveNothing
		expectError(t, h.wait(h.start(unknown, 100*time.Millisecond)).Err, ErrUnknown)
		h.Sent = nil
		h.startAutomaticRenewal(time.Second)
		expectEqual(t, "renewal count after "+unknown.Operation.String(), len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), expectedCount)
	}
}

func TestHandleRenewsItsLeaseDuringAnUnknownWrite(t *testing.T) {
	h, holder := newHolder(t)
	h.Serve = func(sent attempt) *api.Response {
		if sent.HasValue || sent.Operation == api.Operation_OPERATION_RESOLVE {
			return nil
		}
		return serveToken(sent)
	}
	var err error
	holder.lease.SetValue([]byte("v"), 100*time.Millisecond, func(result Result) { err = result.Err })
	h.Advance(2 * testTTL)
	expectError(t, err, ErrUnknown)
	expectError(t, holder.lease.Err(), nil)
}

// With an older seen version, the owner can drop the outcome less than api.OutcomeRetention after the start of the call.
func TestExplicitRenewalProbesForASeenVersionThatSuitsResolve(t *testing.T) {
	for _, newRequest := range []func(string) *api.Request{newRenewal, newValueRenewal} {
		for age, expectedCount := range map[time.Duration]int{maxSeenVersionAge - time.Second: 0, maxSeenVersionAge + time.Second: 1} {
			h := newHarness(t, 1, Config{})
			h.warmUp()
			h.Advance(age)
			expectError(t, h.wait(h.start(newRequest("k"), 2*time.Second)).Err, nil)
			expectEqual(t, "PROBE count after "+age.String(), len(h.GetSent(api.Operation_OPERATION_PROBE)), expectedCount)
		}
	}
}

func TestExplicitRenewalAtABusyOwnerHasASeenVersionThatSuitsResolve(t *testing.T) {
	issue, h := xfail.Mark(t), newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(attempt) *api.Response { return &api.Response{Window: 10} }
	read := h.start(newGet("k"), 0)
	h.Time += maxSeenVersionAge + time.Second
	expectError(t, h.wait(read).Err, nil)
	expectError(t, h.do(newValueRenewal("k")).Err, nil)
	if len(h.GetSent(api.Operation_OPERATION_PROBE)) == 0 {
		issue.Errorf("the renewal has a seen version that is over %v old, expected a probe", maxSeenVersionAge)
	}
}

// With the seen version of its start, its retries would become unknown long before its deadline.
func TestExplicitRenewalProbesAfterALongWaitForItsOwner(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Silent = map[string]bool{"a": true, "b": true, "c": true}
	h.start(newGet("k"), time.Second)
	h.Advance(2 * time.Second)
	renewal := h.start(newRenewal("k"), time.Minute)
	h.Advance(api.OutcomeRetention)
	h.Sent = nil
	clear(h.Silent)
	expectError(t, h.wait(renewal).Err, nil)
	hasProbed := slices.ContainsFunc(h.GetSent(api.Operation_OPERATION_PROBE), func(probe attempt) bool { return probe.TimeoutMs != 0 })
	expectEqual(t, "any probe for a seen version, which has a timeout", hasProbed, true)
}

func TestAutomaticRenewalAfterAnOutageNeedsNoProbe(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Advance(14 * time.Second)
	expectError(t, h.wait(h.startAutomaticRenewal(15*time.Second)).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 0)
}

// startAutomaticRenewal starts a renewal of the key "k" as a handle does.
func (h *harness) startAutomaticRenewal(timeout time.Duration) *future {
	f := &future{}
	f.call = &Call{Request: newRenewal("k"), Timeout: timeout, IsAutomaticRenewal: true}
	f.call.Handler = calls.HandlerFunc(func(result Result) { f.Result, f.isDone = result, true })
	h.core.Start(f.call)
	return f
}
