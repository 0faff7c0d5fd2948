package sessions

import (
	"errors"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/fanout"
)

// failingCluster has one partition, with a session for each of its revocation errors.
type failingCluster []error

func (c failingCluster) VisitPartitions(visit fanout.Visitor) error {
	return visit(func(*api.Request) (*api.Response, error) {
		return &api.Response{Records: make([]*api.Record, len(c))}, nil
	})
}

func (c failingCluster) RevokeLeases([]*api.Record) []error { return c }

func TestRevokeAllFailsDefinitelyOnlyIfNoWriteHasApplied(t *testing.T) {
	for _, test := range []struct {
		cluster       failingCluster
		expectedCount int
		isUnknown     bool
	}{
		{failingCluster{clientcore.ErrLeaseLost, clientcore.ErrUnavailable}, 0, false},
		{failingCluster{clientcore.ErrUnavailable, nil}, 1, true},
		{failingCluster{clientcore.ErrUnavailable, clientcore.ErrUnknown}, 0, true},
	} {
		count, err := RevokeAll(test.cluster)
		if count != test.expectedCount || !errors.Is(err, clientcore.ErrUnavailable) || errors.Is(err, clientcore.ErrUnknown) != test.isUnknown {
			t.Errorf("revocations with %v: count %d and error %v, expected %d and isUnknown=%t",
				test.cluster, count, err, test.expectedCount, test.isUnknown)
		}
	}
}
