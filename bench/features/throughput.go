package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// callerCount is the number of concurrent calls in measureThroughput.
const callerCount = 256

// measureThroughput prints the rate at which one client, or the first node's gateway, serves the main job's mix.
func (e *environment) measureThroughput(ctx context.Context) error {
	for _, target := range e.listServices() {
		before, err := e.readNodeUsage(ctx)
		if err != nil {
			return err
		}
		startedAt := time.Now()
		callCount, err := runCallers(ctx, target.send, e.prefix+"throughput/"+target.name)
		if err != nil {
			return fmt.Errorf("%s: %w", target.name, err)
		}
		elapsed := time.Since(startedAt)
		after, err := e.readNodeUsage(ctx)
		if err != nil {
			return err
		}
		getCost := func(name string) float64 { return (after[name] - before[name]) / callCount }
		fmt.Printf("throughput, %s: %.0f calls/s; for each, the first node takes %.1f µs and allocates %.0f objects, %.0f bytes\n",
			target.name, callCount/elapsed.Seconds(), 1e6*getCost("process_cpu_seconds_total"),
			getCost("go_memstats_mallocs_total"), getCost("go_memstats_alloc_bytes_total"))
	}
	return nil
}

// readNodeUsage returns the first node's metrics that have no labels.
func (e *environment) readNodeUsage(ctx context.Context) (map[string]float64, error) {
	page, err := e.exchangeHTTP(ctx, http.MethodGet, "/metrics", nil, io.ReadAll)
	usage := map[string]float64{}
	for line := range strings.Lines(string(page.Value)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			usage[name] = value
		}
	}
	return usage, err
}

func runCallers(ctx context.Context, send sender, prefix string) (callCount float64, _ error) {
	var total atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	deadline := time.Now().Add(3 * time.Second)
	for index := range callerCount {
		group.Go(func() error {
			count, err := repeatCalls(ctx, send, prefix+strconv.Itoa(index), deadline)
			total.Add(count)
			return err
		})
	}
	err := group.Wait()
	return float64(total.Load()), err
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
