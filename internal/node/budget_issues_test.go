package node

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestImmediateRetryOfALargeTransactionHasItsOutcomeOnASmallNode(t *testing.T) {
	issue := xfail.Mark(t)
	owner := newResultOwner(t, 4, 32<<20)
	retry := owner.commitLargeRead(0, nil)
	for sequence := 1; sequence < 80; sequence++ {
		owner.commitLargeRead(sequence, nil)
	}
	retry.IsRetry = true
	var response api.Response
	if owner.evaluators[0].Evaluate(retry, &response, kv.CallRef{}, 0, true); response.Status == api.Status_STATUS_OUTCOME_EXPIRED {
		issue.Errorf("the retry has status %v, expected the outcome of its first attempt", response.Status)
	}
}
