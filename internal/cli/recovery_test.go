package cli

import (
	"context"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// partialCluster has the partitions 2 and 3. Those from firstUnavailable on do not answer.
type partialCluster struct{ firstUnavailable uint64 }

func (c partialCluster) Do(_ context.Context, request *api.Request) (*api.Response, error) {
	if request.Partition >= c.firstUnavailable {
		return nil, client.ErrUnavailable
	}
	return &api.Response{RootCount: 2}, nil
}

func TestPartialShorteningOfTheLeaseDelayHasAnUnknownOutcome(t *testing.T) {
	for firstUnavailable, expected := range map[uint64]int{2: exitNotApplied, 3: exitUnknown} {
		if err := sendLeaseDelay(t.Context(), partialCluster{firstUnavailable}, 0, 0); err == nil || getExitStatus(err) != expected {
			t.Errorf("partitions from %d on are unavailable: error %v, expected exit status %d", firstUnavailable, err, expected)
		}
	}
}
