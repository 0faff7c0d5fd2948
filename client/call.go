package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
	"unsafe"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
)

// call holds the memory of one operation, and is reused for later ones.
type call struct {
	// coreCall is first, for prefetchCall.
	coreCall clientcore.Call
	client   *Client
	request  api.Request
	key      string
	// holder is the last non-empty Result.Holder. It outlives the operation, since the next one often has the same.
	holder string
	// callerDeadline is the time on the driver's clock at which the caller stops waiting, or 0.
	callerDeadline time.Duration
	// err is set if the operation cannot start.
	err    error
	result clientcore.Result
	// The end of the operation goes to callback or onResponse if one is set, and otherwise to done.
	callback     func(Result, error)
	onResponse   func(*api.Response, error)
	borrowsValue bool
	// endedWrite is the write that checkEndedSession has replaced by its RESOLVE, or nil.
	endedWrite *api.Request
	// acquiresInEndedSession is true if the write acquires a lease that has ended with its session.
	acquiresInEndedSession bool
	// hasEndedLease is true if endReleasedHandles has ended a Lease.
	hasEndedLease bool
	// startedAt is the time on the driver's clock at which the RESOLVE of endedWrite started.
	startedAt time.Duration
	done      chan struct{}
	next      *call
}

// callPool is shared by all Clients, because a process can have thousands that are mostly idle.
var callPool sync.Pool

// prefetchCall prefetches the call around coreCall, which can be nil. It has left the cache while the request was in flight.
func prefetchCall(coreCall *clientcore.Call) {
	if coreCall != nil {
		prefetch.Bytes(unsafe.Pointer(coreCall), unsafe.Sizeof(call{}))
	}
}

func (c *Client) newCall() *call {
	current, isReused := callPool.Get().(*call)
	if !isReused {
		current = &call{done: make(chan struct{}, 1)}
		current.coreCall.Handler = current
	}
	current.client, current.coreCall.Request, current.coreCall.Timeout = c, &current.request, c.requestTimeout
	current.coreCall.ReturnsOverload, current.coreCall.CallerTimeout, current.callerDeadline = false, 0, 0
	current.coreCall.MaxQueueDelay = c.maxQueueDelay
	return current
}

func (c *Client) newOperationCall(operation *Operation) *call {
	current := c.newCall()
	current.key, current.borrowsValue, current.err = operation.key, operation.borrowsValue, operation.fill(&current.request)
	if operation.option.hasEndedSession || operation.option.sessionHandle.hasEnded() {
		request := &current.request
		current.checkEndedSession(request.SessionKey, request.SessionToken, request.StartsTTL())
	}
	return current
}

// start passes the call to the core. The caller holds the mutex.
func (c *call) start() {
	client := c.client
	client.pendingCount++
	if excessCount := client.pendingCount - client.maxPending; excessCount > 0 && (excessCount > client.maxPending/4 || !c.coreCall.Request.IsRenewal()) {
		c.err = fmt.Errorf("%w: the limit is %d", ErrTooManyRequests, client.maxPending)
	}
	if c.callerDeadline != 0 {
		if c.coreCall.CallerTimeout = c.callerDeadline - client.now; c.coreCall.CallerTimeout <= 0 && c.err == nil {
			c.err = fmt.Errorf("%w: %w", ErrUnavailable, context.DeadlineExceeded)
		}
	}
	if c.endedWrite != nil || c.err != nil && !errors.Is(c.err, ErrInvalid) {
		c.endReleasedHandles()
	}
	if c.err != nil {
		c.HandleEnd(clientcore.Result{Err: c.err})
	} else {
		client.core.Start(&c.coreCall)
	}
}

