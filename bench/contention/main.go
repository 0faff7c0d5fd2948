// Command contention measures gRPC puts of one key by many writers, with and without permits.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
)

// tally holds the results of all writers of one run.
type tally struct {
	mutex        sync.Mutex
	attemptCount int
	latencies    []time.Duration
}

// runWriter puts until end. Each attempt has the permit of the previous answer if usesPermits is set.
func (t *tally) runWriter(ctx context.Context, store api.StoreClient, usesPermits bool, end time.Time) error {
	request, attemptCount := &api.PutRequest{Key: "contention"}, 0
	for start := time.Now(); start.Before(end); {
		entry, err := store.Put(ctx, request)
		failure := api.FindFailure(err)
		if err != nil && failure.GetReason() != api.Failure_PERMIT_REQUIRED {
			return err
		}
		if attemptCount++; usesPermits {
			request.Permit = entry.GetPermit() + failure.GetPermit()
		}
		if err == nil {
			t.mutex.Lock()
			t.attemptCount, t.latencies = t.attemptCount+attemptCount, append(t.latencies, time.Since(start))
			t.mutex.Unlock()
			start, attemptCount = time.Now(), 0
		}
	}
	return nil
}

func measurePuts(store api.StoreClient, mode string, writerCount int, duration time.Duration) error {
	ctx := metadata.AppendToOutgoingContext(context.Background(), "epochkv-unordered", fmt.Sprint(mode != "permit"))
	var results tally
	var writers errgroup.Group
	start := time.Now()
	for range writerCount {
		writers.Go(func() error { return results.runWriter(ctx, store, mode != "unordered", start.Add(duration)) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	slices.Sort(results.latencies)
	count := len(results.latencies)
	fmt.Printf("%-16s %3d writers: %6.0f writes/s, %5.1f attempts each, p50 %v, p99 %v, max %v\n", mode, writerCount,
		float64(count)/time.Since(start).Seconds(), float64(results.attemptCount)/float64(count),
		results.latencies[count/2], results.latencies[count*99/100], results.latencies[count-1])
	return nil
}

func main() {
	address := flag.String("address", "127.0.0.1:7403", "a node's gRPC address")
	duration := flag.Duration("duration", 2*time.Second, "the length of each run")
	flag.Parse()
	connection, err := grpc.NewClient(*address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	for _, writerCount := range []int{1, 2, 8, 32} {
		for _, mode := range []string{"permit", "unordered+permit", "unordered"} {
			if err := measurePuts(api.NewStoreClient(connection), mode, writerCount, *duration); err != nil {
				log.Fatal(err)
			}
		}
	}
}
