package writeorder

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const (
	callTimeout = 700 * time.Millisecond
	leaseTTL    = time.Hour
	holder      = "caller"
	fenceLease  = "scheduler"
)

// write is one call. Each caller uses the fields that its kind needs.
type write struct {
	Kind, Key, Value, IdempotencyKey string
	Version, Token                   uint64
}

type outcome string

const (
	applied outcome = "applied"
	// failed is a false condition or an absent key.
	failed   outcome = "failed"
	rejected outcome = "rejected"
	unknown  outcome = "unknown"
)

// caller sends a write through a proxy, and gives it up after callTimeout.
type caller func(ctx context.Context, w write) outcome

// buildCall returns the gRPC method of w, its HTTP path, and its message.
func buildCall(w write, permit string) (method, path string, message proto.Message) {
	var key *string
	if w.IdempotencyKey != "" {
		key = &w.IdempotencyKey
	}
	put := &api.PutRequest{Key: w.Key, Value: []byte(w.Value), IfAbsent: w.Kind == "create", IdempotencyKey: key, Permit: permit}
	renewal := &api.RenewLeaseRequest{Key: w.Key, Token: w.Token, Value: []byte(w.Value), IdempotencyKey: key, Permit: permit}
	commit := &api.CommitRequest{IdempotencyKey: key, Permit: permit, Operations: []*api.CommitRequest_Operation{
		{Kind: &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{Key: w.Key, Value: []byte(w.Value)}}},
	}}
	switch w.Kind {
	case "swap":
		put.IfVersion = &w.Version
	case "put-with-token":
		put.Token = &w.Token
	case "delete":
		return "Delete", "delete", &api.DeleteRequest{Key: w.Key, IdempotencyKey: key, Permit: permit}
	case "commit":
		return "Commit", "txn", commit
	case "commit-delete":
		commit.Operations[0].Kind = &api.CommitRequest_Operation_Delete{Delete: &api.CommitRequest_Key{Key: w.Key}}
		return "Commit", "txn", commit
	case "commit-fenced":
		commit.Conditions = []*api.CommitRequest_Condition{{Key: w.Key, Fence: &api.CommitRequest_Fence{LeaseKey: fenceLease, Token: w.Token}}}
		return "Commit", "txn", commit
	case "reset-fence":
		return "ResetFence", "fence/reset", &api.ResetFenceRequest{Key: w.Key, Permit: permit}
	case "delete-prefix":
		return "DeletePrefix", "delete-prefix", &api.DeletePrefixRequest{Prefix: w.Key, Permit: permit}
	case "acquire":
		return "AcquireLease", "lease/acquire", &api.AcquireLeaseRequest{Key: w.Key, Holder: holder, TtlMs: uint32(leaseTTL.Milliseconds())}
	case "renew":
		return "RenewLease", "lease/renew", renewal
	case "renew-batch":
		return "BatchRenew", "batch/renew", &api.BatchRenewRequest{Requests: []*api.RenewLeaseRequest{renewal}}
	case "renew-pipeline":
		return "Pipeline", "lease/renew", renewal
	case "revoke":
		return "RevokeLease", "lease/revoke", &api.RevokeLeaseRequest{Key: w.Key, Permit: permit}
	case "revoke-holder":
		return "RevokeLeases", "lease/revoke-holder", &api.RevokeLeasesRequest{Prefix: w.Key, Holder: holder, Permit: permit}
	}
	return "Put", "put", put
}

// invoker sends one call, and returns nil if it has succeeded.
type invoker func(ctx context.Context, method, path string, request, response proto.Message) *api.Failure

var unknownFailure = &api.Failure{Reason: api.Failure_OUTCOME_UNKNOWN}

// newGatewayCaller follows docs/guide/http-and-grpc.md. Its first attempt has no permit, so it also suits nodes that need none.
func newGatewayCaller(invoke invoker) caller {
	return func(ctx context.Context, w write) outcome {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		for permit := new(api.Permit); ; {
			method, path, request := buildCall(w, permit.Permit)
			var response proto.Message = new(api.Resolution) // Only a batch's fields matter.
			batch := new(api.BatchResponse)
			if method == "BatchRenew" {
				response = batch
			}
			failure := invoke(ctx, method, path, request, response)
			if len(batch.Results) > 0 {
				failure = batch.Results[0].Error
			}
			switch failure.GetReason() {
			case api.Failure_REASON_UNSPECIFIED:
				return applied
			case api.Failure_OUTCOME_UNKNOWN:
				return unknown
			case api.Failure_NOT_FOUND, api.Failure_CONDITION_FAILED:
				return failed
			case api.Failure_PERMIT_REQUIRED:
				permit.Permit = failure.Permit
				if permit.Permit == "" && invoke(ctx, "GetPermit", "permit", &api.PermitRequest{Key: w.Key, Prefix: true}, permit) != nil {
					return rejected
				}
			default:
				return unknown // "Try again" describes only one of the proxy's copies.
			}
		}
	}
}

