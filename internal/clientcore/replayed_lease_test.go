package clientcore

import (
	"errors"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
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
	issue := xfail.Mark(t)
	h := newHarness(t, 1, Config{SingleConnection: true, Endpoints: []string{"b"}})
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_LEASE_RENEW {
			return &api.Response{Status: api.Status_STATUS_LEASE_LOST}
		}
		return &api.Response{Version: 5, Token: 5}
	}
	result := h.do(&api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("k"), IdempotencyKey: []byte("once")})
	if result.Err == nil {
		issue.Errorf("the repetition returned token %d of an ended lease, expected %v", result.Response.Token, ErrLeaseLost)
	} else if !errors.Is(result.Err, ErrLeaseLost) {
		t.Fatal(result.Err)
	}
}
