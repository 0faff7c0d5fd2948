package kv

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func newFenceRequest(key string, token uint64) *api.Request {
	condition := &api.Condition{Key: []byte(key), Fence: &api.Fence{LeaseKey: []byte("leader"), Token: token}}
	return &api.Request{Operation: opTransaction, Transaction: &api.Transaction{Conditions: []*api.Condition{condition}}}
}

func TestQuotaRejectsOnlyNewFences(t *testing.T) {
	o := newTestOwner(t)
	o.call(newFenceRequest("a", 5), statusOK)
	o.isAtQuota = true
	o.call(newFenceRequest("a", 6), statusOK)
	o.call(newFenceRequest("b", 6), statusQuotaExceeded)
}

func TestIdempotencyKeyCoversTheFence(t *testing.T) {
	o := newTestOwner(t)
	first, second := newFenceRequest("a", 5), newFenceRequest("a", 6)
	first.IdempotencyKey, second.IdempotencyKey = []byte("once"), []byte("once")
	o.call(first, statusOK)
	o.call(second, statusInvalid)
}

func TestRejectionWaitsForThePendingFence(t *testing.T) {
	o := newTestOwner(t)
	o.submit(newFenceRequest("a", 6))
	response, decision := o.submit(newFenceRequest("a", 5))
	requireEqual(t, "status", response.Status, statusConditionFailed)
	requireEqual(t, "wait index", decision.WaitIndex, o.getTailIndex())
}

func TestListOfFencesPassesALeaseWithManyHiddenRecords(t *testing.T) {
	o, key := newTestOwner(t), []byte("a")
	lease := o.call(&api.Request{Operation: opAcquire, Key: key}, statusOK)
	o.call(newFenceRequest("b", 5), statusOK)
	o.isAtQuota = true
	for index := range (minScanLength + 64) * keySetBlockBytes / keySetHashBytes {
		o.call(&api.Request{
			Operation: opRenew, Key: key, Token: lease.Token, HasValue: true, IdempotencyKey: fmt.Append(nil, index),
		}, statusOK)
	}
	list := &api.Request{Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_FENCES, Limit: 1}
	list.StartAfter = o.call(list, statusOK).NextStartAfter
	requireEqual(t, "end of the first page", string(list.StartAfter), "a")
	requireEqual(t, "fence count of the second page", len(o.call(list, statusOK).Records), 1)
}

func TestListOfFencesEndsItsScanInsideALockQueue(t *testing.T) {
	o := newTestOwner(t)
	for range 2 * minScanLength {
		o.acquire(opEnqueue, "a")
	}
	o.call(newFenceRequest("a", 5), statusOK)
	list := &api.Request{Operation: opList, ListKind: api.ListKind_LIST_KIND_FENCES, Limit: 2}
	page := o.call(list, statusOK)
	requireEqual(t, "first page has the fence, and has not reached the end", len(page.Records) == 1 && page.HasMore, true)
	list.StartAfter = page.NextStartAfter
	page = o.call(list, statusOK)
	requireEqual(t, "second page is empty and ends", len(page.Records) == 0 && !page.HasMore, true)
}
