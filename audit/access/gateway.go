package access

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// Gateway is the Store of the service epochkv.v1.Store, over gRPC or HTTP.
type Gateway struct{ service api.StoreClient }

// NewGateway returns the Gateway that uses connection.
func NewGateway(connection grpc.ClientConnInterface) Gateway {
	return Gateway{api.NewStoreClient(permitConnection{connection})}
}

// permitConnection repeats a write with each permit that a rejection offers. Such a rejection has applied nothing.
type permitConnection struct{ grpc.ClientConnInterface }

// Invoke implements grpc.ClientConnInterface.
func (c permitConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	for {
		err := c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
		permit := findOfferedPermit(err)
		if permit == "" {
			return err
		}
		message := request.(proto.Message).ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("permit"), protoreflect.ValueOfString(permit))
	}
}

// findOfferedPermit returns "" unless err asks for a repetition with a permit.
func findOfferedPermit(err error) string {
	if failure := api.FindFailure(err); failure.GetReason() == api.Failure_PERMIT_REQUIRED {
		return failure.Permit
	}
	return ""
}

var gatewayOutcomes = map[api.Failure_Reason]trace.Outcome{
	api.Failure_OUTCOME_UNKNOWN:  trace.Unknown,
	api.Failure_UNAVAILABLE:      trace.Rejected,
	api.Failure_OVERLOADED:       trace.Rejected,
	api.Failure_PERMIT_REQUIRED:  trace.Rejected,
	api.Failure_NOT_FOUND:        trace.NotFound,
	api.Failure_CONDITION_FAILED: trace.ConditionFailed,
	api.Failure_LEASE_HELD:       trace.LeaseHeld,
	api.Failure_LEASE_LOST:       trace.LeaseLost,
	api.Failure_HISTORY_LOST:     trace.HistoryLost,
}

func convertFailure(failure *api.Failure) trace.Result {
	outcome, isExpected := gatewayOutcomes[failure.GetReason()]
	if !isExpected {
		outcome = trace.Unexpected
	}
	if !outcome.IsFinal() {
		isOverload := failure.GetReason() == api.Failure_OVERLOADED
		return trace.Result{Outcome: outcome, IsOverload: isOverload, Error: failure.String()}
	}
	return trace.Result{
		Outcome: outcome, Record: convertEntry(failure.GetCurrent()), FailedCondition: int(failure.GetFailedCondition()),
		IsPartial: failure.Current == nil && failure.FailedCondition == nil,
	}
}

// convertError classifies a failed call. Without a Failure the connection failed, and the outcome is unknown.
func convertError(err error) trace.Result {
	if failure := api.FindFailure(err); failure != nil {
		return convertFailure(failure)
	}
	if status.Code(err) == codes.DataLoss {
		return newFailure(trace.Unexpected, err)
	}
	return newFailure(trace.Unknown, err)
}

func convertEntry(entry *api.Entry) trace.Record {
	return trace.Record{Key: entry.GetKey(), Value: decodeValue(entry.GetValue()), Version: entry.GetVersion(), Token: entry.GetToken(), Holder: entry.GetHolder()}
}

func appendEntries(records []trace.Record, entries []*api.Entry) []trace.Record {
	for _, entry := range entries {
		records = append(records, convertEntry(entry))
	}
	return records
}

func convertResponse(entry *api.Entry, err error) trace.Result {
	if err != nil {
		return convertError(err)
	}
	return trace.Result{Outcome: trace.OK, Record: convertEntry(entry), Epoch: entry.GetEpoch(), Validity: time.Duration(entry.GetValidMs()) * time.Millisecond}
}

// Execute implements Executor.
func (g Gateway) Execute(ctx context.Context, request *trace.Request) trace.Result {
	key, name, ttl := request.Key, request.IdempotencyKey, uint32(request.TTL.Milliseconds())
	var ifVersion *uint64
	if request.IfVersion != 0 {
		ifVersion = &request.IfVersion
	}
	switch request.Kind {
	case trace.Get:
		return convertResponse(g.service.Get(ctx, &api.GetRequest{Key: key}))
	case trace.Put:
		return convertResponse(g.service.Put(ctx, &api.PutRequest{Key: key, Value: encodeValue(request.Value), IfVersion: ifVersion, IfAbsent: request.IfAbsent, IdempotencyKey: api.OmitZero(name)}))
	case trace.Delete:
		return convertResponse(g.service.Delete(ctx, &api.DeleteRequest{Key: key, IfVersion: ifVersion, IdempotencyKey: api.OmitZero(name)}))
	case trace.Acquire:
		return convertResponse(g.service.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: key, Holder: request.Holder, TtlMs: ttl, IdempotencyKey: api.OmitZero(name)}))
	case trace.Renew:
		return convertResponse(g.service.RenewLease(ctx, &api.RenewLeaseRequest{Key: key, Token: request.Token, IdempotencyKey: api.OmitZero(name)}))
	case trace.Release:
		return convertResponse(g.service.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: key, Token: request.Token, IdempotencyKey: api.OmitZero(name)}))
	case trace.Revoke:
		return convertResponse(g.service.RevokeLease(ctx, &api.RevokeLeaseRequest{Key: key, IdempotencyKey: api.OmitZero(name)}))
	case trace.ResetFence:
		return convertResponse(g.service.ResetFence(ctx, &api.ResetFenceRequest{Key: key, IdempotencyKey: api.OmitZero(name)}))
	case trace.Lock:
		return convertResponse(g.service.Lock(ctx, &api.LockRequest{Key: key, Holder: request.Holder, TtlMs: ttl}))
	case trace.Transaction:
		return g.commit(ctx, request)
	case trace.List:
		return g.list(ctx, key)
	}
	return newUnsupported(request)
}

