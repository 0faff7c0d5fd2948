package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/clientmock"
)

func TestRenewalWaitsOnlyForAKeyedWriteThatCanEndItsLease(t *testing.T) {
	const token = 7
	newWrite := func(operation api.Operation, token uint64) *api.Request {
		return &api.Request{Operation: operation, Key: []byte("k"), Token: token}
	}
	transfer := newWrite(api.Operation_OPERATION_LEASE_TRANSFER, token)
	transfer.Holder = []byte("successor")
	transaction := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{
		Operations: []*api.TransactionOperation{{Operation: api.Operation_OPERATION_DELETE, Key: []byte("k"), Token: token}},
	}}
	for write, expectedCount := range map[*api.Request]int{
		newWrite(api.Operation_OPERATION_LEASE_RELEASE, token):   1,
		newWrite(api.Operation_OPERATION_DELETE, token):          1,
		newWrite(api.Operation_OPERATION_LEASE_REVOKE, token):    1,
		newWrite(api.Operation_OPERATION_LEASE_RELEASE, token+1): 0,
		newWrite(api.Operation_OPERATION_PUT, token):             0,
		transfer:    1,
		transaction: 1,
	} {
		h := newHarness(t, 1, Config{})
		write.IdempotencyKey = []byte("once")
		h.loseWrite(write)
		expectError(t, h.do(newWrite(api.Operation_OPERATION_LEASE_RENEW, token)).Err, nil)
		expectEqual(t, "RESOLVE count after "+write.String(), len(h.GetSent(api.Operation_OPERATION_RESOLVE)), expectedCount)
	}
}

// serveWrites answers the attempts of writes with responses in turn, and then with successes.
func (h *harness) serveWrites(responses ...*api.Response) {
	h.warmUp()
	h.Sent, h.Serve = nil, func(clientmock.Attempt) *api.Response {
		response := &api.Response{}
		if len(responses) > 0 {
			response, responses = responses[0], responses[1:]
		}
		return response
	}
}

func TestOvertakenWriteStartsAgainWithTheNewSeenVersion(t *testing.T) {
	h, put := newHarness(t, 1, Config{}), newPut("k")
	h.serveWrites(&api.Response{Status: api.Status_STATUS_IN_DOUBT},
		&api.Response{Status: api.Status_STATUS_NEVER_APPLIED, IsSeenVersionStale: true, CommitVersion: 1000})
	put.IsOrdered = true
	expectError(t, h.do(put).Err, nil)
	sent := h.GetSent(api.Operation_OPERATION_PUT)
	expectEqual(t, "PUT count", len(sent), 3)
	expectEqual(t, "seen version", sent[2].SeenVersion, 1000)
	expectEqual(t, "the last attempt continues the first", sent[2].IsRetry || sent[2].Sequence == sent[0].Sequence, false)
	h.expectIdle()
}

func TestOwnerOfRelease040OrdersWhatItCan(t *testing.T) {
	release := &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte("k"), Token: 1}
	for write, isOrderable := range map[*api.Request]bool{newPut("k"): true, release: false} {
		h := newHarness(t, 1, Config{})
		h.serveWrites(&api.Response{
			Status:  api.Status_STATUS_INVALID,
			Message: "OPERATION_PUT accepts is_ordered only with an idempotency key, and if it can replace or remove data",
		})
		write.IsOrdered = true
		expectError(t, h.do(write).Err, nil)
		second := h.GetSent(write.Operation)[1]
		expectEqual(t, "is_ordered", second.IsOrdered, isOrderable)
		expectEqual(t, "has an idempotency key", len(second.IdempotencyKey) > 0, isOrderable)
	}
}

func TestOrderedWriteStartsInTheSuccessorOfAPinnedCluster(t *testing.T) {
	h, put := newHarness(t, 1, Config{GetClusterID: func() (uint64, error) { return testClusterID, nil }}), newPut("k")
	h.RestoreCluster()
	put.IsOrdered = true
	expectEqual(t, "cluster ID", h.do(put).Response.GetClusterId(), h.ClusterID)
}

func TestOrderedWriteInDoubtOutlastsAFailoverToRelease040(t *testing.T) {
	for _, resolved := range []api.Status{api.Status_STATUS_NEVER_APPLIED, api.Status_STATUS_OK} {
		h, put := newHarness(t, 1, Config{}), newPut("k")
		h.serveWrites(&api.Response{Status: api.Status_STATUS_IN_DOUBT},
			&api.Response{Status: api.Status_STATUS_INVALID, Message: "OPERATION_PUT accepts is_ordered only with an idempotency key"},
			&api.Response{Status: resolved})
		put.IsOrdered = true
		expectError(t, h.do(put).Err, nil)
		sent, isNew := h.GetSent(api.Operation_OPERATION_PUT), resolved == api.Status_STATUS_NEVER_APPLIED
		expectEqual(t, "resolved sequence", h.GetSent(api.Operation_OPERATION_RESOLVE)[0].Sequence, sent[0].Sequence)
		expectEqual(t, "is_ordered", sent[2].IsOrdered, isNew)
		expectEqual(t, "has an idempotency key", len(sent[2].IdempotencyKey) > 0, isNew)
		expectEqual(t, "has a new request ID", sent[2].Sequence != sent[0].Sequence, isNew)
		h.expectIdle()
	}
}

func TestListWithHoldersSucceedsAtAnOwnerOfRelease040(t *testing.T) {
	h, list := newHarness(t, 1, Config{}), newList("k")
	h.serveWrites(&api.Response{Status: api.Status_STATUS_INVALID, Message: "Request has field number 58, which this server does not know"})
	list.Partition, list.ListKind, list.KeysOnly, list.WithHolders, list.StartToken = 1, api.ListKind_LIST_KIND_LEASES, true, true, 1
	expectError(t, h.do(list).Err, nil)
	second := h.GetSent(api.Operation_OPERATION_LIST)[1]
	expectEqual(t, "has a field of this release", second.WithHolders || second.StartToken != 0, false)
}
