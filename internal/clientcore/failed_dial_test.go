package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// packetOnlyHost reaches node a only in packets, which carry no LIST.
type packetOnlyHost struct{ *harness }

func (h packetOnlyHost) Send(address string, request *api.Request) {
	if address != "a" || request.Operation != api.Operation_OPERATION_LIST {
		h.harness.Send(address, request)
		return
	}
	callIDs := []uint64{request.CallId}
	h.Schedule(roundTrip, func() {
		h.core.HandleUndelivered(address, callIDs, false, errors.New("connection refused"), time.Second)
	})
}

func TestListUsesARelayIfOnlyPacketsReachItsOwner(t *testing.T) {
	for _, dead := range []string{"", "a", "b"} {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.host, h.Dead[dead] = packetOnlyHost{h}, true
		request := newList("k")
		request.Partition = 1
		expectError(t, h.wait(h.start(request, 5*time.Second)).Err, nil)
	}
}