func (g Gateway) commit(ctx context.Context, request *trace.Request) trace.Result {
	message := &api.CommitRequest{IdempotencyKey: api.OmitZero(request.IdempotencyKey)}
	for _, condition := range request.Conditions {
		added := &api.CommitRequest_Condition{
			Key: condition.Key, Version: api.OmitZero(condition.Version), Absent: condition.IsAbsent, Token: api.OmitZero(condition.Token),
		}
		if fence := condition.Fence; fence.Token != 0 {
			added.Fence = &api.CommitRequest_Fence{LeaseKey: fence.LeaseKey, Token: fence.Token}
		}
		message.Conditions = append(message.Conditions, added)
	}
	for _, step := range request.Steps {
		operation := &api.CommitRequest_Operation{}
		switch step.Kind {
		case trace.Get:
			operation.Kind = &api.CommitRequest_Operation_Get{Get: &api.CommitRequest_Key{Key: step.Key}}
		case trace.Put:
			operation.Kind = &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{Key: step.Key, Value: encodeValue(step.Value)}}
		default:
			operation.Kind = &api.CommitRequest_Operation_Delete{Delete: &api.CommitRequest_Key{Key: step.Key}}
		}
		message.Operations = append(message.Operations, operation)
	}
	response, err := g.service.Commit(ctx, message)
	if err != nil {
		return convertError(err)
	}
	return trace.Result{Outcome: trace.OK, Record: trace.Record{Version: response.GetVersion()}, Epoch: response.GetEpoch(), Records: appendEntries(nil, response.GetResults())}
}

func (g Gateway) list(ctx context.Context, prefix string) trace.Result {
	result := trace.Result{Outcome: trace.OK}
	for request := (&api.ListRequest{Prefix: prefix, Limit: listPageSize}); ; {
		page, err := g.service.List(ctx, request)
		if err != nil {
			return convertError(err)
		}
		result.Records, result.Cursor = appendEntries(result.Records, page.GetEntries()), page.GetCursor()
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return result
		}
	}
}

func (g Gateway) sendBatch(ctx context.Context, requests []*trace.Request) (*api.BatchResponse, error) {
	gets, renewals := &api.BatchGetRequest{}, &api.BatchRenewRequest{}
	for _, request := range requests {
		gets.Requests = append(gets.Requests, &api.GetRequest{Key: request.Key})
		renewals.Requests = append(renewals.Requests, &api.RenewLeaseRequest{Key: request.Key, Token: request.Token})
	}
	if requests[0].Kind == trace.Get {
		return g.service.BatchGet(ctx, gets)
	}
	return g.service.BatchRenew(ctx, renewals)
}

// ExecuteBatch implements Store.
func (g Gateway) ExecuteBatch(ctx context.Context, requests []*trace.Request) []trace.Result {
	response, err := g.sendBatch(ctx, requests)
	results := make([]trace.Result, len(requests))
	for index := range results {
		switch {
		case err != nil:
			results[index] = convertError(err)
		case len(response.Results) != len(requests):
			results[index] = newFailure(trace.Unexpected, fmt.Errorf("%d results for %d requests", len(response.Results), len(requests)))
		case response.Results[index].GetError() != nil:
			results[index] = convertFailure(response.Results[index].GetError())
		default:
			results[index] = convertResponse(response.Results[index].GetEntry(), nil)
		}
	}
	return results
}

// Watch implements Store.
func (g Gateway) Watch(ctx context.Context, key string, isPrefix bool, cursor string) (Stream, string, error) {
	responses, err := g.service.Watch(ctx, &api.WatchRequest{Key: key, Prefix: isPrefix, Cursor: cursor})
	if err != nil {
		return nil, "", convertStreamError(err)
	}
	stream := func() ([]trace.Event, string, error) {
		response, err := responses.Recv()
		var events []trace.Event
		for _, change := range response.GetEvents() {
			events = append(events, trace.Event{Type: getEventName(change.GetType()), Record: convertEntry(change.GetEntry())})
		}
		return events, response.GetCursor(), convertStreamError(err)
	}
	_, cursor, err = stream() // The first response has no events.
	return stream, cursor, err
}

// ConvertWatchResult classifies the error of Watch or of a Stream, which can be nil.
func ConvertWatchResult(err error) trace.Result {
	switch {
	case err == nil:
		return trace.Result{Outcome: trace.OK}
	case errors.Is(err, ErrHistoryLost):
		return trace.Result{Outcome: trace.HistoryLost}
	}
	failure := newFailure(trace.Rejected, err)
	failure.IsOverload = convertError(err).IsOverload || ConvertResult(client.Result{}, err).IsOverload
	return failure
}

func convertStreamError(err error) error {
	if err != nil && convertError(err).Outcome == trace.HistoryLost {
		return ErrHistoryLost
	}
	return err
}

// Observe implements Store.
func (g Gateway) Observe(ctx context.Context, key string, report func(trace.Record)) {
	leaders, err := g.service.ObserveLeader(ctx, &api.GetRequest{Key: key})
	for err == nil {
		var leader *api.Entry
		if leader, err = leaders.Recv(); err == nil {
			report(convertEntry(leader))
		}
	}
}
