package gateway

import (
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

// newLateFlow returns a Flow whose turn has waited for up to 1 s, in a queue that is then empty.
func newLateFlow(t *testing.T) (flow *pacedconn.Flow) {
	queue := pacedconn.NewQueue(func() int { return math.MaxInt32 }) // It releases 50 inputs a second.
	flows := make(chan *pacedconn.Flow, 50)
	for range cap(flows) {
		go func() {
			waiting := queue.NewFlow()
			waiting.WaitForTurn()
			flows <- waiting
		}()
	}
	for range cap(flows) {
		if released := <-flows; released.IsLate() {
			flow = released
		}
	}
	if flow == nil {
		t.Fatal("no turn was late")
	}
	return flow
}

// flowConn is a connection whose input has the state of Flow.
type flowConn struct {
	net.Conn
	*pacedconn.Flow
}

type flowListener struct {
	net.Listener
	flow *pacedconn.Flow
}

func (l flowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return flowConn{connection, l.flow}, err
}

func TestLateCallsCarryThePushback(t *testing.T) {
	g, flow := New(Config{}), newLateFlow(t)
	store := dialWrappedStore(t, g, func(listener net.Listener) net.Listener { return flowListener{listener, flow} })

	var trailer metadata.MD
	_, err := store.Get(t.Context(), &api.GetRequest{Key: "key"}, grpc.Trailer(&trailer))
	pushbackMs, _ := strconv.Atoi(strings.Join(trailer.Get("grpc-retry-pushback-ms"), ","))
	if status.Code(err) != codes.Aborted || pushbackMs < 500 || pushbackMs > 10_000 {
		t.Errorf("error %v with the trailer %v, expected ABORTED and a pushback of 500 to 10,000 ms", err, trailer)
	}

	response := httptest.NewRecorder()
	g.ServeHTTP(response, httptest.NewRequestWithContext(WithConnection(t.Context(), flowConn{Flow: flow}), http.MethodGet, "/v1/kv/key", nil))
	if header := response.Header().Get("Retry-After"); response.Code != http.StatusTooManyRequests || header != "1" && header != "2" {
		t.Errorf("status %d with Retry-After %q, expected 429 with 1 or 2", response.Code, header)
	}

	stream, err := store.Pipeline(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	_ = stream.Send(&api.PipelineRequest{Requests: []*api.PipelineRequest_Call{{Get: &api.GetRequest{Key: "key"}}}})
	message, err := stream.Recv() // It reports a failure of Send too.
	if err != nil || message.Results[0].Error.GetReason() != api.Failure_OVERLOADED || message.Results[0].RetryAfterMs < 500 {
		t.Errorf("response %v, error %v, expected OVERLOADED and a pushback of at least 500 ms", message, err)
	}

	renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW}
	if err := (&senderContext{flow: flow, gateway: g}).admitRequest(renewal); err != nil || !flow.HoldsLeases() {
		t.Errorf("a late renewal has the error %v and HoldsLeases=%t, expected none and true", err, flow.HoldsLeases())
	}
	if count := g.config.LateCallCount.Load(); count != 3 {
		t.Errorf("%d late calls, expected 3", count)
	}
}