func newHTTPInvoker(address string) invoker {
	web := &http.Client{Transport: new(http.Transport)}
	return func(ctx context.Context, _, path string, message, response proto.Message) *api.Failure {
		method, header := http.MethodPost, http.Header{}
		body, _ := protojson.Marshal(message) // Every message is valid.
		if put, isPut := message.(*api.PutRequest); isPut && put.Token == nil && put.IdempotencyKey == nil {
			method, path, body = http.MethodPut, "kv/"+url.PathEscape(put.Key), put.Value
			if put.IfAbsent {
				header.Set("If-None-Match", "*")
			} else if put.IfVersion != nil {
				header.Set("If-Match", fmt.Sprintf(`"%d"`, *put.IfVersion))
			}
		} else if removal, isRemoval := message.(*api.DeleteRequest); isRemoval && removal.IdempotencyKey == nil {
			method, path, body = http.MethodDelete, "kv/"+url.PathEscape(removal.Key), nil
		}
		if permitted, _ := message.(interface{ GetPermit() string }); method != http.MethodPost && permitted.GetPermit() != "" {
			header.Set("Epochkv-Permit", permitted.GetPermit())
		}
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+address+"/v1/"+path, bytes.NewReader(body))
		request.Header = header
		answer, err := web.Do(request)
		if err != nil {
			return unknownFailure
		}
		defer answer.Body.Close()
		body, _ = io.ReadAll(answer.Body) // A truncated failure does not parse.
		parser := protojson.UnmarshalOptions{DiscardUnknown: true}
		if answer.StatusCode == http.StatusOK {
			_ = parser.Unmarshal(body, response) // A PUT has no JSON.
			return nil
		}
		var result api.BatchResponse_Result
		if parser.Unmarshal(body, &result) != nil || result.Error == nil {
			return unknownFailure
		}
		if permit := answer.Header.Get("Epochkv-Permit"); permit != "" {
			result.Error.Permit = permit
		}
		return result.Error
	}
}

func newGRPCInvoker(ctx context.Context, address string) (invoker, error) {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	return func(ctx context.Context, method, _ string, request, response proto.Message) *api.Failure {
		if renewal, _ := request.(*api.RenewLeaseRequest); method == "Pipeline" {
			return renewInPipeline(ctx, api.NewStoreClient(connection), renewal)
		}
		err := connection.Invoke(ctx, "/epochkv.v1.Store/"+method, request, response)
		if err == nil {
			return nil
		}
		for _, detail := range status.Convert(err).Details() {
			if failure, isFailure := detail.(*api.Failure); isFailure {
				return failure
			}
		}
		return unknownFailure
	}, nil
}

func renewInPipeline(ctx context.Context, store api.StoreClient, renewal *api.RenewLeaseRequest) *api.Failure {
	stream, err := store.Pipeline(ctx)
	if err != nil || stream.Send(&api.PipelineRequest{Requests: []*api.PipelineRequest_Call{{Renew: renewal}}}) != nil || stream.CloseSend() != nil {
		return unknownFailure
	}
	response, err := stream.Recv()
	if err != nil {
		return unknownFailure
	}
	return response.Results[0].Error
}

func newGoCaller(store *client.Client) caller {
	return func(ctx context.Context, w write) outcome {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		switch err := executeWrite(ctx, store, w); {
		case err == nil:
			return applied
		case errors.Is(err, client.ErrUnknown):
			return unknown
		case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrConditionFailed):
			return failed
		default:
			return rejected
		}
	}
}

