package e2e

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
)

func TestGatewayReadsOfOneLargeValueStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 1)
	c.put("key", largestValue)
	store := c.issue("reader", "--role=client", "--read=key").newStoreClient()
	request := &api.GetRequest{Key: "key"}
	var successCount, disconnectedCount atomic.Int64
	runConcurrently(8000, func(int) {
		if _, err := store.Get(c.ctx, request); err == nil { // A rejection keeps the bound too.
			successCount.Add(1)
		} else if status.Code(err) == codes.Unavailable {
			disconnectedCount.Add(1)
		}
	})
	check(t, c.checkMemoryBound())
	if count := disconnectedCount.Load(); count > 0 {
		t.Errorf("%d reads have lost their connection, expected a value or a rejection", count)
	} else if successCount.Load() == 0 {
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
	c := startSmallCluster(t, 16)
	request := &api.BatchGetRequest{}
	for index := range api.MaxBatchRequests {
		key := fmt.Sprint("key/", index%64)
		if index < 64 {
			c.put(key, largestValue)
		}
		request.Requests = append(request.Requests, &api.GetRequest{Key: key})
	}
	store, earlierEpochs := c.issue("reader", "--role=client", "--read=key/").newStoreClient(), map[uint64]uint64{}
	for _, partition := range c.listPartitions() {
		earlierEpochs[partition.Partition] = partition.Epoch
	}
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	runConcurrently(100, func(int) {
		for ctx.Err() == nil {
			_, _ = store.BatchGet(ctx, request) // The values exceed the limit of a response.
		}
	})
	partitions := c.listPartitions()
	log, err := os.ReadFile(c.GetProcess("c1").LogFile)
	check(t, err)
	for _, partition := range partitions {
		for epoch := earlierEpochs[partition.Partition] + 1; epoch <= partition.Epoch; epoch++ {
			pattern := fmt.Sprintf(` partition=%d epoch=%d owner=\S+ reason="handover: \S+ is slow"`, partition.Partition, epoch)
			if regexp.MustCompile(pattern).Match(log) {
				t.Errorf("partition %d left a slow node in epoch %d, expected no handover", partition.Partition, epoch)
			} else {
				t.Errorf("partition %d began epoch %d without a slow node, expected no new epoch", partition.Partition, epoch)
			}
		}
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
