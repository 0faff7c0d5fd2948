package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestResolvedTransactionReportsItsFalseToken(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(attempt) *api.Response {
		return &api.Response{Status: api.Status_STATUS_CONDITION_FAILED, FailedTokenConditions: []uint32{1}}
	}
	write := WriteID{Key: "k", ClusterID: testClusterID, ClientID: 1, Sequence: 1}
	expectError(t, h.do(write.NewResolveRequest()).Err, ErrLeaseLost)
}
