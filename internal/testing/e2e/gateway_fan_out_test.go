package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestGatewayReadsOfOneLargeValueStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 1)
	c.put("key", largestValue)
	store := c.issue("reader", "--role=client", "--read=key").newStoreClient()
	request := &api.GetRequest{Key: "key"}
	var successCount atomic.Int64
	runConcurrently(8000, func(int) {
		if _, err := store.Get(c.ctx, request); err == nil { // A rejection keeps the bound too.
			successCount.Add(1)
		}
	})
	check(t, c.checkMemoryBound())
	if successCount.Load() == 0 {
		t.Error("no read has succeeded, expected those that fit the buffers")
	}
	check(t, getError(store.Get(c.ctx, request)))
}

func TestGatewayListsOfAnEmptyPrefixStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 512)
	store := c.issue("reader", "--role=client", "--read=key/").newStoreClient()
	request := &api.ListRequest{Prefix: "key/"}
	runConcurrently(3000, func(int) { _, _ = store.List(c.ctx, request) }) // A rejection keeps the bound too.
	check(t, c.checkMemoryBound())
}

func TestBatchesOfLargeValuesBeginNoEpoch(t *testing.T) {
	skipUnlessHeavy(t)
	issue := xfail.MarkIntermittent(t)
	c := startSmallCluster(t, 16)
	request := &api.BatchGetRequest{}
	for index := range api.MaxBatchRequests {
		key := fmt.Sprint("key/", index%64)
		if index < 64 {
			c.put(key, largestValue)
		}
		request.Requests = append(request.Requests, &api.GetRequest{Key: key})
	}
	countEpochs := func() (count uint64) {
		for _, partition := range c.listPartitions() {
			count += partition.Epoch
		}
		return count
	}
	store, earlierCount := c.issue("reader", "--role=client", "--read=key/").newStoreClient(), countEpochs()
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	runConcurrently(100, func(int) {
		for ctx.Err() == nil {
			_, _ = store.BatchGet(ctx, request) // The values exceed the limit of a response.
		}
	})
	count, slowHandoverCount := countEpochs()-earlierCount, 0
	for _, process := range c.ListProcesses() {
		log, err := os.ReadFile(process.LogFile)
		check(t, err)
		slowHandoverCount += bytes.Count(log, []byte(` is slow"`+"\n"))
	}
	if count > uint64(slowHandoverCount) {
		t.Errorf("the batches began %d epochs, of which %d left a slow node, expected none", count, slowHandoverCount)
	} else if count > 0 {
		issue.Errorf("the batches caused %d handovers from a slow node, expected none", count)
	}
}

func TestGatewayWatchesOfManyBusyPartitionsStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 512)
	store := c.issue("reader", "--role=client", "--read=key/").newStoreClient()
	for range 3000 {
		watch, err := store.Watch(c.ctx, &api.WatchRequest{Key: "key/", Prefix: true})
		check(t, err)
		check(t, getError(watch.Recv()))
	}
	for index := 0; index < 2000 && c.checkMemoryBound() == nil; index++ {
		c.put(fmt.Sprint("key/", index), "v")
	}
	<-time.After(3 * time.Second)
	check(t, c.checkMemoryBound())
}
