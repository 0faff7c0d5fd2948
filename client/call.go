package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/session"
)

// call holds the memory of one operation, and is reused for later ones.
type call struct {
	client  *Client
	core    session.Call
	request api.Request
	key     string
	// err is set if the operation cannot start.
	err    error
	result session.Result
	// The end of the operation goes to callback if it is set, and otherwise to done.
	callback func(Result, error)
	done     chan struct{}
	next     *call
}

// callPool is shared by all Clients, because a process can have thousands that are mostly idle.
var callPool sync.Pool

// responsePool holds zeroed responses. Only those that takeResult has copied return to it.
var responsePool = sync.Pool{New: func() any { return &api.Response{} }}

// takeResult converts the end of an Operation on key, and recycles its response.
func takeResult(key string, end session.Result) (Result, error) {
	result := newResult(key, end.Response)
	if end.Response != nil {
		*end.Response = api.Response{}
		responsePool.Put(end.Response)
	}
	return result, end.Err
}

func (c *Client) newCall(timeout time.Duration) *call {
	current, isReused := callPool.Get().(*call)
	if !isReused {
		current = &call{done: make(chan struct{}, 1)}
		current.core.Handler = current
	}
	current.client, current.core.Request, current.core.Timeout = c, &current.request, timeout
	return current
}

func (c *Client) newOperationCall(operation *Operation, timeout time.Duration) *call {
	current := c.newCall(timeout)
	current.key, current.err = operation.key, operation.fill(&current.request)
	return current
}

// start passes the call to the session. The caller holds the mutex.
func (c *call) start() {
	client := c.client
	if client.pendingCount++; client.pendingCount > client.maxPending {
		c.err = fmt.Errorf("%w: the limit is %d", ErrTooManyRequests, client.maxPending)
	}
	if c.err != nil {
		c.HandleEnd(session.Result{Err: c.err})
	} else {
		client.session.Start(&c.core)
	}
}

// HandleEnd implements session.Handler.
func (c *call) HandleEnd(result session.Result) {
	c.result = result
	c.client.pendingCount--
	c.client.addFinished(c)
}

// deliver reports the end of the call. The mutex is not held.
func (c *call) deliver() {
	callback, key := c.callback, c.key
	if callback == nil {
		c.done <- struct{}{}
		return
	}
	callback(takeResult(key, c.recycle()))
}

// wait returns the result of a started call that has no callback, and recycles it.
func (c *call) wait(ctx context.Context) session.Result {
	c.client.await(ctx, c.done, getRequestError, func(cause error) { c.client.session.Cancel(&c.core, cause) })
	return c.recycle()
}

// run starts a call that has no callback, and waits for it.
func (c *call) run(ctx context.Context) session.Result {
	if ctx.Err() != nil {
		c.err = getRequestError(ctx)
	}
	c.client.lock()
	c.start()
	c.client.unlock()
	return c.wait(ctx)
}

func (c *call) recycle() session.Result {
	result, key := c.result, c.request.Key[:0]
	if cap(key) > api.MaxKeyBytes {
		key = nil
	}
	c.request = api.Request{Key: key}
	c.client, c.key, c.err, c.result, c.callback = nil, "", nil, session.Result{}, nil
	callPool.Put(c)
	return result
}

// Execute runs operation and waits for its result.
func (c *Client) Execute(ctx context.Context, operation Operation) (Result, error) {
	return takeResult(operation.key, c.newOperationCall(&operation, c.getTimeout(ctx)).run(ctx))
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
		current := c.newOperationCall(&submission.Operation, c.requestTimeout)
		current.callback, current.next, first = submission.Callback, first, current
	}
	c.lock()
	defer c.unlock()
	for first != nil {
		current := first
		first, current.next = current.next, nil
		current.start()
	}
}

// BatchResult is the end of one operation of a batch.
type BatchResult struct {
	Result
	Err error
}

// Batch runs operations concurrently, with one write to each owner, and returns their results in the same order.
// It is not atomic: each operation succeeds or fails by itself.
func (c *Client) Batch(ctx context.Context, operations ...Operation) []BatchResult {
	calls := make([]*call, len(operations))
	for index := range operations {
		calls[index] = c.newOperationCall(&operations[index], c.getTimeout(ctx))
		if ctx.Err() != nil {
			calls[index].err = getRequestError(ctx)
		}
	}
	c.lock()
	for _, current := range calls {
		current.start()
	}
	c.unlock()
	results := make([]BatchResult, len(operations))
	for index, current := range calls {
		results[index].Result, results[index].Err = takeResult(operations[index].key, current.wait(ctx))
	}
	return results
}

// Do runs a request of the native protocol, with routing and retries. It overwrites the request's call ID, epoch and
// retry fields, and its request ID except for RESOLVE. A non-zero ClusterId restricts it to that cluster.
//
// A request without a routing key (LIST, prefix WATCH, PROBE, RAISE_VERSION) goes to its Partition, and fails with
// ErrPartitionSplit if that has been split. If Partition is 0, it goes to the partition that contains RouteHash.
// ROUTES returns only that route's Epoch, with RootCount. After Do, request.Partition is the one that answered.
//
// The error is nil for STATUS_OK. The response is not nil if the owner gave a final answer, whatever its status,
// and then has ClusterId set.
func (c *Client) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	current := c.newCall(c.getTimeout(ctx))
	current.core.Request = request
	result := current.run(ctx)
	request.Partition = uint64(result.Partition)
	return result.Response, result.Err
}
