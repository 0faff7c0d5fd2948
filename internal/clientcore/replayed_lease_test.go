package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

func TestReplayedAcquisitionOfAnOldOwnerIsConfirmedByARenewal(t *testing.T) {
	for name, test := range map[string]struct {
		hasGreeting   bool
		version       uint64
		renewalStatus api.Status
		renewalCount  int
		expected      error
	}{
		"ended lease":       {false, 15, api.Status_STATUS_LEASE_LOST, 1, ErrLeaseLost},
		"current lease":     {false, 20, api.Status_STATUS_OK, 1, nil},
		"first acquisition": {false, 21, api.Status_STATUS_OK, 0, nil},
		"later release":     {true, 15, api.Status_STATUS_OK, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{})
			h.servesProbes = true
			h.serve = func(sent attempt) *api.Response {
				if !test.hasGreeting {
					h.session.getPeer(sent.address).greeting = nil
				}
				if sent.Operation == api.Operation_OPERATION_LEASE_RENEW {
					return &api.Response{Status: test.renewalStatus}
				}
				return &api.Response{Version: test.version, Token: test.version}
			}
			h.warmUp()
			h.commitVersion = 20 // The seen version is now out of date.
			result := h.do(&api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("k"), IdempotencyKey: []byte("once")})
			expectError(t, result.Err, test.expected)
			expectEqual(t, "version", result.Response.Version, test.version)
			expectEqual(t, "count of renewals", len(h.getSent(api.Operation_OPERATION_LEASE_RENEW)), test.renewalCount)
		})
	}
}

func TestReplayedAcquisitionOfAnOldOwnerIsConfirmedThroughARelay(t *testing.T) {
	for name, test := range map[string]struct {
		version       uint64
		leaseTimes    *api.LeaseTimes
		renewalStatus api.Status
		renewalCount  int
		expected      error
	}{
		"ended lease":       {5, nil, api.Status_STATUS_LEASE_LOST, 1, ErrLeaseLost},
		"current lease":     {5, nil, api.Status_STATUS_OK, 1, nil},
		"first acquisition": {500, nil, api.Status_STATUS_OK, 0, nil},
		"later release":     {5, &api.LeaseTimes{}, api.Status_STATUS_OK, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{SingleConnection: true, Endpoints: []string{"b"}})
			h.serve = func(sent attempt) *api.Response {
				switch sent.Operation {
				case api.Operation_OPERATION_LEASE_RENEW:
					return &api.Response{Status: test.renewalStatus}
				case api.Operation_OPERATION_GET:
					return &api.Response{LeaseTimes: test.leaseTimes}
				default:
					return &api.Response{Version: test.version, Token: test.version}
				}
			}
			result := h.do(&api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("k"), IdempotencyKey: []byte("once")})
			expectError(t, result.Err, test.expected)
			expectEqual(t, "count of renewals", len(h.getSent(api.Operation_OPERATION_LEASE_RENEW)), test.renewalCount)
		})
	}
}

func TestRelayedReplayIsNotRenewedWithoutEvidenceOfAnOldOwner(t *testing.T) {
	for name, getFirstAnswer := range map[string]func(h *harness, sent attempt) *api.Response{
		"handover": func(h *harness, sent attempt) *api.Response {
			h.setRoute(routing.Partition(sent.Partition), sent.Epoch+1, "c", "a", "b")
			return &api.Response{Status: api.Status_STATUS_REDIRECT}
		},
		"read that times out": func(*harness, attempt) *api.Response { return &api.Response{Status: api.Status_STATUS_OVERLOADED} },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{SingleConnection: true, Endpoints: []string{"b"}})
			h.serve = func(sent attempt) *api.Response {
				switch {
				case sent.Operation != api.Operation_OPERATION_GET:
					return &api.Response{Version: 5, Token: 5}
				case len(h.getSent(api.Operation_OPERATION_LEASE_ACQUIRE)) == 1 && sent.Epoch == h.getSent(api.Operation_OPERATION_GET)[0].Epoch:
					return getFirstAnswer(h, sent)
				default:
					return &api.Response{LeaseTimes: &api.LeaseTimes{}}
				}
			}
			request := &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("k"), IdempotencyKey: []byte("once")}
			expectError(t, h.wait(h.start(request, 2*seenVersionTimeout)).Err, nil)
			expectEqual(t, "count of renewals", len(h.getSent(api.Operation_OPERATION_LEASE_RENEW)), 0)
			expectEqual(t, "count of acquisitions", len(h.getSent(api.Operation_OPERATION_LEASE_ACQUIRE)), 2)
		})
	}
}

func TestRelayedReplayWhoseReadIsRejectedIsUnknown(t *testing.T) {
	for _, status := range []api.Status{api.Status_STATUS_PERMISSION_DENIED, api.Status_STATUS_INVALID} {
		t.Run(status.String(), func(t *testing.T) {
			h := newHarness(t, 1, Config{SingleConnection: true, Endpoints: []string{"b"}})
			h.serve = func(sent attempt) *api.Response {
				if sent.Operation == api.Operation_OPERATION_GET {
					return &api.Response{Status: status}
				}
				return &api.Response{Version: 5, Token: 5}
			}
			result := h.do(&api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("k"), IdempotencyKey: []byte("once")})
			expectEqual(t, "count of renewals", len(h.getSent(api.Operation_OPERATION_LEASE_RENEW)), 0)
			expectError(t, result.Err, ErrUnknown)
		})
	}
}
