package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestKeyedWriteForAnUnreachedPredecessorIsUnknown(t *testing.T) {
	h := newHarness(t, 1, Config{GetClusterID: func() (uint64, error) { return testClusterID, nil }})
	h.RestoreCluster()
	expectError(t, h.do(newKeyedPut(0)).Err, ErrUnknown)
	expectError(t, h.do(newPut("k")).Err, nil)
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 1)
	h.Advance(api.IdempotencyRetention)
	expectError(t, h.do(newKeyedPut(0)).Err, nil)
}

func TestUnknownKeyedWriteIsNotRepeatedInTheSuccessor(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Serve = serveNothing
	expectError(t, h.wait(h.start(newKeyedPut(0), time.Second)).Err, ErrUnknown)
	h.RestoreCluster()
	h.ServeStatuses()
	expectError(t, h.do(newGet("k")).Err, ErrWrongCluster)
	expectError(t, h.do(newKeyedPut(0)).Err, ErrUnknown)
	other := newKeyedPut(0)
	other.IdempotencyKey = []byte("other")
	expectError(t, h.do(other).Err, nil)
}
