package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// packetOnlyHost reaches node a only in packets, which carry no LIST.
type packetOnlyHost struct{ *harness }

func (h packetOnlyHost) Send(address string, request *api.Request) {
	if address != "a" || request.Operation != api.Operation_OPERATION_LIST {
		h.harness.Send(address, request)
		return
	}
	h.Schedule(roundTrip, func() { h.core.HandleLinkFailure(address, false, errors.New("connection refused")) })
}

func TestListUsesARelayIfOnlyPacketsReachItsOwner(t *testing.T) {
	issue := xfail.Mark(t)
	listWithoutTCP := func(isUDPBlocked bool) error {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.host, h.Dead["a"] = packetOnlyHost{h}, isUDPBlocked
		request := newList("k")
		request.Partition = 1
		return h.wait(h.start(request, 15*time.Second)).Err
	}
	expectError(t, listWithoutTCP(true), nil)
	if err := listWithoutTCP(false); err != nil {
		expectError(t, err, ErrUnavailable)
		issue.Errorf("the list has failed with %q, expected that a replica forwards it", err)
	}
}
