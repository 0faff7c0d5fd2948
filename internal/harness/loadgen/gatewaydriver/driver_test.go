package gatewaydriver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// fakeNode rejects its first call with a pushback, and answers the others.
type fakeNode struct {
	api.UnimplementedStoreServer
	pushback  time.Duration
	callCount atomic.Int64
}

func (n *fakeNode) Get(ctx context.Context, _ *api.GetRequest) (*api.Entry, error) {
	if n.callCount.Add(1) > 1 {
		return &api.Entry{}, nil
	}
	trailer := metadata.Pairs("epochkv-reason", "OVERLOADED", "grpc-retry-pushback-ms", fmt.Sprint(n.pushback.Milliseconds()))
	detailed, err := status.New(codes.Aborted, "overloaded").WithDetails(&api.Failure{Reason: api.Failure_OVERLOADED})
	return nil, errors.Join(err, grpc.SetTrailer(ctx, trailer), detailed.Err())
}

func (n *fakeNode) RenewLease(ctx context.Context, _ *api.RenewLeaseRequest) (*api.Entry, error) {
	return n.Get(ctx, nil)
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	if n.callCount.Add(1) > 1 {
		fmt.Fprint(writer, "{}")
		return
	}
	writer.Header().Set("Retry-After", fmt.Sprint(n.pushback.Seconds()))
	http.Error(writer, `{"error": {"reason": "OVERLOADED"}}`, http.StatusTooManyRequests)
}

func startHTTPServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// newCaller returns a function that makes one call on a new client.
func newCaller(t *testing.T, newDriver func(Config) loadgen.Driver, addresses ...string) func(history.Kind) error {
	created, err := newDriver(Config{Addresses: addresses, Timeout: time.Minute})(nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { created.Close() })
	return func(kind history.Kind) error {
		done := make(chan error, 1)
		created.Start([]*loadgen.Request{{Kind: kind, Key: "k", Callback: func(_ client.Result, err error) { done <- err }}})
		return <-done
	}
}

func runOnBothInterfaces(t *testing.T, pushback time.Duration, test func(*testing.T, *fakeNode, func(history.Kind) error)) {
	t.Run("http", func(t *testing.T) {
		t.Parallel()
		node := &fakeNode{pushback: pushback}
		test(t, node, newCaller(t, NewHTTP, startHTTPServer(t, node)))
	})
	t.Run("grpc", func(t *testing.T) {
		t.Parallel()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		node, server := &fakeNode{pushback: pushback}, grpc.NewServer()
		api.RegisterStoreServer(server, node)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		test(t, node, newCaller(t, NewGRPC, listener.Addr().String()))
	})
}

func TestRejectedReadHoldsBackReadsButNoRenewal(t *testing.T) {
	runOnBothInterfaces(t, time.Hour, func(t *testing.T, node *fakeNode, call func(history.Kind) error) {
		first, second, renewal := call(history.KindGet), call(history.KindGet), call(history.KindRenew)
		if !errors.Is(first, client.ErrUnavailable) || !errors.Is(second, errPushback) || renewal != nil || node.callCount.Load() != 2 {
			t.Errorf("errors %v, %v and %v in %d calls, expected a rejection, an unsent read and a success", first, second, renewal, node.callCount.Load())
		}
	})
}

func TestRejectedRenewalIsRepeatedAfterThePushback(t *testing.T) {
	runOnBothInterfaces(t, time.Second, func(t *testing.T, node *fakeNode, call func(history.Kind) error) {
		start := time.Now()
		if err := call(history.KindRenew); err != nil || time.Since(start) < node.pushback {
			t.Errorf("error %v after %v, expected a success after at least %v", err, time.Since(start), node.pushback)
		}
	})
}

func TestWriteOnAFailedConnectionIsUnknownAndTheNextUsesAnotherNode(t *testing.T) {
	var failedHost atomic.Value
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		failedHost.CompareAndSwap(nil, request.Host)
		if failedHost.Load() == request.Host {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(writer, "{}")
	})
	call := newCaller(t, NewHTTP, startHTTPServer(t, handler), startHTTPServer(t, handler))
	if first, second := call(history.KindRenew), call(history.KindRenew); !errors.Is(first, client.ErrUnknown) || second != nil {
		t.Errorf("errors %v and %v, expected an unknown outcome and a success", first, second)
	}
}
