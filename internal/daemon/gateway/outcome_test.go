package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// serveFakeOwner owns the only partition. It never answers for keys that start with "silent", finds none that start
// with "absent", and rejects other keys as overloaded.
func serveFakeOwner(connection net.Conn) {
	defer connection.Close()
	reader := frame.NewReader(connection, api.MaxClientFrameBytes)
	for _, err := reader.ReadFrame(); err == nil; {
		payload, readErr := reader.ReadFrame()
		request := &api.Request{}
		if errors.Join(readErr, request.UnmarshalVT(payload)) != nil {
			return
		}
		response := &api.Response{CallId: request.CallId, Epoch: 1, CommitVersion: 1, ClusterId: 1, RootCount: 1}
		switch {
		case request.Operation == api.Operation_OPERATION_ROUTES:
			response.Routes = []*api.Route{{Partition: 1, Epoch: 1, Members: []*api.Endpoint{{Name: "n1", Address: connection.LocalAddr().String()}}}}
		case bytes.HasPrefix(request.Key, []byte("silent")):
			continue
		case bytes.HasPrefix(request.Key, []byte("absent")):
			response.Status = api.Status_STATUS_NOT_FOUND
		case request.Operation != api.Operation_OPERATION_PROBE:
			response.Status = api.Status_STATUS_OVERLOADED
		}
		_, err = connection.Write(frame.AppendMessage(nil, response))
	}
}

// startFakeOwner returns a client of serveFakeOwner.
func startFakeOwner(t *testing.T) *client.Client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go serveFakeOwner(connection)
		}
	}()
	ownerClient, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}})
	check(t, err)
	return ownerClient
}

// startFakeCluster returns a gateway in front of serveFakeOwner.
func startFakeCluster(t *testing.T, config gateway.Config) endpoint {
	t.Helper()
	return startGateway(t, startFakeOwner(t), config)
}

// startGateway serves a gateway that needs no permits, on one port for each protocol. The end of the test closes store.
func startGateway(t *testing.T, store *client.Client, config gateway.Config) endpoint {
	t.Helper()
	config.Backend, config.AllowsUnorderedWrites = backend.NewFromClients(store, store), true
	front := gateway.New(config)
	httpServer, grpcServer := httptest.NewUnstartedServer(front), front.NewGRPCServer()
	httpServer.Config.ConnContext = gateway.WithConnection
	httpServer.Start()
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go func() { _ = grpcServer.Serve(grpcListener) }()
	t.Cleanup(func() {
		store.Close()
		grpcServer.Stop()
		httpServer.Close()
	})
	e := newEndpoint(t, grpcListener.Addr().String())
	e.url = httpServer.URL
	return e
}

func TestUnknownDiffersFromNotApplied(t *testing.T) {
	e := startFakeCluster(t, gateway.Config{})
	e.expect(504, "OUTCOME_UNKNOWN", "PUT", "/v1/kv/silent?timeout=500ms", "")
	e.expect(503, "UNAVAILABLE", "GET", "/v1/kv/silent?timeout=100ms", "")
	if result := e.expect(503, "UNAVAILABLE", "PUT", "/v1/kv/rejected?timeout=500ms", ""); result.header.Get("Retry-After") == "" {
		t.Fatal("503 without Retry-After")
	}
	put := func(key string) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := e.store.Put(ctx, &api.PutRequest{Key: key})
		return err
	}
	expectFailure(t, put("silent2"), codes.DeadlineExceeded, api.Failure_OUTCOME_UNKNOWN)
	expectFailure(t, put("rejected2"), codes.Aborted, api.Failure_UNAVAILABLE)
}

type denyingCaller struct{}

func (denyingCaller) GetScope(claimedScope uint64) uint64 { return claimedScope }

func (denyingCaller) Authorize(*api.Request) error { return errors.New("no right") }

func TestEveryMethodIsAuthorized(t *testing.T) {
	for _, authenticate := range []func(*tls.ConnectionState) (host.Caller, error){
		func(*tls.ConnectionState) (host.Caller, error) { return denyingCaller{}, nil },
		func(*tls.ConnectionState) (host.Caller, error) { return nil, errors.New("no right") },
	} {
		e := startFakeCluster(t, gateway.Config{Authenticate: authenticate})
		e.expect(403, "no right", "PUT", "/v1/kv/key", "")
		e.expect(403, "no right", "GET", "/v1/watch?key=a", "")
		methods := api.File_api_service_proto.Services().Get(0).Methods()
		for index := range methods.Len() {
			method := methods.Get(index)
			if method.Output().Name() == "BatchResponse" || method.IsStreamingClient() {
				continue
			}
			err := e.connection.Invoke(t.Context(), "/epochkv.v1.Store/"+string(method.Name()),
				dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output()))
			expectFailure(t, err, codes.PermissionDenied, api.Failure_PERMISSION_DENIED)
		}
		results, _ := e.runPipeline(&api.PipelineRequest_Call{Get: &api.GetRequest{Key: "a"}},
			&api.PipelineRequest_Call{Id: 1, Renew: &api.RenewLeaseRequest{Key: "a"}})
		for id := range uint64(2) {
			if results[id].GetError().GetReason() != api.Failure_PERMISSION_DENIED {
				t.Errorf("Pipeline's result %d is %v, expected PERMISSION_DENIED", id, results[id])
			}
		}
		for _, path := range []string{"/v1/batch/get", "/v1/batch/renew"} {
			e.expect(200, "PERMISSION_DENIED", "POST", path, `{"requests": [{"key": "a"}]}`)
		}
	}
}
