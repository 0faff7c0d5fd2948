package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/limiter"
)

const (
	// maxListedPartitionCount bounds the partitions that all running lists read. One identity may use half.
	maxListedPartitionCount = 16 << 10
	// maxListWait bounds the time for which a list waits for earlier ones.
	maxListWait = 5 * time.Second
)

// listQueue bounds the requests that lists have at their partitions. A list that waits costs only its call.
type listQueue struct {
	partitions *semaphore.Weighted

	mutex      sync.Mutex
	byIdentity map[string]*listShare
}

// listShare is one identity's part of a listQueue.
type listShare struct {
	// turn admits one list at a time to the wait for partitions, so that its weight is up to date.
	turn, partitions *semaphore.Weighted
	// listCount is guarded by the queue's mutex.
	listCount int
}

func newListQueue() *listQueue {
	return &listQueue{partitions: semaphore.NewWeighted(maxListedPartitionCount), byIdentity: map[string]*listShare{}}
}

// addLists changes the number of the running and waiting lists of the identity name.
func (q *listQueue) addLists(name string, listCount int) *listShare {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	share := q.byIdentity[name]
	if share == nil {
		share = &listShare{turn: semaphore.NewWeighted(1), partitions: semaphore.NewWeighted(maxListedPartitionCount / 2)}
		q.byIdentity[name] = share
	}
	if share.listCount += listCount; share.listCount == 0 {
		delete(q.byIdentity, name)
	}
	return share
}

// acquirePartitions waits until a list may start. If it succeeds, the caller must call release.
func (q *listQueue) acquirePartitions(ctx context.Context, getPartitionCount func() int) (release func(), _ error) {
	name := getSenderName(ctx)
	ctx, cancel := context.WithTimeout(ctx, maxListWait)
	defer cancel()
	share := q.addLists(name, 1)
	weight, err := share.acquirePartitions(ctx, getPartitionCount)
	if err == nil {
		if err = q.partitions.Acquire(ctx, weight); err != nil {
			share.partitions.Release(weight)
		}
	}
	if err != nil {
		q.addLists(name, -1)
		return nil, newOverloadedError(fmt.Errorf("running lists have reached the limit of %d partitions, or of %d for one identity",
			maxListedPartitionCount, maxListedPartitionCount/2))
	}
	return func() {
		q.partitions.Release(weight)
		share.partitions.Release(weight)
		q.addLists(name, -1)
	}, nil
}

// acquirePartitions takes the whole share for a list of more, or of an unknown number of partitions.
func (s *listShare) acquirePartitions(ctx context.Context, getPartitionCount func() int) (weight int64, _ error) {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.turn.Release(1)
	weight = int64(min(cmp.Or(getPartitionCount(), maxListedPartitionCount), maxListedPartitionCount/2))
	return weight, s.partitions.Acquire(ctx, weight)
}

// admitList waits until a list of prefix may start, and returns the Proxy that counts its records. The list's context
// ends if it stalls while others need its memory. If admitList succeeds, the caller must call release.
func (s *service) admitList(ctx context.Context, prefix string) (_ context.Context, _ *client.Proxy, release func(), err error) {
	releasePartitions := func() {}
	if getCount := func() int { return s.backend.GetPartitionCount(prefix) }; getCount() != 1 {
		if releasePartitions, err = s.lists.acquirePartitions(ctx, getCount); err != nil {
			return nil, nil, nil, err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	records := &growingBuffer{account: s.buffers.NewAccount(getSenderName(ctx), func() {
		cancel(newOverloadedError(limiter.ErrAccountClosed))
	})}
	return ctx, &client.Proxy{Scope: getScope(ctx), AddBytes: records.addReadBytes, ReservesValues: !s.cluster.isBeforeVersion5()}, func() {
		cancel(nil)
		records.account.Close()
		releasePartitions()
	}, nil
}
