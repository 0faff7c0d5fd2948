package faulttest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/permits"
)

// gatewayAttemptTimeout is the time after which a request is repeated on the next node.
const gatewayAttemptTimeout = time.Second

// gateway is one node's HTTP and gRPC endpoint. No proxy stands before it.
type gateway struct {
	address    string
	httpClient *http.Client
	store      api.StoreClient
}

type gatewaySet struct {
	run      *run
	gateways []gateway
}

// sendFunction makes one attempt of request. It returns an error if the gateway gave no answer from the key's state.
type sendFunction func(ctx context.Context, target gateway, request *api.Request, idempotencyKey string) (*api.Response, error)

func (r *run) newGatewaySet() *gatewaySet {
	set, httpClient := &gatewaySet{run: r}, &http.Client{Transport: permits.Transport{Transport: &http.Transport{}}}
	context.AfterFunc(r.ctx, httpClient.CloseIdleConnections)
	redial := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: gatewayAttemptTimeout}
	redial.Backoff.MaxDelay = gatewayAttemptTimeout
	for _, node := range r.listNodes() {
		address := r.cluster.GetProcess(node).HTTPAddress
		connection, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(redial), grpc.WithNoProxy(),
			grpc.WithUnaryInterceptor(permits.InterceptUnary))
		r.requireNoError(err)
		context.AfterFunc(r.ctx, func() { connection.Close() })
		set.gateways = append(set.gateways, gateway{address, httpClient, api.NewStoreClient(connection)})
	}
	return set
}

func (s *gatewaySet) get(index int) gateway { return s.gateways[index%len(s.gateways)] }

// newCaller returns a caller that sends each attempt to the next node, with one idempotency key for all attempts of a write.
func (s *gatewaySet) newCaller(name string, sendAttempt sendFunction) *caller {
	var attemptCount atomic.Int64
	send := func(ctx context.Context, request *api.Request) (*api.Response, error) {
		idempotencyKey := rand.Text()
		if request.IsWrite() {
			// history.NewOperation needs the key to recognize the replay of a write whose lease has ended.
			request.IdempotencyKey = []byte(idempotencyKey)
		}
		for {
			attemptContext, cancel := context.WithTimeout(ctx, gatewayAttemptTimeout)
			response, err := sendAttempt(attemptContext, s.get(int(attemptCount.Add(1))), request, idempotencyKey)
			cancel()
			switch {
			case err == nil || !request.IsWrite() && ctx.Err() != nil:
				return response, err
			case ctx.Err() != nil:
				return nil, fmt.Errorf("%w: %w", client.ErrUnknown, err)
			}
			sleepContext(ctx, pollInterval)
		}
	}
	return &caller{run: s.run, name: name, id: getClientID(name), traffic: trafficGateway, send: send}
}

func getVersionCondition(request *api.Request) *uint64 {
	if request.IfVersion == 0 {
		return nil
	}
	return &request.IfVersion
}

func sendGRPC(ctx context.Context, target gateway, request *api.Request, idempotencyKey string) (*api.Response, error) {
	var entry *api.Entry
	var err error
	switch store, key := target.store, string(request.Key); request.Operation {
	case api.Operation_OPERATION_GET:
		entry, err = store.Get(ctx, &api.GetRequest{Key: key})
	case api.Operation_OPERATION_PUT:
		entry, err = store.Put(ctx, &api.PutRequest{
			Key: key, Value: request.Value, IfVersion: getVersionCondition(request), IfAbsent: request.IfAbsent, IdempotencyKey: api.OmitZero(idempotencyKey),
		})
	case api.Operation_OPERATION_DELETE:
		entry, err = store.Delete(ctx, &api.DeleteRequest{Key: key, IfVersion: getVersionCondition(request), IdempotencyKey: api.OmitZero(idempotencyKey)})
	case api.Operation_OPERATION_LEASE_ACQUIRE:
		entry, err = store.AcquireLease(ctx, &api.AcquireLeaseRequest{
			Key: key, Holder: string(request.Holder), TtlMs: request.TtlMs, Value: request.Value, IdempotencyKey: api.OmitZero(idempotencyKey),
		})
	case api.Operation_OPERATION_LEASE_RENEW:
		entry, err = store.RenewLease(ctx, &api.RenewLeaseRequest{Key: key, Token: request.Token, Value: request.Value, IdempotencyKey: api.OmitZero(idempotencyKey)})
	case api.Operation_OPERATION_LEASE_RELEASE:
		entry, err = store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: key, Token: request.Token, IdempotencyKey: api.OmitZero(idempotencyKey)})
	case api.Operation_OPERATION_TRANSACTION:
		return commitThroughGRPC(ctx, store, request.Transaction, idempotencyKey)
	default:
		panic(fmt.Sprintf("no gRPC call for %v", request.Operation))
	}
	if err != nil {
		return convertFailure(err)
	}
	return &api.Response{Version: entry.Version, Value: entry.Value, Token: entry.Token, Epoch: entry.Epoch}, nil
}