func executeWrite(ctx context.Context, store *client.Client, w write) (err error) {
	var keyed client.Option
	if w.IdempotencyKey != "" {
		keyed = client.WithIdempotencyKey(w.IdempotencyKey)
	}
	switch value, transaction := []byte(w.Value), client.NewTransaction(); w.Kind {
	case "put":
		_, err = store.Put(ctx, w.Key, value, keyed)
	case "create":
		_, err = store.Put(ctx, w.Key, value, keyed, client.IfAbsent())
	case "swap":
		_, err = store.Put(ctx, w.Key, value, keyed, client.IfVersion(w.Version))
	case "put-with-token":
		_, err = store.Put(ctx, w.Key, value, keyed, client.WithToken(w.Token))
	case "delete":
		_, err = store.Delete(ctx, w.Key, keyed)
	case "commit":
		_, err = store.Commit(ctx, transaction.Put(w.Key, value), keyed)
	case "commit-delete":
		_, err = store.Commit(ctx, transaction.Delete(w.Key), keyed)
	case "commit-fenced":
		_, err = store.Commit(ctx, transaction.IfFence(w.Key, fenceLease, w.Token).Put(w.Key, value), keyed)
	case "reset-fence":
		_, err = store.ResetFence(ctx, w.Key, keyed)
	case "delete-prefix":
		_, err = store.DeletePrefix(ctx, w.Key, client.BulkOptions{})
	case "acquire":
		_, err = store.AcquireLease(ctx, w.Key, holder, leaseTTL, nil)
	case "revoke":
		_, err = store.RevokeLease(ctx, w.Key, keyed)
	case "revoke-holder":
		_, err = store.RevokeLeases(ctx, w.Key, holder, client.BulkOptions{})
	default:
		_, err = store.RenewLease(ctx, w.Key, w.Token, value, keyed)
	}
	return err
}

func buildArguments(w write) []string {
	token := strconv.FormatUint(w.Token, 10)
	arguments, acceptsKey := map[string][]string{
		"put":            {"put", w.Key, w.Value},
		"create":         {"put", w.Key, w.Value, "--if-absent"},
		"swap":           {"put", w.Key, w.Value, "--if-version", strconv.FormatUint(w.Version, 10)},
		"put-with-token": {"put", w.Key, w.Value, "--lease-token", token},
		"delete":         {"delete", w.Key},
		"commit":         {"txn", "put", w.Key, w.Value},
		"commit-delete":  {"txn", "delete", w.Key},
		"commit-fenced":  {"txn", "if-fence", w.Key, fenceLease, token, "put", w.Key, w.Value},
	}[w.Kind]
	if acceptsKey && w.IdempotencyKey != "" {
		arguments = append(arguments, "--idempotency-key", w.IdempotencyKey)
	}
	switch w.Kind {
	case "reset-fence":
		return []string{"fence", "reset", w.Key}
	case "delete-prefix":
		return []string{"delete", "--prefix", w.Key}
	case "acquire":
		return []string{"lease", "acquire", w.Key, "--holder", holder, "--ttl", leaseTTL.String()}
	case "renew", "renew-batch", "renew-pipeline":
		return []string{"lease", "renew", w.Key, "--token", token, "--value", w.Value}
	case "revoke":
		return []string{"lease", "revoke", w.Key}
	case "revoke-holder":
		return []string{"lease", "revoke", "--holder", holder, w.Key}
	}
	return arguments
}

func newCommandCaller(binary, address string) caller {
	return func(ctx context.Context, w write) outcome {
		arguments := append(buildArguments(w), "--single-connection", "--endpoints", address, "--timeout", callTimeout.String())
		command := exec.CommandContext(ctx, binary, arguments...)
		_ = command.Run() // The exit status has the outcome.
		switch command.ProcessState.ExitCode() {
		case 0:
			return applied
		case 1, 2:
			return rejected
		case 3, 4:
			return failed
		default:
			return unknown
		}
	}
}

//go:embed caller.py
var pythonProgram string

// startPythonCaller runs caller.py until ctx ends.
func startPythonCaller(ctx context.Context, interpreter, address string) (caller, error) {
	command := exec.CommandContext(ctx, interpreter, "-u", "-c", pythonProgram, address, fmt.Sprint(callTimeout.Seconds()))
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	go command.Wait() //nolint:errcheck // ctx kills it.
	lines := bufio.NewScanner(output)
	return func(_ context.Context, w write) outcome {
		if json.NewEncoder(input).Encode(w) != nil || !lines.Scan() {
			return unknown
		}
		return outcome(lines.Text())
	}, nil
}
