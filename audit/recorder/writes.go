package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// repetitionLimit keeps the repetitions of a write well within the 10 minutes for which an idempotency key is kept.
const repetitionLimit = 5 * time.Minute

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
	// Resolve may fail after the retention of outcomes, so its timeout is not the one that promise 5 applies to.
	resolver := r.pickDirect()
	return r.recordCall(resolver, request, operation.ID, defaultTimeout/2, func(ctx context.Context) trace.Result {
		return resolver.executor.(access.GoClient).Resolve(ctx, request, unknown)
	}).Result
}

// executeIdempotent repeats a write through other endpoints until it has an answer, and at random once more later.
func (r *recorder) executeIdempotent(through *endpoint, request *trace.Request, firstTimeout time.Duration) trace.Result {
	request.IdempotencyKey = r.newLabel()
	operation := r.executeAttempt(through, request, 0, firstTimeout)
	deadline := operation.Call + repetitionLimit
	for !operation.Result.Outcome.IsFinal() && r.getTime() < deadline && r.sleep(20*time.Millisecond) {
		operation = r.executeAttempt(r.pickStore(), request, operation.ID, defaultTimeout)
	}
	if drawPercent(20) {
		r.workers.Go(func() {
			if r.sleep(rand.N(time.Minute)) {
				r.executeAttempt(r.pickStore(), request, operation.ID, defaultTimeout)
			}
		})
	}
	return operation.Result
}
