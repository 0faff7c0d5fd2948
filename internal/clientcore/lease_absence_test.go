package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

// The failure describes the key of a transaction's false condition, which the RESOLVE does not name.
func TestResolvedFailureLeavesTheHandle(t *testing.T) {
	h, holder := newHolder(t)
	for _, version := range []uint64{0, 9} {
		h.Serve = func(attempt) *api.Response {
			return &api.Response{Status: api.Status_STATUS_CONDITION_FAILED, Version: version}
		}
		h.do(WriteID{Key: "k", ClientID: 1, Sequence: 1, SeenVersion: 1}.NewResolveRequest())
		expectError(t, holder.lease.Err(), nil)
	}
}

func TestAbsenceLeavesAHandleThatIsNewerThanTheCall(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Serve = serveNothing
	h.start(&api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte("k")}, 0)
	h.Advance(10 * roundTrip)
	h.Serve = serveToken
	holder := h.waitForAcquisition(h.startAcquisition(false))
	h.Reply(h.GetSent(api.Operation_OPERATION_DELETE)[0], &api.Response{Status: api.Status_STATUS_NOT_FOUND})
	expectError(t, holder.lease.Err(), nil)
}
