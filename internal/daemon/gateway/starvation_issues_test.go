package gateway_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestDistantWriterWithPermitsWinsAContendedKey(t *testing.T) {
	const attemptCount = 20
	issue := xfail.Mark(t)
	cluster, e := startDefaultCluster(t)
	for range attemptCount {
		permit := e.getPermit("a")
		_, err := cluster.Client.Put(t.Context(), "a", nil) // A near writer needs less than the distant one's round trip.
		check(t, err)
		if _, err = e.store.Put(t.Context(), &api.PutRequest{Key: "a", Permit: permit}); err == nil {
			return
		}
		expectFailure(t, err, codes.InvalidArgument, api.Failure_PERMIT_REQUIRED)
	}
	issue.Errorf("none of %d attempts has won, expected one", attemptCount)
}
