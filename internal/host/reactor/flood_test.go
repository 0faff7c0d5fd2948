package reactor

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func startServerWithEventLoops(t *testing.T) testServer {
	if eventLoopCount == 0 {
		t.Skip("only event loops order their requests")
	}
	return startServer(t, anyPort, Config{})
}

func TestRenewalWaitsForFewSlowRequests(t *testing.T) {
	const slowCount, maxPrecedingCount = 3000, 500
	client := dialClient(t, transport.Dialer{}, startServerWithEventLoops(t).address)
	slow := &api.Request{CallId: 2, Operation: api.Operation_OPERATION_NAMESPACE_READ, WaitMs: 1}
	receiveCallID := func() uint64 {
		response, err := client.receive()
		requireNoError(t, err)
		return response.CallId
	}
	for range 2 * timeSampleCount {
		client.send(t, slow)
		receiveCallID()
	}
	_, err := client.Write(bytes.Repeat(frame.AppendMessage(nil, slow), slowCount))
	requireNoError(t, err)
	receiveCallID()
	client.send(t, &api.Request{CallId: 3, Operation: api.Operation_OPERATION_LEASE_RENEW})
	for precedingCount := 0; receiveCallID() == slow.CallId; precedingCount++ {
		if precedingCount > maxPrecedingCount {
			t.Fatalf("the renewal waits behind over %d of %d slow requests", maxPrecedingCount, slowCount)
		}
	}
}

func TestConnectionThatFillsTheQueueIsNotReadFurther(t *testing.T) {
	const connectionCount, requestCount = 3, 1 << 20
	server := startServerWithEventLoops(t)
	requests := bytes.Repeat(frame.AppendMessage(nil, &api.Request{CallId: 2, Operation: api.Operation_OPERATION_LIST, WaitMs: 1}), requestCount)
	for range connectionCount * eventLoopCount {
		client := dialClient(t, transport.Dialer{}, server.address)
		go func() { _, _ = client.Write(requests) }()
		go func() { _, _ = io.Copy(io.Discard, client) }()
	}
	var count uint64
	waitForCondition(t, "the rejections have begun and ended", func() bool {
		time.Sleep(300 * time.Millisecond)
		previousCount := count
		count = server.GetStats().RejectedRequestCount
		return count > 0 && count == previousCount
	})
	if maxCount := uint64(connectionCount * eventLoopCount * requestCount / 2); count > maxCount {
		t.Errorf("the server has read and rejected %d requests, expected at most %d", count, maxCount)
	}
}