func commitThroughGRPC(ctx context.Context, store api.StoreClient, transaction *api.Transaction, idempotencyKey string) (*api.Response, error) {
	request := &api.CommitRequest{IdempotencyKey: api.OmitZero(idempotencyKey)}
	for _, c := range transaction.Conditions {
		request.Conditions = append(request.Conditions, &api.CommitRequest_Condition{KeyBytes: c.Key, Version: api.OmitZero(c.Version), Absent: c.Absent, Token: api.OmitZero(c.Token)})
	}
	for _, part := range transaction.Operations {
		operation := &api.CommitRequest_Operation{Kind: &api.CommitRequest_Operation_Get{Get: &api.CommitRequest_Key{KeyBytes: part.Key}}}
		if part.Operation == api.Operation_OPERATION_PUT {
			operation.Kind = &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{KeyBytes: part.Key, Value: part.Value}}
		}
		request.Operations = append(request.Operations, operation)
	}
	result, err := store.Commit(ctx, request)
	if err != nil {
		return convertFailure(err)
	}
	response := &api.Response{Version: result.Version, Epoch: result.Epoch}
	for _, entry := range result.Results {
		response.Records = append(response.Records, &api.Record{Value: entry.Value, Version: entry.Version, Token: entry.Token})
	}
	return response, nil
}

// convertFailure returns the response that a gRPC error stands for, or else err.
func convertFailure(err error) (*api.Response, error) {
	failure := api.FindFailure(err)
	response := &api.Response{
		Version: failure.GetCurrent().GetVersion(), Token: failure.GetCurrent().GetToken(), FailedCondition: failure.GetFailedCondition(),
	}
	switch failure.GetReason() {
	case api.Failure_NOT_FOUND:
		response.Status = api.Status_STATUS_NOT_FOUND
	case api.Failure_CONDITION_FAILED:
		response.Status = api.Status_STATUS_CONDITION_FAILED
	case api.Failure_LEASE_HELD:
		response.Status = api.Status_STATUS_LEASE_HELD
	case api.Failure_LEASE_LOST:
		response.Status = api.Status_STATUS_LEASE_LOST
	default:
		return nil, err
	}
	return response, nil
}

// sendHTTP sends a get, a put or a delete.
func sendHTTP(ctx context.Context, target gateway, request *api.Request, idempotencyKey string) (*api.Response, error) {
	method := strings.TrimPrefix(request.Operation.String(), "OPERATION_")
	location := "http://" + target.address + "/v1/kv/" + url.PathEscape(string(request.Key))
	call, err := http.NewRequestWithContext(ctx, method, location, bytes.NewReader(request.Value))
	if err != nil {
		return nil, err
	}
	if request.IsWrite() {
		call.Header.Set("Idempotency-Key", idempotencyKey)
	}
	if request.IfVersion != 0 {
		call.Header.Set("If-Match", fmt.Sprintf(`"%d"`, request.IfVersion))
	} else if request.IfAbsent {
		call.Header.Set("If-None-Match", "*")
	}
	reply, err := target.httpClient.Do(call)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	switch {
	case err != nil:
		return nil, err
	case reply.StatusCode == http.StatusNotFound:
		return &api.Response{Status: api.Status_STATUS_NOT_FOUND}, nil
	case reply.StatusCode == http.StatusPreconditionFailed:
		return &api.Response{Status: api.Status_STATUS_CONDITION_FAILED}, nil
	case reply.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s %s: %s: %q", method, location, reply.Status, body)
	}
	version, err := strconv.ParseUint(strings.Trim(reply.Header.Get("ETag"), `"`), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%s %s: ETag: %w", method, location, err)
	}
	return &api.Response{Version: version, Value: body}, nil
}
