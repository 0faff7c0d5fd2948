package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
)

// samples holds measured durations.
type samples []time.Duration

// getPercentile returns milliseconds. It sorts the samples.
func (s samples) getPercentile(percentile int) float64 {
	slices.Sort(s)
	return s[(len(s)-1)*percentile/100].Seconds() * 1000
}

func (s samples) String() string {
	return fmt.Sprintf("p50 %.3f, p99 %.3f, max %.3f ms", s.getPercentile(50), s.getPercentile(99), s.getPercentile(100))
}

// measure times count calls of run, with a pause before each.
func measure(count int, pause time.Duration, run func(index int) error) (samples, error) {
	durations := make(samples, count)
	for index := range durations {
		time.Sleep(pause)
		startedAt := time.Now()
		if err := run(index); err != nil {
			return nil, err
		}
		durations[index] = time.Since(startedAt)
	}
	return durations, nil
}

// executeRange runs the operation for each index from first to before end, in concurrent batches.
func (e *environment) executeRange(ctx context.Context, first, end int, newOperation func(index int) client.Operation) error {
	const batchLength, concurrency = 1024, 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for start := first; start < end && ctx.Err() == nil; start += batchLength {
		group.Go(func() error {
			batch := make([]client.Operation, min(batchLength, end-start))
			for index := range batch {
				batch[index] = newOperation(start + index)
			}
			for _, result := range e.store.Batch(ctx, batch...) {
				if result.Err != nil {
					return fmt.Errorf("key %q: %w", result.Key, result.Err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
