// Package recorder runs concurrent clients against a cluster, and writes what they send and receive to a trace.
//
// A recorder uses only its own keys, so every order that the checker relies on comes from one monotonic clock.
package recorder

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
)

// overloadDelay is the time between a rejection for overload and the next attempt.
const overloadDelay = 200 * time.Millisecond

// Node is a machine that runs a storage node.
type Node struct{ Machine, Address, HTTPAddress string }

// Config holds the settings of a recorder.
type Config struct {
	// Machine is the name of the recorder's machine in the fault log.
	Machine     string
	Nodes       []Node
	Controllers []string
	// Binary is the path of epochkv.
	Binary string
	// WorkerCount workers use the registers, each with a mean delay of Interval between requests.
	WorkerCount int
	Interval    time.Duration
	// HotReaderCount goroutines read one key without a delay, while it is written.
	HotReaderCount int
	// Python is the path of an interpreter that can import the package epochkv. If it is empty, no worker uses Python.
	Python string
	// IsOperator makes this recorder move and split partitions. Set it on one recorder of a cluster.
	IsOperator bool
	// BurstSignals makes an operator start a burst of handovers, moves and splits for each value received.
	BurstSignals <-chan os.Signal
}

type recorder struct {
	config  Config
	writer  *trace.Writer
	start   time.Time
	prefix  string
	lastID  atomic.Uint64
	workers sync.WaitGroup
	// running ends when the workers must start no further request.
	running context.Context
	*endpoints
	registers *keyspace
}

// Record runs the workload until ctx ends, reads every register once more, and waits until the cluster is healthy.
func Record(ctx context.Context, config Config, output io.Writer) error {
	endpoints, err := openEndpoints(config)
	if err != nil {
		return err
	}
	defer endpoints.close()
	r := &recorder{config: config, writer: trace.NewWriter(output), start: time.Now(), running: ctx, endpoints: endpoints}
	r.prefix = fmt.Sprintf("audit-%s-%x", config.Machine, rand.Uint32())
	r.registers = newKeyspace(r.prefix + "/registers/")
	r.writer.Append(trace.Entry{Header: &trace.Header{Machine: config.Machine, Start: r.start}})

	r.startRegisterWorkers()
	r.startHotKeyWorker()
	r.startWatchWorkers()
	r.startLeaseWorkers()
	r.startEpochWorkers()
	r.startClusterWorkers()
	r.startWorkers(1, 10*time.Second, func() { r.proxy.Interrupt(rand.N(5 * time.Second)) })
	r.workers.Wait()

	r.readAllRegisters()
	r.waitUntilHealthy()
	return r.writer.Close()
}

// startWorkers starts count goroutines, each of which repeats iterate with a random delay of mean interval.
func (r *recorder) startWorkers(count int, interval time.Duration, iterate func()) {
	for range count {
		r.workers.Go(func() {
			for r.sleep(rand.N(2 * interval)) {
				iterate()
			}
		})
	}
}

// sleep returns true after duration, or false as soon as the workload ends.
func (r *recorder) sleep(duration time.Duration) bool {
	select {
	case <-r.running.Done():
	case <-time.After(duration):
	}
	return r.running.Err() == nil
}

func (r *recorder) getTime() trace.Time { return time.Since(r.start) }

// newLabel returns a text that no other call returns.
func (r *recorder) newLabel() string { return fmt.Sprintf("v%d", r.lastID.Add(1)) }

func (r *recorder) beginOperation(through *endpoint, request *trace.Request) *trace.Operation {
	return &trace.Operation{ID: r.lastID.Add(1), Client: through.name, Gateway: through.gateway, Request: *request, Call: r.getTime()}
}

func (r *recorder) finishOperation(operation *trace.Operation, result trace.Result) *trace.Operation {
	operation.Return, operation.Result = r.getTime(), result
	r.writer.Append(trace.Entry{Operation: operation})
	return operation
}

// recordCall records call as request. If id is not 0, the call repeats or resolves the write with that ID.
func (r *recorder) recordCall(through *endpoint, request *trace.Request, id uint64, timeout time.Duration, call func(context.Context) trace.Result) *trace.Operation {
	if through.callCount != nil {
		through.callCount.Add(1)
		defer through.callCount.Add(-1)
	}
	operation := r.beginOperation(through, request)
	if id != 0 {
		operation.ID = id
	}
	operation.IsBounded = timeout == defaultTimeout && through.isReliable && request.Kind != trace.Lock
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result := call(ctx)
	for shouldRetry(ctx, operation, result) {
		result = call(ctx)
	}
	return r.finishOperation(operation, result)
}

// shouldRetry returns true after overloadDelay if result asks for a retry, and ctx has time for one.
// The rejections of an overloaded cluster thus count as one wait.
func shouldRetry(ctx context.Context, operation *trace.Operation, result trace.Result) bool {
	if !result.IsOverload {
		return false
	}
	operation.OverloadCount++
	time.Sleep(overloadDelay)
	return ctx.Err() == nil
}

func (r *recorder) executeAttempt(through *endpoint, request *trace.Request, id uint64, timeout time.Duration) *trace.Operation {
	return r.recordCall(through, request, id, timeout, func(ctx context.Context) trace.Result { return through.executor.Execute(ctx, request) })
}

// execute records one call with the default timeout.
func (r *recorder) execute(through *endpoint, request *trace.Request) trace.Result {
	return r.executeAttempt(through, request, 0, defaultTimeout).Result
}

// pickBatchExecutor returns an endpoint whose executor is an access.BatchExecutor.
func (r *recorder) pickBatchExecutor() *endpoint {
	if drawPercent(33) {
		return pickBelowLimit(r.pipelines)
	}
	return r.pickStore()
}

func (r *recorder) executeBatch(through *endpoint, requests []*trace.Request) {
	operations := make([]*trace.Operation, len(requests))
	for index, request := range requests {
		operations[index] = r.beginOperation(through, request)
		operations[index].BatchID, operations[index].IsBounded = operations[0].ID, through.isReliable
	}
	ctx, cancel := context.WithTimeout(context.Background(), defaultTimeout)
	defer cancel()
	var retries sync.WaitGroup
	for index, result := range through.executor.(access.BatchExecutor).ExecuteBatch(ctx, requests) {
		retries.Go(func() {
			for shouldRetry(ctx, operations[index], result) {
				result = through.executor.Execute(ctx, requests[index])
			}
			r.finishOperation(operations[index], result)
		})
	}
	retries.Wait()
}

func pickRandom[Element any](elements []Element) Element { return elements[rand.N(len(elements))] }

// drawPercent returns true with a probability of percent.
func drawPercent(percent int) bool { return rand.N(100) < percent }
