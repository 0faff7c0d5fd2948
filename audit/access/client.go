package access

import (
	"context"
	"errors"
	"io"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// GoClient is the Store of the Go client.
type GoClient struct{ Client *client.Client }

// clientOutcomes is in the order in which errors must be tested.
var clientOutcomes = []struct {
	err     error
	outcome trace.Outcome
}{
	{client.ErrUnknown, trace.Unknown},
	{client.ErrNotFound, trace.NotFound},
	{client.ErrConditionFailed, trace.ConditionFailed},
	{client.ErrLeaseHeld, trace.LeaseHeld},
	{client.ErrLeaseLost, trace.LeaseLost},
	{client.ErrNeverApplied, trace.NeverApplied},
	{client.ErrUnavailable, trace.Rejected},
	{client.ErrTooManyRequests, trace.Rejected},
	{client.ErrLeaseUnconfirmed, trace.Rejected},
	{context.DeadlineExceeded, trace.Rejected},
	{context.Canceled, trace.Rejected},
}

// ConvertResult classifies a result of the Go client.
func ConvertResult(result client.Result, err error) trace.Result {
	converted := trace.Result{Outcome: trace.OK, Record: convertRecord(result.Record), Epoch: result.Epoch}
	if err == nil {
		return converted
	}
	for _, candidate := range clientOutcomes {
		if !errors.Is(err, candidate.err) {
			continue
		}
		if !candidate.outcome.IsFinal() {
			failure := newFailure(candidate.outcome, err)
			failure.IsOverload = candidate.outcome == trace.Rejected && errors.Is(err, client.ErrTooManyRequests)
			return failure
		}
		converted.Outcome = candidate.outcome
		return converted
	}
	return newFailure(trace.Unexpected, err)
}

func convertRecord(record client.Record) trace.Record {
	return trace.Record{Key: record.Key, Value: decodeValue(record.Value), Version: record.Version, Token: record.Token, Holder: record.Holder}
}

func appendRecords(converted []trace.Record, records []client.Record) []trace.Record {
	for _, record := range records {
		converted = append(converted, convertRecord(record))
	}
	return converted
}

// Execute implements Executor.
func (g GoClient) Execute(ctx context.Context, request *trace.Request) trace.Result {
	result, _ := g.ExecuteResolvable(ctx, request)
	return result
}

// ExecuteResolvable is Execute. For a write with an unknown outcome it also returns the argument of Resolve.
func (g GoClient) ExecuteResolvable(ctx context.Context, request *trace.Request) (trace.Result, *client.UnknownError) {
	var result trace.Result
	var err error
	switch request.Kind {
	case trace.Transaction:
		result, err = g.commit(ctx, request)
	case trace.List:
		result = g.list(ctx, request.Key)
	case trace.Enqueue:
		result = g.enqueue(ctx, request)
	case trace.ResetFence:
		var response client.Result
		response, err = g.Client.ResetFence(ctx, request.Key, buildOptions(request)...)
		result = ConvertResult(response, err)
	default:
		operation, isSupported := buildOperation(request)
		if !isSupported {
			return newUnsupported(request), nil
		}
		var response client.Result
		response, err = g.Client.Execute(ctx, operation)
		result = convertOperationResult(request, response, err)
	}
	unknown, _ := errors.AsType[*client.UnknownError](err)
	return result, unknown
}

// Resolve settles the write request, whose outcome was unknown.
func (g GoClient) Resolve(ctx context.Context, request *trace.Request, unknown *client.UnknownError) trace.Result {
	result := ConvertResult(g.Client.Resolve(ctx, unknown.Write))
	result.IsPartial = request.Kind == trace.Transaction
	return result
}

// ExecuteBatch implements Store. It accepts any requests on single keys.
func (g GoClient) ExecuteBatch(ctx context.Context, requests []*trace.Request) []trace.Result {
	operations := make([]client.Operation, len(requests))
	for index, request := range requests {
		operations[index], _ = buildOperation(request)
	}
	results := make([]trace.Result, len(requests))
	for index, response := range g.Client.Batch(ctx, operations...) {
		results[index] = convertOperationResult(requests[index], response.Result, response.Err)
	}
	return results
}

func convertOperationResult(request *trace.Request, response client.Result, err error) trace.Result {
	result := ConvertResult(response, err)
	if err == nil && (request.Kind == trace.Acquire || request.Kind == trace.Renew) {
		result.Validity = client.GetLeaseValidity(request.TTL)
	}
	return result
}

func buildOptions(request *trace.Request) (options []client.Option) {
	if request.IfVersion != 0 {
		options = append(options, client.IfVersion(request.IfVersion))
	}
	if request.IfAbsent {
		options = append(options, client.IfAbsent())
	}
	if request.IdempotencyKey != "" {
		options = append(options, client.WithIdempotencyKey(request.IdempotencyKey))
	}
	return options
}

func buildOperation(request *trace.Request) (operation client.Operation, isSupported bool) {
	options := buildOptions(request)
	switch request.Kind {
	case trace.Get:
		return client.OpGet(request.Key), true
	case trace.Put:
		return client.OpPut(request.Key, encodeValue(request.Value), options...), true
	case trace.Delete:
		return client.OpDelete(request.Key, options...), true
	case trace.Acquire:
		return client.OpAcquire(request.Key, request.Holder, request.TTL, nil, options...), true
	case trace.Renew:
		return client.OpRenew(request.Key, request.Token, nil, options...), true
	case trace.Release:
		return client.OpRelease(request.Key, request.Token, options...), true
	case trace.Revoke:
		return client.OpRevoke(request.Key, options...), true
	}
	return operation, false
}

func (g GoClient) commit(ctx context.Context, request *trace.Request) (trace.Result, error) {
	transaction := client.NewTransaction()
	for _, condition := range request.Conditions {
		switch {
		case condition.IsAbsent:
			transaction.IfAbsent(condition.Key)
		case condition.Fence.Token != 0:
			transaction.IfFence(condition.Key, condition.Fence.LeaseKey, condition.Fence.Token)
		case condition.Token != 0:
			transaction.IfToken(condition.Key, condition.Token)
		default:
			transaction.IfVersion(condition.Key, condition.Version)
		}
	}
	for _, step := range request.Steps {
		switch step.Kind {
		case trace.Get:
			transaction.Get(step.Key)
		case trace.Put:
			transaction.Put(step.Key, encodeValue(step.Value))
		default:
			transaction.Delete(step.Key)
		}
	}
	response, err := g.Client.Commit(ctx, transaction, buildOptions(request)...)
	result := ConvertResult(client.Result{Record: client.Record{Version: response.Version}, Epoch: response.Epoch}, err)
	result.Records, result.FailedCondition = appendRecords(nil, response.Records), response.FailedCondition
	return result, err
}

func (g GoClient) list(ctx context.Context, prefix string) trace.Result {
	result := trace.Result{Outcome: trace.OK}
	options := client.ListOptions{Limit: listPageSize}
	for {
		page, err := g.Client.List(ctx, prefix, options)
		if err != nil {
			return ConvertResult(client.Result{}, err)
		}
		if result.Cursor == "" {
			result.Cursor = formatCursor(page.Cursor)
		}
		result.Records = appendRecords(result.Records, page.Records)
		if !page.HasMore {
			return result
		}
		if len(page.Records) == 0 {
			return newFailure(trace.Unexpected, io.ErrNoProgress)
		}
		options.StartAfter = page.Records[len(page.Records)-1].Key
	}
}

func (g GoClient) enqueue(ctx context.Context, request *trace.Request) trace.Result {
	response, err := g.Client.Do(ctx, &api.Request{
		Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte(request.Key), Holder: []byte(request.Holder), TtlMs: uint32(request.TTL.Milliseconds()),
	})
	return ConvertResult(client.Result{Record: client.Record{Token: response.GetToken()}, Epoch: response.GetEpoch()}, err)
}

// formatCursor returns the text form of cursor. A failure gives a text that Watch rejects.
func formatCursor(cursor client.Cursor) string {
	text, err := cursor.MarshalText()
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// Watch implements Store.
func (g GoClient) Watch(ctx context.Context, key string, isPrefix bool, cursor string) (Stream, string, error) {
	options := client.WatchOptions{Prefix: isPrefix}
	if cursor != "" {
		if err := options.After.UnmarshalText([]byte(cursor)); err != nil {
			return nil, "", err
		}
	}
	watcher, err := g.Client.Watch(ctx, key, options)
	if err != nil {
		return nil, "", convertWatchError(err)
	}
	context.AfterFunc(ctx, watcher.Close)
	return func() ([]trace.Event, string, error) {
		events, err := watcher.Next(ctx)
		converted := make([]trace.Event, len(events))
		for index, event := range events {
			converted[index] = trace.Event{Type: getEventName(event.Type), Record: convertRecord(event.Record)}
		}
		return converted, formatCursor(watcher.Cursor()), convertWatchError(err)
	}, formatCursor(watcher.Cursor()), nil
}

func convertWatchError(err error) error {
	if errors.Is(err, client.ErrHistoryLost) {
		return ErrHistoryLost
	}
	return err
}

// Observe implements Store.
func (g GoClient) Observe(ctx context.Context, key string, report func(trace.Record)) {
	for leader, err := range g.Client.NewElection(key).Observe(ctx) {
		if err != nil {
			return
		}
		report(convertRecord(leader))
	}
}
