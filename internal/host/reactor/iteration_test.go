package reactor

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestExpensiveRequestsEndAnIterationEarly(t *testing.T) {
	checkIterationLength(t, 4*prefetchCount, 2, prefetchCount)
}

func TestIterationEndsWithinAPrefetchedGroup(t *testing.T) {
	checkIterationLength(t, prefetchCount/2, 15, 4)
}

// checkIterationLength pipelines requestCount requests that take waitMs each, and expects at most maxCount in one iteration.
func checkIterationLength(t *testing.T, requestCount int, waitMs uint32, maxCount int) {
	server := startServer(t, anyPort, Config{})
	client := dialClient(t, transport.Dialer{}, server.address)
	var requests []byte
	for range requestCount {
		requests = frame.AppendMessage(requests, &api.Request{CallId: 1, WaitMs: waitMs})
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
	if server.Call(func() { count = server.maxRequestCount }); count > maxCount {
		t.Errorf("an iteration had %d requests of %d ms, expected at most %d", count, waitMs, maxCount)
	}
}
