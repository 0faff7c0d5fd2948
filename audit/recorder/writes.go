package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// repetitionLimit is the age of a write at its last repetition. A fault can delay a request by a minute, and an
// idempotency key is kept for 10.
const repetitionLimit = 8 * time.Minute

// executeWrite sends a write, at random with an idempotency key, and at random with a timeout that is too short for
// an answer. It settles most unknown outcomes, and returns the last result.
func (r *recorder) executeWrite(through *endpoint, request *trace.Request) trace.Result {
	timeout := defaultTimeout
	if drawPercent(4) && through != r.commandLine {
		timeout = rand.N(2 * time.Millisecond)
	}
	if drawPercent(15) || timeout != defaultTimeout && through.gateway != "" && drawPercent(80) {
		return r.executeIdempotent(through, request, timeout)
	}
	goClient, isGoClient := through.executor.(access.GoClient)
	if !isGoClient {
		return r.executeAttempt(through, request, 0, timeout).Result
	}
	var unknown *client.UnknownError
	operation := r.recordCall(through, request, 0, timeout, func(ctx context.Context) (result trace.Result) {
		result, unknown = goClient.ExecuteResolvable(ctx, request)
		return result
	})
	if unknown == nil || drawPercent(20) {
		return operation.Result
	}
	if drawPercent(50) {
		r.runAt(operation.Call+api.OutcomeRetention*3/4+rand.N(api.OutcomeRetention/2), func() { r.resolve(operation, unknown) })
	}
	return r.resolve(operation, unknown)
}

// resolve may fail after the retention of outcomes, so its timeout is not the one that promise 5 applies to.
func (r *recorder) resolve(write *trace.Operation, unknown *client.UnknownError) trace.Result {
	resolver := r.pickDirect()
	operation := r.beginOperation(resolver, &write.Request)
	operation.ID, operation.IsResolution = write.ID, true
	ctx, cancel := context.WithTimeout(context.Background(), trace.ResolutionTimeout)
	defer cancel()
	return r.finishOperation(operation, resolver.executor.(access.GoClient).Resolve(ctx, &write.Request, unknown)).Result
}

// runAt calls run in a new goroutine at the time start, unless the workload has ended by then.
func (r *recorder) runAt(start trace.Time, run func()) {
	r.workers.Go(func() {
		if r.sleep(start - r.getTime()) {
			run()
		}
	})
}

// executeIdempotent repeats a write through other endpoints until it has an answer, and at random once more later.
func (r *recorder) executeIdempotent(through *endpoint, request *trace.Request, firstTimeout time.Duration) trace.Result {
	request.IdempotencyKey = r.newLabel()
	operation := r.executeAttempt(through, request, 0, firstTimeout)
	deadline := operation.Call + repetitionLimit
	for !operation.Result.Outcome.IsFinal() && r.getTime() < deadline && r.sleep(20*time.Millisecond) {
		operation = r.executeAttempt(r.pickStore(), request, operation.ID, defaultTimeout)
	}
	if drawPercent(30) && r.getTime() < deadline {
		start := min(deadline, r.getTime()+pickRandom([]time.Duration{rand.N(time.Minute), rand.N(time.Minute), repetitionLimit}))
		r.runAt(start, func() { r.executeAttempt(r.pickStore(), request, operation.ID, defaultTimeout) })
	}
	return operation.Result
}
