package reactor

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestExpensiveRequestsEndAnIterationEarly(t *testing.T) {
	const requestCount = 4 * prefetchCount
	server := startServer(t, anyPort, Config{})
	client := dialClient(t, transport.Dialer{}, server.address)
	var requests []byte
	for range requestCount {
		requests = frame.AppendMessage(requests, &api.Request{CallId: 1, WaitMs: 2})
	}
	if _, err := client.Write(requests); err != nil {
		t.Fatal(err)
	}
	for range requestCount {
		if _, err := client.receive(); err != nil {
			t.Fatal(err)
		}
	}
	var count int
	if server.Call(func() { count = server.maxRequestCount }); count > prefetchCount {
		t.Errorf("an iteration had %d requests of 2 ms, expected at most %d", count, prefetchCount)
	}
}
