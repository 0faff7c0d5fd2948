package reactor

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host/requestqueue"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// backlogCount requests exceed by far what an event loop passes to the strands at once.
const backlogCount = 20 * maxDispatchedCost

// sendBehindABacklog sends backlogCount copies of read, of which each thousandth takes 10 ms, and then last.
// It returns the call IDs of the responses, up to that for last.
func sendBehindABacklog(t *testing.T, read, last *api.Request) (server testServer, callIDs []uint64) {
	if eventLoopCount == 0 {
		t.Skip("only event loops order their requests")
	}
	server = startServer(t, anyPort, Config{})
	client := dialClient(t, transport.Dialer{}, server.address)
	var requests []byte
	for index := range backlogCount {
		if read.WaitMs = 0; index%1000 == 999 {
			read.WaitMs = 10
		}
		requests = frame.AppendMessage(requests, read)
	}
	go func() { _, _ = client.Write(frame.AppendMessage(requests, last)) }() // After an error, receive fails too.
	for len(callIDs) == 0 || callIDs[len(callIDs)-1] != last.CallId {
		response, err := client.receive()
		if err != nil {
			t.Fatal(err)
		}
		callIDs = append(callIDs, response.CallId)
	}
	return server, callIDs
}

func TestRenewalPassesTheReadsOfItsOwnConnection(t *testing.T) {
	read := &api.Request{CallId: 2, Operation: api.Operation_OPERATION_GET}
	_, callIDs := sendBehindABacklog(t, read, &api.Request{CallId: 3, Operation: api.Operation_OPERATION_LEASE_RENEW})
	if len(callIDs) > backlogCount/2 {
		t.Errorf("the renewal has response %d, behind %d reads, expected at most %d", len(callIDs), backlogCount, backlogCount/2)
	}
}

func TestQueuedRequestsPastTheirTimeoutAreDropped(t *testing.T) {
	read := &api.Request{CallId: 2, Operation: api.Operation_OPERATION_GET, TimeoutMs: 50}
	server, callIDs := sendBehindABacklog(t, read, &api.Request{CallId: 3, Operation: api.Operation_OPERATION_GET})
	answeredCount, expiredCount := len(callIDs)-1, int(server.GetStats().ExpiredRequestCount)
	if answeredCount+expiredCount != backlogCount || expiredCount < backlogCount/4 {
		t.Errorf("%d of %d reads were answered and %d expired, expected a quarter to expire", answeredCount, backlogCount, expiredCount)
	}
}

// The queue keeps large payloads in the reader's buffer, which a further read would overwrite.
func TestLargeQueuedRequestsKeepTheirContent(t *testing.T) {
	const requestCount, valueBytes = 24, 3 * requestqueue.MaxCopiedBytes / 2
	server := startServer(t, anyPort, Config{})
	client := dialClient(t, transport.Dialer{}, server.address)
	go func() {
		for index := range requestCount {
			value := make([]byte, valueBytes)
			value[0], value[valueBytes-1] = byte(index), byte(index)
			client.send(t, &api.Request{CallId: uint64(index), WaitMs: 10, Value: value})
		}
	}()
	for index := range requestCount {
		response, err := client.receive()
		if err != nil {
			t.Fatal(err)
		}
		if value := response.Value; response.CallId != uint64(index) || value[0] != byte(index) || value[valueBytes-1] != byte(index) {
			t.Fatalf("response %d is for call %d, with a value from %d to %d", index, response.CallId, value[0], value[valueBytes-1])
		}
	}
}
