package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/limiter"
)

const testBufferBytes = 32 << 20

var largeValue = strings.Repeat("v", api.MaxValueBytes)

// boundedGateway is a gateway with a bound of testBufferBytes, whose cluster has largeValue in the key "large".
type boundedGateway struct {
	endpoint
	buffers *limiter.Buffers
}

func startBoundedGateway(t *testing.T) boundedGateway {
	buffers := limiter.NewBuffers(testBufferBytes)
	store := epochkvtest.Start(t).Client
	front := gateway.New(gateway.Config{Backend: backend.NewFromClients(store, store), Buffers: buffers, AllowsUnorderedWrites: true})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	grpcServer, httpServer := front.NewGRPCServer(), httptest.NewServer(front)
	go func() { _ = grpcServer.Serve(listener) }()
	t.Cleanup(grpcServer.Stop)
	t.Cleanup(httpServer.Close)
	g := boundedGateway{newEndpoint(t, listener.Addr().String(), grpc.WithStaticStreamWindowSize(64<<10)), buffers}
	g.url = httpServer.URL
	g.expect(200, "", "PUT", "/v1/kv/large", largeValue)
	return g
}

func (g boundedGateway) waitForBufferedBytes(minBytes, maxBytes int64) {
	g.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) {
		totalBytes := g.buffers.GetTotalBytes()
		if totalBytes >= minBytes && totalBytes <= maxBytes {
			return
		}
		if time.Now().After(deadline) {
			g.t.Fatalf("%d bytes are buffered, expected %d to %d", totalBytes, minBytes, maxBytes)
		}
	}
}

// sendPost declares missingBytes more than it sends, and reads nothing.
func (g boundedGateway) sendPost(path, body string, missingBytes int) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(g.url, "http://"))
	check(g.t, err)
	g.t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s",
		path, len(body)+missingBytes, body)
	check(g.t, err)
	return connection
}

// startCall sends request and reads nothing. Unless isComplete, it leaves the request's stream open.
func (g boundedGateway) startCall(ctx context.Context, method string, request any, isComplete bool) grpc.ClientStream {
	stream, err := g.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: !isComplete}, method)
	check(g.t, err)
	_ = stream.SendMsg(request) // RecvMsg reports an error.
	return stream
}

func TestFullBuffersRejectLargeMessagesButNotRenewals(t *testing.T) {
	g := startBoundedGateway(t)
	lease, err := g.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: "lease", Holder: "w1"})
	check(t, err)
	other := g.buffers.NewAccount("", func() {})
	other.ForceResize(testBufferBytes)

	g.expect(429, "--max-buffered-bytes", "PUT", "/v1/kv/a", largeValue)
	for _, path := range []string{"/v1/kv/large", "/v1/get?key=large"} {
		other.MarkProgress()
		g.expect(429, "--max-buffered-bytes", "GET", path, "")
	}
	other.MarkProgress()
	_, err = g.store.Get(t.Context(), &api.GetRequest{Key: "large"})
	expectFailure(t, err, codes.Aborted, api.Failure_OVERLOADED)

	value := strings.Repeat("AAAA", api.MaxRenewalValueBytes/3)
	g.expect(200, "", "POST", "/v1/lease/renew", fmt.Sprintf(`{"key": "lease", "token": %d, "value": %q}`, lease.Token, value))
	renewal := &api.RenewLeaseRequest{Key: "lease", Token: lease.Token, Value: make([]byte, api.MaxRenewalValueBytes)}
	_, err = g.store.RenewLease(t.Context(), renewal)
	check(t, err)
	g.waitForBufferedBytes(testBufferBytes, testBufferBytes)
}

func TestHTTPBuffersAreCountedAndAborted(t *testing.T) {
	g := startBoundedGateway(t)
	unread := g.sendPost("/v1/batch/get", `{"requests": [`+strings.Repeat(`{"key": "large"},`, 15)+"{}]}", 0)
	g.waitForBufferedBytes(20<<20, testBufferBytes)
	unread.Close()
	g.waitForBufferedBytes(0, 0)

	partial := g.sendPost("/v1/put", strings.Repeat(" ", 6<<20), 1)
	g.waitForBufferedBytes(6<<20, testBufferBytes)
	for range testBufferBytes >> 20 {
		g.buffers.NewAccount("", func() {}).ForceResize(1 << 20)
	}
	check(t, partial.SetDeadline(time.Now().Add(20*time.Second))) // It precedes the body's own timeout.
	response, err := http.ReadResponse(bufio.NewReader(partial), nil)
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != 503 {
		t.Fatalf("the aborted request has status %d, expected 503", response.StatusCode)
	}
}

func TestGRPCBuffersAreCountedAndAborted(t *testing.T) {
	g := startBoundedGateway(t)
	put := &api.PutRequest{Key: "a", Value: []byte(largeValue)}
	batch := &api.BatchGetRequest{Requests: slices.Repeat([]*api.GetRequest{{Key: "large"}}, 3)}
	ctx, cancel := context.WithCancel(t.Context())
	g.startCall(ctx, api.Store_Put_FullMethodName, put, false)
	g.waitForBufferedBytes(1<<20, 2<<20)
	g.startCall(ctx, api.Store_BatchGet_FullMethodName, batch, true)
	g.waitForBufferedBytes(4<<20, testBufferBytes)
	cancel()
	_, err := g.store.Put(t.Context(), put)
	check(t, err)
	_, err = g.store.BatchGet(t.Context(), batch)
	check(t, err)
	g.waitForBufferedBytes(0, 0)

	// All headers precede the messages, because a call that starts without room is rejected, which keeps the bound.
	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	streams := make([]grpc.ClientStream, testBufferBytes/api.MaxValueBytes+1)
	for index := range streams {
		streams[index], err = g.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, api.Store_Put_FullMethodName)
		check(t, err)
	}
	for _, stream := range streams {
		_ = stream.SendMsg(put) // RecvMsg reports an error.
	}
	if err := streams[0].RecvMsg(&api.Entry{}); status.Code(err) != codes.Unavailable {
		t.Fatalf("incomplete calls beyond the bound: error %v, expected the end of the connection", err)
	}
}
