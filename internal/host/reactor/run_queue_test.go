package reactor

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// newTestStrands returns a process, two strands with frames, and one without.
func newTestStrands() (process, first, second, frameless *strand) {
	handler := &echoProcess{}
	return &strand{handler: handler}, &strand{index: 1, handler: handler}, &strand{index: 2, handler: handler}, &strand{index: 3}
}

func expectNext(t *testing.T, queue *runQueue, selected selection, expected *strand) {
	t.Helper()
	if actual := queue.startNext(selected); actual != expected {
		t.Fatalf("startNext(%+v) returned %+v, expected %+v", selected, actual, expected)
	}
}

func TestProcessRunsAloneAndAlternatesWithTheStrands(t *testing.T) {
	var queue runQueue
	var all selection
	process, first, second, frameless := newTestStrands()
	for _, pending := range []*strand{first, second, frameless} {
		queue.markPending(pending, false)
	}
	expectNext(t, &queue, all, first)
	expectNext(t, &queue, all, second)
	queue.markPending(process, true)
	queue.markPending(first, false)
	queue.markFinished(first)
	expectNext(t, &queue, all, nil)
	queue.markFinished(second)
	expectNext(t, &queue, urgentStrands, process)
	expectNext(t, &queue, all, nil)
	queue.markPending(process, true)
	queue.markFinished(process)
	for _, delayed := range []*strand{frameless, first} {
		expectNext(t, &queue, all, delayed)
		queue.markPending(delayed, true)
		queue.markFinished(delayed)
	}
	expectNext(t, &queue, all, process)
}

func TestThreadRunsItsOwnStrandsOnceAndThenThoseThatHaveWaited(t *testing.T) {
	var queue runQueue
	_, other, own, frameless := newTestStrands()
	for _, pending := range []*strand{other, frameless, own} {
		queue.markPending(pending, false)
	}
	expectNext(t, &queue, urgentStrands, frameless)
	expectNext(t, &queue, urgentStrands, nil)
	selected := selection{share: eventloop.Share{Index: 0, Count: 2}, ownBefore: own.pendingSince, othersBefore: other.pendingSince}
	expectNext(t, &queue, selected, own)
	queue.markPending(own, false)
	own.pendingSince = selected.ownBefore.Add(1)
	queue.markFinished(own)
	expectNext(t, &queue, selected, nil)

	queue.markPending(own, true)
	selected.othersBefore = other.pendingSince.Add(1)
	expectNext(t, &queue, selected, own)
	expectNext(t, &queue, selected, other)
	queue.markPending(other, true)
	expectNext(t, &queue, selection{}, nil)
}

func TestProcessThatStaysPendingStillSendsMessages(t *testing.T) {
	sender, receiver := startServer(t, anyPort, Config{}), startServer(t, anyPort, Config{})
	var repeatCall func()
	repeatCall = func() { sender.strands[0].addCall(repeatCall) }
	go sender.Call(func() {
		sender.host.Send(receiver.address, host.ChannelMain, &api.Request{Value: []byte("message")})
		repeatCall()
	})
	expectValue(t, receiver.messages, "message")
}
