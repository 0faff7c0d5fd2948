package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const (
	holder = "bench"
	// maxArgumentBytes is Linux's limit on one argument of a command.
	maxArgumentBytes = 128 << 10
)

func (e *environment) sendNative(ctx context.Context, c call) (answer, error) {
	switch c.operation {
	case opCommit:
		result, err := e.store.Commit(ctx, client.NewTransaction().Put(c.key, c.value))
		return answer{Version: result.Version}, err
	case opList:
		list, err := e.store.List(ctx, c.key, client.ListOptions{})
		if len(list.Records) != 1 {
			return answer{}, err
		}
		return answer{Value: list.Records[0].Value, Version: list.Records[0].Version}, err
	}
	result, err := e.store.Execute(ctx, map[operation]client.Operation{
		opPut: client.OpPut(c.key, c.value), opGet: client.OpGet(c.key), opDelete: client.OpDelete(c.key),
		opAcquire: client.OpAcquire(c.key, holder, 0, c.value), opRenew: client.OpRenew(c.key, c.token, c.value),
		opRelease: client.OpRelease(c.key, c.token),
	}[c.operation])
	return answer{result.Value, result.Version, result.Token}, err
}

// newMessages returns the request of c, an empty response, and the HTTP path that takes them as JSON.
func (c call) newMessages() (request, response proto.Message, path string) {
	switch c.operation {
	case opPut:
		return &api.PutRequest{Key: c.key, Value: c.value}, &api.Entry{}, "put"
	case opGet:
		return &api.GetRequest{Key: c.key}, &api.Entry{}, "get"
	case opCommit:
		put := &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{Key: c.key, Value: c.value}}
		return &api.CommitRequest{Operations: []*api.CommitRequest_Operation{{Kind: put}}}, &api.CommitResponse{}, "txn"
	case opList:
		return &api.ListRequest{Prefix: c.key}, &api.ListResponse{}, "list"
	case opDelete:
		return &api.DeleteRequest{Key: c.key}, &api.Entry{}, "delete"
	case opAcquire:
		return &api.AcquireLeaseRequest{Key: c.key, Holder: holder, Value: c.value}, &api.Entry{}, "lease/acquire"
	case opRenew:
		return &api.RenewLeaseRequest{Key: c.key, Token: c.token, Value: c.value}, &api.Entry{}, "lease/renew"
	default:
		return &api.ReleaseLeaseRequest{Key: c.key, Token: c.token}, &api.Entry{}, "lease/release"
	}
}

func toAnswer(response proto.Message) answer {
	switch response := response.(type) {
	case *api.Entry:
		return answer{response.Value, response.Version, response.Token}
	case *api.CommitResponse:
		return answer{Version: response.Version}
	case *api.ListResponse:
		if len(response.Entries) == 1 {
			return toAnswer(response.Entries[0])
		}
	}
	return answer{}
}

func newGRPCSender(connection *grpc.ClientConn) sender {
	return func(ctx context.Context, c call) (answer, error) {
		request, response, _ := c.newMessages()
		err := connection.Invoke(ctx, "/epochkv.v1.Store/"+string(c.operation), request, response)
		return toAnswer(response), err
	}
}

// sendHTTP uses /v1/kv/ where it can, and JSON otherwise.
func (e *environment) sendHTTP(ctx context.Context, c call) (answer, error) {
	keyPath := "kv/" + url.PathEscape(c.key)
	switch c.operation {
	case opPut:
		return e.exchangeHTTP(ctx, http.MethodPut, keyPath, c.value)
	case opGet, opDelete:
		return e.exchangeHTTP(ctx, strings.ToUpper(string(c.operation)), keyPath, nil)
	}
	request, response, path := c.newMessages()
	body, err := protojson.Marshal(request)
	if err != nil {
		return answer{}, err
	}
	result, err := e.exchangeHTTP(ctx, http.MethodPost, path, body)
	if err == nil {
		err = protojson.Unmarshal(result.Value, response)
	}
	return toAnswer(response), err
}

// exchangeHTTP returns the response's body as the value, and its ETag as the version.
func (e *environment) exchangeHTTP(ctx context.Context, method, path string, body []byte) (answer, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+e.httpAddress+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %.200q", response.Status, body)
	}
	version, _ := strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64) // Only /v1/kv/ has one.
	return answer{Value: body, Version: version}, err
}

// getCommandLine returns the arguments and the standard input that perform c.
func (c call) getCommandLine() (arguments []string, input []byte) {
	token := fmt.Sprint("--token=", c.token)
	switch c.operation {
	case opPut:
		return []string{"put", c.key, "-"}, c.value
	case opCommit:
		return []string{"txn"}, fmt.Appendf(nil, "put %s %s", c.key, c.value)
	case opAcquire:
		return []string{"lease", "acquire", c.key, "--holder", holder, "--value", string(c.value)}, nil
	case opRenew:
		return []string{"lease", "renew", c.key, token, "--value", string(c.value)}, nil
	case opRelease:
		return []string{"lease", "release", c.key, token}, nil
	default:
		return []string{strings.ToLower(string(c.operation)), c.key}, nil
	}
}

func (e *environment) runCommand(ctx context.Context, c call) (answer, error) {
	if c.operation == opAcquire && len(c.value) >= maxArgumentBytes {
		return answer{}, errValueTooLong
	}
	arguments, input := c.getCommandLine()
	command := exec.CommandContext(ctx, e.executable, append(arguments, "--output=json", "--endpoints", strings.Join(e.endpoints, ","))...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	var result struct {
		answer
		Records []answer `json:"records"`
	}
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if len(result.Records) == 1 {
		return result.Records[0], err
	}
	return result.answer, err
}
