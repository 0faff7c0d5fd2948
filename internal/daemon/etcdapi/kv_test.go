package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
)

func nestOperations(operations []*etcdserverpb.RequestOp, count int) (nested []*etcdserverpb.RequestOp) {
	for branch := range slices.Chunk(operations, count) {
		nested = append(nested, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: &etcdserverpb.TxnRequest{Success: branch}}})
	}
	return nested
}

func (l *testListener) runTransaction(request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	ctx, err := l.withCaller(l.t.Context(), nil, pacedconn.FindFlow(nil))
	requireNoError(l.t, err)
	return l.Txn(ctx, request)
}

func TestWritesOfAllBranchesAreCountedBeforeTheyAreCompared(t *testing.T) {
	var puts []*etcdserverpb.RequestOp
	for index := range 8193 {
		puts = append(puts, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: fmt.Append(nil, index)}}})
	}
	for count, expected := range map[int]error{len(puts) - 1: nil, len(puts): rpctypes.ErrGRPCTooManyOps} {
		_, err := newTestListener(t).runTransaction(&etcdserverpb.TxnRequest{Failure: nestOperations(nestOperations(puts[:count], 32), 32)})
		if !errors.Is(err, expected) {
			t.Errorf("%d puts: error %v, expected %v", count, err, expected)
		}
	}
}

func TestRemaindersOfManyRangesShareTheirReads(t *testing.T) {
	const branchLength, maxCallCount = 32, 40
	l := newTestListener(t)
	l.commit(newPut("large", 1<<20), newPut("small/1", 1), newPut("small/2", 1))
	newRange := func(key, end string) *etcdserverpb.RequestOp {
		return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	ranges := slices.Repeat([]*etcdserverpb.RequestOp{newRange("small/", "small0")}, branchLength*branchLength)
	response, err := l.runTransaction(&etcdserverpb.TxnRequest{Success: slices.Insert(nestOperations(ranges, branchLength), 0, newRange("large", ""))})
	requireNoError(t, err)
	for _, nested := range response.Responses[1:] {
		for _, result := range nested.GetResponseTxn().Responses {
			if listed := result.GetResponseRange(); listed.Count != 2 || len(listed.Kvs) != 2 {
				t.Fatalf("a range has %d keys and count %d, expected 2 of each", len(listed.Kvs), listed.Count)
			}
		}
	}
	if l.owner.sequence > maxCallCount {
		t.Errorf("the owner has had %d calls, expected at most %d", l.owner.sequence, maxCallCount)
	}
}

// leaseDelayOwner answers transactions that write and reads of queues only from endTime on, as a client does during a lease delay.
type leaseDelayOwner struct {
	*localOwner
	endTime time.Time
}

func (o leaseDelayOwner) TryDo(ctx context.Context, request *api.Request) (*api.Response, error) {
	if request.StartsTerm || mvcc.ReadsQueue(request.Value) {
		time.Sleep(time.Until(o.endTime))
	}
	return o.localOwner.TryDo(ctx, request)
}

func TestCallsThatWaitForALeaseDelayBlockNoOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 20
		l, startTime := newTestListener(t), time.Now()
		l.config.Calls = leaseDelayOwner{l.owner, startTime.Add(3 * time.Second)}
		ctx, err := l.withCaller(t.Context(), nil, pacedconn.FindFlow(nil))
		requireNoError(t, err)
		var callers sync.WaitGroup
		defer callers.Wait()
		for range callerCount {
			callers.Go(func() {
				_, err := l.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte("job/"), RangeEnd: []byte("job0")})
				if err != nil {
					t.Errorf("a deletion has error %v, expected success", err)
				}
			})
			callers.Go(func() {
				request := &etcdserverpb.RangeRequest{Key: []byte("election/"), RangeEnd: []byte("election0"), SortTarget: etcdserverpb.RangeRequest_CREATE}
				if _, err := l.Range(ctx, request); err != nil || time.Since(startTime) < 3*time.Second {
					t.Errorf("a read of the queue has error %v after %v, expected success after the lease delay", err, time.Since(startTime))
				}
			})
		}
		synctest.Wait()
		if _, err := l.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("other")}); err != nil || time.Since(startTime) != 0 {
			t.Errorf("a read of one key has error %v after %v, expected success at once", err, time.Since(startTime))
		}
	})
}