// HandleEnd implements clientcore.Handler.
func (c *call) HandleEnd(result clientcore.Result) {
	if c.endedWrite != nil && c.startReplay(result) {
		return
	}
	c.result = result
	if result.Err != nil && !c.coreCall.ReturnsOverload {
		c.result.Err = clientcore.IncludeEarlierCalls(c.coreCall.Request, result)
	}
	if c.endedWrite != nil || c.acquiresInEndedSession {
		c.result.Err = c.convertResultInEndedSession()
	}
	if result.Response != nil && latency.ShouldSample() {
		latency.ClientQueue.Add(c.coreCall.GetQueueDelay())
	}
	if c.callback != nil {
		prefetch.Closure(&c.callback)
	}
	c.client.pendingCount--
	c.client.addFinished(c)
}

// deliver reports the end of the call. The mutex is not held.
func (c *call) deliver() {
	callback, response := c.callback, c.result.Response
	switch {
	case c.onResponse != nil:
		onResponse := c.onResponse
		c.onResponse = nil
		onResponse(response, c.recycle().Err)
	case callback == nil:
		c.done <- struct{}{}
	case c.borrowsValue:
		result, err := c.buildResult(), c.result.Err
		c.recycle()
		callback(result, err)
		recycleResponse(response)
	default:
		callback(c.takeResult())
	}
}

func (c *call) buildResult() Result {
	result := newResult(c.key, c.result.Response, c.holder)
	c.holder = cmp.Or(result.Holder, c.holder)
	if result.Session != "" && c.request.StartsTTL() {
		result.omitAttachedTTL()
	}
	return result
}

// takeResult converts the end of an Operation, and recycles the call and its response.
func (c *call) takeResult() (Result, error) {
	result, end := c.buildResult(), c.recycle()
	if result.Value != nil {
		end.Response.Value = nil
	}
	recycleResponse(end.Response)
	return result, end.Err
}

// wait returns once a started call that has no callback has ended.
func (c *call) wait(ctx context.Context) {
	c.client.await(ctx, c.done, getRequestError, func(cause error) {
		c.client.startSubmitted()
		// A call that frees a lease outlasts that lease's context.
		if !c.coreCall.HasEndedLease() && !c.hasEndedLease || !errors.Is(context.Cause(ctx), ErrLeaseReleased) {
			c.client.core.Cancel(&c.coreCall, cause)
		}
	})
	prefetch.Object(c) // Another core has written it.
}

// applyContext lets the deadline of ctx, if it has one, replace the call's timeout.
func (c *call) applyContext(ctx context.Context) {
	if ctx.Err() != nil {
		c.err = getRequestError(ctx)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		c.coreCall.Timeout = 0
		c.setCallerTimeout(time.Until(deadline))
	}
}

// setCallerTimeout counts timeout from now, so that it includes the wait for the mutex.
func (c *call) setCallerTimeout(timeout time.Duration) {
	c.callerDeadline = max(c.client.readClock()+min(timeout, math.MaxInt64/2), 1)
}

// run starts a call that has no callback, and waits for it.
func (c *call) run(ctx context.Context) {
	c.applyContext(ctx)
	c.client.submit(c)
	c.wait(ctx)
}

func (c *call) recycle() clientcore.Result {
	result, key := c.result, c.request.Key[:0]
	if cap(key) > api.MaxKeyBytes {
		key = nil
	}
	c.request = api.Request{}
	c.request.Key, c.endedWrite, c.acquiresInEndedSession, c.hasEndedLease = key, nil, false, false
	c.client, c.key, c.err, c.result, c.callback = nil, "", nil, clientcore.Result{}, nil
	callPool.Put(c)
	return result
}

// Execute runs operation and waits for its result.
func (c *Client) Execute(ctx context.Context, operation Operation) (Result, error) {
	current := c.newOperationCall(&operation)
	c.setOrder(&current.request)
	current.run(ctx)
	return current.takeResult()
}

// Start begins operation without blocking, and calls callback once with its result, after RequestTimeout at most.
// The callback runs on one of the Client's goroutines or inside a call of the Client, Start included, and possibly at
// the same time as other callbacks. It may call Start. It must not block, or call a method that waits for an answer.
// Operations that are unfinished at the same time can apply in any order.
func (c *Client) Start(operation Operation, callback func(Result, error)) {
	c.StartAll([]Submission{{operation, callback}})
}

