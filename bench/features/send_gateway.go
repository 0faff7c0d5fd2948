package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

// unorderedHeader is for BatchRenew, whose elements all write one key. Every other write gets a permit from its first attempt.
const unorderedHeader = "Epochkv-Unordered"

// newMessages returns the request of c, an empty response, and the HTTP path that takes them as JSON.
func (c call) newMessages() (request, response proto.Message, path string) {
	get, renew := &api.GetRequest{Key: c.key}, &api.RenewLeaseRequest{Key: c.key, Token: c.token, Value: c.value}
	switch c.operation {
	case opPut:
		return &api.PutRequest{Key: c.key, Value: c.value}, &api.Entry{}, "put"
	case opGet:
		return get, &api.Entry{}, "get"
	case opBatchGet:
		return &api.BatchGetRequest{Requests: slices.Repeat([]*api.GetRequest{get}, c.getBatchLength())}, &api.BatchResponse{}, "batch/get"
	case opList:
		return &api.ListRequest{Prefix: c.key}, &api.ListResponse{}, "list"
	case opCommit:
		put := &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{Key: c.key, Value: c.value}}
		return &api.CommitRequest{Operations: []*api.CommitRequest_Operation{{Kind: put}}}, &api.CommitResponse{}, "txn"
	case opWatch:
		return &api.WatchRequest{Key: c.key, Prefix: true, Cursor: c.cursor}, &api.WatchResponse{}, "watch"
	case opDelete:
		return &api.DeleteRequest{Key: c.key}, &api.Entry{}, "delete"
	case opAcquire:
		return &api.AcquireLeaseRequest{Key: c.key, Holder: holder, Value: c.value}, &api.Entry{}, "lease/acquire"
	case opRenew:
		return renew, &api.Entry{}, "lease/renew"
	case opBatchRenew:
		return &api.BatchRenewRequest{Requests: slices.Repeat([]*api.RenewLeaseRequest{renew}, c.getBatchLength())}, &api.BatchResponse{}, "batch/renew"
	case opGetLeader:
		return get, &api.Entry{}, "election/leader"
	case opRelease:
		return &api.ReleaseLeaseRequest{Key: c.key, Token: c.token}, &api.Entry{}, "lease/release"
	case opRevoke:
		return &api.RevokeLeaseRequest{Key: c.key, Immediate: true}, &api.Entry{}, "lease/revoke"
	default:
		return &api.LockRequest{Key: c.key, Holder: holder, Value: c.value}, &api.Entry{}, "lock"
	}
}

// toAnswer returns the zero answer, which fails the check, for a response of an unexpected shape.
func toAnswer(response proto.Message) (result answer) {
	switch response := response.(type) {
	case *api.Entry:
		// The version of a lock's grant is its token.
		result = answer{Value: response.GetValue(), Version: cmp.Or(response.GetVersion(), response.GetToken()), Token: response.GetToken()}
	case *api.CommitResponse:
		result.Version = response.Version
	case *api.ListResponse:
		if len(response.Entries) == 1 {
			result = toAnswer(response.Entries[0])
			result.Cursor = response.Cursor
		}
	case *api.WatchResponse:
		if len(response.Events) == 1 {
			result = toAnswer(response.Events[0].Entry)
		}
	case *api.BatchResponse:
		for _, element := range response.Results {
			if element.Error != nil {
				return answer{}
			}
			result = chooseLater(result, toAnswer(element.Entry))
		}
	}
	return result
}

func (e *environment) sendGRPC(ctx context.Context, c call) (answer, error) {
	request, response, _ := c.newMessages()
	if c.operation == opBatchRenew {
		ctx = metadata.AppendToOutgoingContext(ctx, unorderedHeader, "true")
	}
	if c.operation != opWatch {
		err := e.gateway.Invoke(ctx, "/epochkv.v1.Store/"+string(c.operation), request, response)
		return toAnswer(response), err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := startStream(ctx, e.gateway, request.(*api.WatchRequest))
	if err == nil {
		err = stream.RecvMsg(response)
	}
	return toAnswer(response), err
}

// sendHTTP uses /v1/kv/ where it can, and JSON otherwise.
func (e *environment) sendHTTP(ctx context.Context, c call) (answer, error) {
	keyPath := "/v1/kv/" + url.PathEscape(c.key)
	switch c.operation {
	case opPut:
		return e.exchangeHTTP(ctx, http.MethodPut, keyPath, c.value, io.ReadAll)
	case opGet, opDelete:
		return e.exchangeHTTP(ctx, strings.ToUpper(string(c.operation)), keyPath, nil, io.ReadAll)
	}
	request, response, path := c.newMessages()
	body, err := protojson.Marshal(request)
	if err != nil {
		return answer{}, err
	}
	readBody := io.ReadAll
	if c.operation == opWatch {
		readBody = readSecondLine
	}
	result, err := e.exchangeHTTP(ctx, http.MethodPost, "/v1/"+path, body, readBody)
	if err == nil {
		err = protojson.Unmarshal(result.Value, response)
	}
	return toAnswer(response), err
}

// readSecondLine returns a watch's first response after the one that announces its start.
func readSecondLine(body io.Reader) ([]byte, error) {
	lines := bufio.NewReader(body)
	if _, err := lines.ReadBytes('\n'); err != nil {
		return nil, err
	}
	return lines.ReadBytes('\n')
}

// exchangeHTTP returns the result of readBody as the value, and the response's ETag as the version.
func (e *environment) exchangeHTTP(ctx context.Context, method, path string, body []byte, readBody func(io.Reader) ([]byte, error)) (answer, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+e.httpAddresses[0]+path, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	if path == "/v1/batch/renew" {
		request.Header.Set(unorderedHeader, "true")
	}
	response, err := e.httpClient.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	if body, err = readBody(response.Body); err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %.200q", response.Status, body)
	}
	version, _ := strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64) // Only /v1/kv/ has one.
	return answer{Value: body, Version: version}, err
}
