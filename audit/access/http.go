package access

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
)

var httpPaths = map[string]string{
	"Get": "get", "Put": "put", "Delete": "delete", "Commit": "txn", "List": "list", "Watch": "watch", "Lock": "lock",
	"AcquireLease": "lease/acquire", "RenewLease": "lease/renew", "ReleaseLease": "lease/release", "RevokeLease": "lease/revoke",
	"ObserveLeader": "election/observe", "BatchGet": "batch/get", "BatchRenew": "batch/renew", "ResetFence": "fence/reset",
}

// httpReasons has the documented reasons of each status that the recorder's requests can get.
var httpReasons = map[int][]api.Failure_Reason{
	http.StatusGatewayTimeout:       {api.Failure_OUTCOME_UNKNOWN},
	http.StatusServiceUnavailable:   {api.Failure_UNAVAILABLE},
	http.StatusTooManyRequests:      {api.Failure_OVERLOADED},
	http.StatusNotFound:             {api.Failure_NOT_FOUND},
	http.StatusPreconditionFailed:   {api.Failure_CONDITION_FAILED, api.Failure_LEASE_LOST},
	http.StatusConflict:             {api.Failure_LEASE_HELD},
	http.StatusPreconditionRequired: {api.Failure_PERMIT_REQUIRED},
	http.StatusGone:                 {api.Failure_HISTORY_LOST},
}

// HTTP is the HTTP interface of one node. As a grpc.ClientConnInterface it makes the JSON calls, and as an Executor
// it uses /v1/kv/. A response that contradicts the documentation becomes an error with codes.DataLoss.
type HTTP struct {
	Client  *http.Client
	Address string
}

// send returns a response with status 200, whose body the caller must close, or an error.
func (h HTTP) send(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response, error) {
	// With a MultiReader, net/http cannot repeat a request by itself, which would hide an attempt from the trace.
	request, err := http.NewRequestWithContext(ctx, method, "http://"+h.Address+"/v1/"+target, io.MultiReader(bytes.NewReader(body)))
	if err != nil {
		return nil, err
	}
	request.Header, request.ContentLength = header, int64(len(body))
	response, err := h.Client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	failure := parseFailure(body)
	if !slices.Contains(httpReasons[response.StatusCode], failure.GetReason()) {
		return nil, status.Errorf(codes.DataLoss, "HTTP status %d with body %q", response.StatusCode, body)
	}
	return nil, wrapFailure(failure)
}

// parseFailure returns the field "error" of a JSON object, or nil if it has none.
func parseFailure(body []byte) *api.Failure {
	var envelope struct{ Error json.RawMessage }
	failure := &api.Failure{}
	if json.Unmarshal(body, &envelope) != nil || protojson.Unmarshal(envelope.Error, failure) != nil {
		return nil
	}
	return failure
}

func wrapFailure(failure *api.Failure) error {
	detailed, err := status.New(codes.Unknown, failure.GetMessage()).WithDetails(failure)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// Execute implements Executor for Get, Put and Delete.
func (h HTTP) Execute(ctx context.Context, request *trace.Request) trace.Result {
	header := http.Header{}
	if request.IfVersion != 0 {
		header.Set("If-Match", strconv.Quote(strconv.FormatUint(request.IfVersion, 10)))
	}
	if request.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if request.IdempotencyKey != "" {
		header.Set("Idempotency-Key", request.IdempotencyKey)
	}
	return h.executeOnKey(ctx, request, header)
}

func (h HTTP) executeOnKey(ctx context.Context, request *trace.Request, header http.Header) trace.Result {
	response, err := h.send(ctx, strings.ToUpper(string(request.Kind)), "kv/"+url.PathEscape(request.Key), header, encodeValue(request.Value))
	if permit := findOfferedPermit(err); permit != "" {
		header.Set("Epochkv-Permit", permit)
		return h.executeOnKey(ctx, request, header)
	}
	if err != nil {
		return convertError(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return convertError(err)
	}
	record := trace.Record{Key: request.Key}
	if record.Version, err = strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64); err != nil {
		return newFailure(trace.Unexpected, err)
	}
	if request.Kind == trace.Get {
		record.Value = decodeValue(body)
	}
	return trace.Result{Outcome: trace.OK, Record: record}
}

// Invoke implements grpc.ClientConnInterface.
func (h HTTP) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	stream := &httpStream{ctx: ctx, node: h, method: method}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	defer stream.body.Close()
	return stream.RecvMsg(response)
}

// NewStream implements grpc.ClientConnInterface. The stream lasts until ctx ends.
func (h HTTP) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &httpStream{ctx: ctx, node: h, method: method}, nil
}

// httpStream has the methods of grpc.ClientStream that a call with one request uses.
type httpStream struct {
	grpc.ClientStream
	ctx     context.Context
	node    HTTP
	method  string
	body    io.Closer
	decoder *json.Decoder
}

func (s *httpStream) SendMsg(message any) error {
	body, err := protojson.Marshal(message.(proto.Message))
	if err != nil {
		return err
	}
	response, err := s.node.send(s.ctx, http.MethodPost, httpPaths[path.Base(s.method)], http.Header{}, body) //nolint:bodyclose // Invoke or the end of ctx closes it.
	if err == nil {
		s.body, s.decoder = response.Body, json.NewDecoder(response.Body)
	}
	return err
}

func (s *httpStream) CloseSend() error { return nil }

func (s *httpStream) RecvMsg(message any) error {
	var line json.RawMessage
	if err := s.decoder.Decode(&line); err != nil {
		return err
	}
	if protojson.Unmarshal(line, message.(proto.Message)) == nil {
		return nil
	}
	if failure := parseFailure(line); failure != nil {
		return wrapFailure(failure)
	}
	return status.Errorf(codes.DataLoss, "invalid response %q", line)
}
