package gateway_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/api"
)

// cutConn is a client's connection. During a cut it keeps the output, as a sender's TCP does.
type cutConn struct {
	net.Conn
	mutex sync.Mutex
	isCut bool
	held  []byte
}

func (c *cutConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCut {
		c.held = append(c.held, data...)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// cutFixture has a lease "a", and a gRPC connection that is cut.
type cutFixture struct {
	direct, cut endpoint
	connection  *cutConn
	// earlier is the write that the cut delays.
	earlier *api.RenewLeaseRequest
}

// startCut calls prepare before the cut.
func startCut(t *testing.T, prepare func(*cutFixture)) *cutFixture {
	cluster, direct := startDefaultCluster(t)
	socket, err := net.Dial("tcp", cluster.GetHTTPAddress("n1"))
	check(t, err)
	f := &cutFixture{direct: direct, connection: &cutConn{Conn: socket}}
	f.cut = newEndpoint(t, "unused", grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return f.connection, nil }))
	lease, err := f.cut.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: "a", Holder: "h"})
	check(t, err)
	f.earlier = &api.RenewLeaseRequest{Key: "a", Token: lease.Token, Value: []byte("earlier"), Permit: lease.Permit}
	prepare(f)
	f.connection.mutex.Lock()
	defer f.connection.mutex.Unlock()
	f.connection.isCut = true
	return f
}

// takeHeld waits until the cut holds a request with text, and returns all that it holds.
func (f *cutFixture) takeHeld(text string) (held []byte) {
	c := f.connection
	for c.mutex.Lock(); !strings.Contains(string(c.held), text); c.mutex.Lock() {
		c.mutex.Unlock()
		time.Sleep(time.Millisecond)
	}
	defer c.mutex.Unlock()
	held, c.held = c.held, nil
	return held
}

// overtakeWrite writes the key of the earlier write again, and then ends the cut.
func (f *cutFixture) overtakeWrite(t *testing.T) {
	c, held := f.connection, f.takeHeld(f.earlier.Permit)
	later := &api.RenewLeaseRequest{Key: "a", Token: f.earlier.Token, Value: []byte("later"), Permit: f.earlier.Permit}
	_, err := f.direct.store.RenewLease(t.Context(), later)
	check(t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCut = false
	_, err = c.Conn.Write(append(held, c.held...))
	check(t, err)
}

// checkPipelineWrite sends the earlier write on stream during the cut.
func (f *cutFixture) checkPipelineWrite(t *testing.T, stream api.Store_PipelineClient) {
	check(t, stream.Send(&api.PipelineRequest{TimeoutMs: 10_000, Requests: []*api.PipelineRequest_Call{{Renew: f.earlier}}}))
	check(t, stream.CloseSend())
	f.overtakeWrite(t)
	if results, err := readResults(stream); !errors.Is(err, io.EOF) || results[0].GetError().GetReason() != api.Failure_PERMIT_REQUIRED {
		t.Errorf("results %v and error %v, expected PERMIT_REQUIRED", results, err)
	}
	f.direct.expect(200, "later", "GET", "/v1/kv/a", "")
}

func TestWriteThatIsCancelledInAShortCutDoesNotOverwriteALaterOne(t *testing.T) {
	f := startCut(t, func(*cutFixture) {})
	result := make(chan error)
	go func() { // The cancellation never arrives, which is the worst case.
		_, err := f.cut.store.RenewLease(t.Context(), f.earlier)
		result <- err
	}()
	f.overtakeWrite(t)
	expectPermitRequired(t)(nil, <-result)
	f.direct.expect(200, "later", "GET", "/v1/kv/a", "")
}

func TestWriteOfAPipelineThatOpensDuringACutDoesNotOverwriteALaterOne(t *testing.T) {
	f := startCut(t, func(*cutFixture) {})
	stream, err := f.cut.store.Pipeline(t.Context())
	check(t, err)
	f.checkPipelineWrite(t, stream)
}

func TestPipelineWriteThatExpiresInAShortCutDoesNotOverwriteALaterOne(t *testing.T) {
	var stream api.Store_PipelineClient
	f := startCut(t, func(f *cutFixture) {
		var err error
		stream, err = f.cut.store.Pipeline(t.Context())
		check(t, err)
		check(t, stream.Send(&api.PipelineRequest{Requests: []*api.PipelineRequest_Call{{Get: &api.GetRequest{Key: "a"}}}}))
		_, err = stream.Recv()
		check(t, err)
	})
	f.checkPipelineWrite(t, stream)
}

// TestFirstWriteAfterAnIdlePeriodNeedsOneRoundTrip lets nothing but the write pass, such as the answer to a ping.
func TestFirstWriteAfterAnIdlePeriodNeedsOneRoundTrip(t *testing.T) {
	t.Parallel()
	f := startCut(t, func(*cutFixture) { time.Sleep(2 * time.Second) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := make(chan error)
	go func() {
		_, err := f.cut.store.RenewLease(ctx, f.earlier)
		result <- err
	}()
	_, err := f.connection.Conn.Write(f.takeHeld(f.earlier.Permit))
	check(t, err)
	check(t, <-result)
}

// TestLockCallsOfAnIdleConnectionStartAtTheirArrival passes only the calls, so none can wait for a probe and then race.
func TestLockCallsOfAnIdleConnectionStartAtTheirArrival(t *testing.T) {
	t.Parallel()
	f := startCut(t, func(*cutFixture) { time.Sleep(2 * time.Second) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, key := range []string{"first lock", "second lock"} {
		result := make(chan error)
		go func() {
			_, err := f.cut.store.Lock(ctx, &api.LockRequest{Key: key, Holder: "h"})
			result <- err
		}()
		_, err := f.connection.Conn.Write(f.takeHeld(key))
		check(t, err)
		check(t, <-result)
	}
}
