package main

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// callerCount is the number of concurrent calls in measureThroughput.
const callerCount = 256

// measureThroughput prints the rate at which one client, or one node's gateway, serves the main job's mix.
func (e *environment) measureThroughput(ctx context.Context) error {
	const duration = 3 * time.Second
	for _, target := range e.listServices() {
		var callCount atomic.Int64
		group, groupContext := errgroup.WithContext(ctx)
		startedAt := time.Now()
		for index := range callerCount {
			group.Go(func() error {
				count, err := repeatCalls(groupContext, target.send, fmt.Sprint(e.prefix, "throughput/", target.name, index), startedAt.Add(duration))
				callCount.Add(count)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("%s: %w", target.name, err)
		}
		fmt.Printf("throughput, %s, %d callers: %.0f calls/s\n", target.name, callerCount, float64(callCount.Load())/time.Since(startedAt).Seconds())
	}
	return nil
}

// repeatCalls puts key and gets it three times, until deadline.
func repeatCalls(ctx context.Context, send sender, key string, deadline time.Time) (callCount int64, _ error) {
	ctx, cancel := context.WithCancel(ctx) // Callers that wait on one context would contend for its lock.
	defer cancel()
	cycle, next := []operation{opPut, opGet, opGet, opGet}, call{key: key, value: bytes.Repeat([]byte{'v'}, 128)}
	for previous := (answer{}); time.Now().Before(deadline); callCount++ {
		next.operation = cycle[callCount%int64(len(cycle))]
		result, err := send(ctx, next)
		if err == nil {
			err = checkAnswer(next, result, previous.Version)
		}
		if previous = result; err != nil {
			return 0, fmt.Errorf("%s of %q: %w", next.operation, key, err)
		}
	}
	return callCount, nil
}
