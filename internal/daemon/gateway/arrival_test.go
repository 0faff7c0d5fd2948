package gateway_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
)

// fakePath defines what the Monitor of each accepted connection reports.
type fakePath struct {
	// isCut drops the gateway's pings, and reports retransmission timeouts.
	isCut                      bool
	roundTrip, acknowledgedAge time.Duration
	pingCount                  atomic.Int64
}

type fakePathListener struct {
	net.Listener
	path *fakePath
}

func (l fakePathListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return fakePathConn{connection, pacedconn.FindMonitor(nil), l.path}, err
}

type fakePathConn struct {
	net.Conn
	pacedconn.Monitor
	path *fakePath
}

func (c fakePathConn) GetRoundTrip() time.Duration     { return c.path.roundTrip }
func (c fakePathConn) PollRetransmissionTimeout() bool { return c.path.isCut }
func (fakePathConn) GetHandshakeTime() time.Time       { return time.Now().Add(-time.Hour) }
func (c fakePathConn) GetAcknowledgedTime() time.Time  { return time.Now().Add(-c.path.acknowledgedAge) }

func (c fakePathConn) Write(data []byte) (int, error) {
	const encodedPing = "\x00\x00\x08\x06\x00\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00"
	if string(data) == encodedPing {
		if c.path.pingCount.Add(1); c.path.isCut {
			return len(data), nil
		}
	}
	return c.Conn.Write(data)
}

func (p *fakePath) startGateway(t *testing.T) endpoint {
	return startWrappedGateway(t, gateway.Config{Client: startFakeOwner(t)}, func(listener net.Listener) net.Listener {
		return fakePathListener{listener, p}
	})
}

func TestHTTPWriteWithinItsStatedTimeoutNeedsNoProbe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	config, path := gateway.Config{Client: startFakeOwner(t)}, &fakePath{acknowledgedAge: time.Second}
	defer config.Client.Close()
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: gateway.New(config)}
	defer server.Close()
	go func() { _ = gateway.ServeCounted(server, fakePathListener{listener, path}, limiter.NewBuffers(0)) }()
	newEndpoint(t, listener.Addr().String()).expect(404, "NOT_FOUND", "PUT", "/v1/kv/absent?timeout=3500ms", "")
}

func TestGRPCWriteWithALongDeadlineStartsNoFrequentPings(t *testing.T) {
	t.Parallel()
	path := &fakePath{roundTrip: 100 * time.Millisecond}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := path.startGateway(t).store.Put(ctx, &api.PutRequest{Key: "absent"})
	expectFailure(t, err, codes.NotFound, api.Failure_NOT_FOUND)
	path.pingCount.Store(0)
	time.Sleep(500 * time.Millisecond)
	if pingCount := path.pingCount.Load(); pingCount > 1 {
		t.Errorf("pingCount is %d after the write, expected at most 1", pingCount)
	}
}

func TestOnlyAPipelineRenewalWithAValueExpiresInACut(t *testing.T) {
	path := &fakePath{isCut: true}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // A wait for a ping would exceed it.
	defer cancel()
	stream, err := path.startGateway(t).store.Pipeline(ctx)
	check(t, err)
	check(t, stream.Send(&api.PipelineRequest{Requests: []*api.PipelineRequest_Call{
		{Id: 1, Renew: &api.RenewLeaseRequest{Key: "absent", Token: 1, Value: []byte("v")}},
		{Id: 2, Renew: &api.RenewLeaseRequest{Key: "absent", Token: 1}},
	}}))
	check(t, stream.CloseSend())
	results, err := readResults(stream)
	if results[1].GetError().GetReason() != api.Failure_UNAVAILABLE || results[2].GetError().GetReason() != api.Failure_NOT_FOUND {
		t.Errorf("results %v and error %v, expected UNAVAILABLE with a value, and the owner's NOT_FOUND without one", results, err)
	}
}
