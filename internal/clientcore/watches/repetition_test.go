package watches

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// repeatedWatch is a watch of all keys whose first poll waits at version 10.
type repeatedWatch struct {
	*harness
	watch *Watch
	poll  attempt
}

func newRepeatedWatch(t *testing.T) *repeatedWatch {
	h := newHarness(t, 1)
	h.Serve = serveNothing
	h.notifySubscriptions()
	watch := h.core.Watch(WatchOptions{IsPrefix: true}, func() {})
	h.Advance(10 * time.Millisecond)
	return &repeatedWatch{h, watch, h.GetSent(api.Operation_OPERATION_WATCH)[0]}
}

// deliver passes response to the client as the one with index in the poll's sequence.
func (w *repeatedWatch) deliver(index uint64, response *api.Response) {
	w.Reply(attempt{Request: &api.Request{CallId: w.poll.CallId + index*api.RepeatCallIDStep, Epoch: w.poll.Epoch}, Address: w.poll.Address}, response)
}

// deliverEvent delivers the event with version 11 + index.
func (w *repeatedWatch) deliverEvent(index uint64, isRepeated bool) {
	version := 11 + index
	w.deliver(index, &api.Response{CommitVersion: version, IsRepeated: isRepeated, Events: []*api.Event{{Record: &api.Record{Version: version}}}})
}

func (w *repeatedWatch) expectVersions(expected ...uint64) {
	w.t.Helper()
	events, err := w.watch.Take()
	expectError(w.t, err, nil)
	var versions []uint64
	for _, event := range events {
		versions = append(versions, event.Record.Version)
	}
	expectEqual(w.t, "versions", fmt.Sprint(versions), fmt.Sprint(expected))
}

// expectLaterPolls compares after_version of each poll but the first.
func (w *repeatedWatch) expectLaterPolls(expected ...uint64) {
	w.t.Helper()
	var versions []uint64
	for _, poll := range w.GetSent(api.Operation_OPERATION_WATCH)[1:] {
		versions = append(versions, poll.AfterVersion)
	}
	expectEqual(w.t, "after_version of the later polls", fmt.Sprint(versions), fmt.Sprint(expected))
}

func TestWatchPollsOnlyAfterTheLastRepetitionIsTaken(t *testing.T) {
	w := newRepeatedWatch(t)
	w.deliverEvent(0, true)
	w.expectVersions(11)
	w.deliverEvent(1, true)
	w.deliver(2, &api.Response{CommitVersion: 20})
	w.expectLaterPolls()
	expectEqual(t, "cursor's version", w.watch.Cursor().positions[0].version, 11)
	w.expectVersions(12)
	w.expectLaterPolls(20)
}

func TestReorderedRepetitionsAreHandledInOrder(t *testing.T) {
	w := newRepeatedWatch(t)
	w.deliverEvent(2, false)
	w.deliverEvent(1, true)
	w.expectVersions()
	w.deliverEvent(0, true)
	w.expectVersions(11, 12, 13)
	w.expectLaterPolls(13)
}

func TestLostRepetitionLeavesNoGap(t *testing.T) {
	w := newRepeatedWatch(t)
	w.deliverEvent(0, true)
	w.deliverEvent(2, true)
	w.deliver(3, &api.Response{Status: api.Status_STATUS_REDIRECT, CommitVersion: 77})
	w.expectVersions(11)
	w.RunUntil("the second poll", func() bool { return len(w.GetSent(api.Operation_OPERATION_WATCH)) > 1 })
	w.expectLaterPolls(11)
}

func TestSplitWaitsForRepetitionsThatAreNotTaken(t *testing.T) {
	w := newRepeatedWatch(t)
	w.deliverEvent(0, true)
	w.Split(1)
	w.deliver(1, &api.Response{Status: api.Status_STATUS_REDIRECT, CommitVersion: 77, Routes: w.Routes.List()})
	expectEqual(t, "cursor's version", w.watch.Cursor().positions[0].version, 10)
	w.expectVersions(11)
	w.expectLaterPolls(77, 77)
}