// Submission holds the arguments of one Start.
type Submission struct {
	Operation Operation
	Callback  func(Result, error)
}

// StartAll is Start for each of submissions, at a lower cost for each. It does not keep the slice.
func (c *Client) StartAll(submissions []Submission) {
	var first *call
	for index := len(submissions) - 1; index >= 0; index-- {
		submission := &submissions[index]
		if submission.Callback == nil {
			panic(fmt.Sprintf("the callback for key %q is nil", submission.Operation.key))
		}
		current := c.newOperationCall(&submission.Operation)
		current.callback, current.next, first = submission.Callback, first, current
	}
	c.lock()
	defer c.unlock()
	startCalls(first)
}

// BatchResult is the end of one operation of a batch.
type BatchResult struct {
	Result
	Err error
}

// Batch runs operations concurrently, with one write to each owner, and returns their results in the same order.
// It is not atomic: each operation succeeds or fails by itself.
func (c *Client) Batch(ctx context.Context, operations ...Operation) []BatchResult {
	return c.runBatch(ctx, func(*api.Request) {}, operations)
}

// runBatch is Batch, with a call of prepare for each request before it starts.
func (c *Client) runBatch(ctx context.Context, prepare func(*api.Request), operations []Operation) []BatchResult {
	calls := make([]*call, len(operations))
	for index := range operations {
		calls[index] = c.newOperationCall(&operations[index])
		calls[index].applyContext(ctx)
		prepare(&calls[index].request)
	}
	c.lock()
	for _, current := range calls {
		current.start()
	}
	c.unlock()
	results := make([]BatchResult, len(operations))
	for index, current := range calls {
		current.wait(ctx)
		results[index].Result, results[index].Err = current.takeResult()
	}
	return results
}

// Do runs a request of the native protocol, with routing and retries. It overwrites the request's call ID, epoch and
// retry fields, and its request ID except for RESOLVE. A non-zero ClusterId restricts it to that cluster. A write with an
// idempotency key keeps a non-zero SeenVersion.
//
// A request without a routing key (LIST, prefix WATCH, PROBE, RAISE_VERSION) goes to its Partition, and fails with
// ErrPartitionSplit if that has been split. If Partition is 0, it goes to the partition that contains RouteHash.
// ROUTES returns only that route's Epoch, with RootCount. After Do, request.Partition is the one that answered.
//
// The error is nil for STATUS_OK. The response is not nil if the owner gave a final answer, whatever its status,
// and then has ClusterId set.
func (c *Client) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	return c.runRequest(ctx, request, false)
}

// TryDo is Do for a proxy that passes overload on to its own callers, so that none of them delays the others. It does not
// wait for an overloaded node: it returns that node's response, whose RetryAfterMs is set, with ErrTooManyRequests.
// Its error describes only this call, not an earlier one with the same idempotency key.
func (c *Client) TryDo(ctx context.Context, request *api.Request) (*api.Response, error) {
	return c.runRequest(ctx, request, true)
}

// TryStart is TryDo without blocking. It calls callback once, under the rules of Start. A positive timeout shortens
// RequestTimeout.
func (c *Client) TryStart(request *api.Request, timeout time.Duration, callback func(*api.Response, error)) {
	current := c.newCall()
	current.coreCall.Request, current.coreCall.ReturnsOverload, current.onResponse = request, true, callback
	if timeout > 0 {
		current.coreCall.Timeout = min(timeout, c.requestTimeout)
		current.setCallerTimeout(timeout)
	}
	c.submit(current)
}

func (c *Client) runRequest(ctx context.Context, request *api.Request, returnsOverload bool) (*api.Response, error) {
	current := c.newCall()
	current.coreCall.Request, current.coreCall.ReturnsOverload = request, returnsOverload
	current.run(ctx)
	result := current.recycle()
	request.Partition = uint64(result.Partition)
	return result.Response, result.Err
}
