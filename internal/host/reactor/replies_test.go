package reactor

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/freelist"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestRunsCountTowardSpareReplyBatchBound(t *testing.T) {
	const maxRunCount = freelist.MaxBytes / int(unsafe.Sizeof(replyRun{}))
	for runCapacity, expectedReuse := range map[int]bool{maxRunCount: true, maxRunCount + 1: false} {
		batch := &replyBatch{server: &Server{}, runs: make([]replyRun, 0, runCapacity)}
		batch.server.replyTasks.Add(1)
		batch.moveToOutboxes(nil)
		if isReused := spareReplyBatches.Get() == batch; isReused != expectedReuse {
			t.Errorf("batch with capacity for %d runs: reused %t, expected %t", runCapacity, isReused, expectedReuse)
		}
	}
}

func TestLargeRepliesOfOneIterationAreCopiedOnce(t *testing.T) {
	const replyCount, replyBytes = 64, 1_000_000
	server, pending, payload := &Server{}, &effects{replies: make([]*replyBatch, 1)}, make([]byte, replyBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range replyCount {
		server.addReply(pending, 1, payload)
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 2*replyCount*replyBytes {
		t.Errorf("%d replies of %d bytes allocated %d bytes, expected at most twice their size", replyCount, replyBytes, allocatedBytes)
	}
}

func TestRepliesBeyondTheBatchLimitKeepTheirOrder(t *testing.T) {
	valueSizes := []uint32{1, maxBatchBytes, 2, maxBatchBytes / 2, maxBatchBytes / 2, maxBatchBytes, 3, 4}
	client := dialClient(t, transport.Dialer{}, startServer(t, anyPort, Config{}).address)
	var requests []byte
	for index, size := range valueSizes {
		requests = frame.AppendMessage(requests, &api.Request{CallId: uint64(index + 1), Limit: size})
	}
	if _, err := client.Write(requests); err != nil {
		t.Fatal(err)
	}
	for index, size := range valueSizes {
		response, err := client.receive()
		if err != nil || response.CallId != uint64(index+1) || !bytes.Equal(response.Value, make([]byte, size)) {
			t.Fatalf("call %d with %d bytes, error %v, expected call %d with %d", response.GetCallId(), len(response.GetValue()), err, index+1, size)
		}
	}
}

func TestLargeRepliesAreLeftToTheClientsLoop(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("needs event loops")
	}
	const connectionID host.Connection = 1
	server, hasReturned := startServer(t, anyPort, Config{}), make(chan bool, 1)
	queue, pending := &server.replyQueues[server.getLoopIndex(connectionID)], server.takeEffects()
	queue.runMutex.Lock()
	defer queue.runMutex.Unlock()
	server.addReply(pending, connectionID, make([]byte, 2*maxBatchBytes))
	server.queueReplies(pending)
	go func() {
		server.sendReplies(pending)
		hasReturned <- true
	}()
	expectValue(t, hasReturned, true)
}
