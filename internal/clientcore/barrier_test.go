package clientcore

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// abandonPuts leaves an unresolved write on each of keys, and returns their RESOLVE attempts.
func (h *harness) abandonPuts(keys ...string) []attempt {
	h.sent = nil
	h.serve = func(sent attempt) *api.Response {
		if sent.IsWrite() {
			return nil
		}
		return &api.Response{}
	}
	var puts []*future
	for _, key := range keys {
		puts = append(puts, h.start(newPut(key), 0))
	}
	h.advance(50 * roundTrip)
	for _, put := range puts {
		h.session.Cancel(put.call, context.Canceled)
		expectError(h.t, put.Err, ErrUnknown)
	}
	return h.getSent(api.Operation_OPERATION_RESOLVE)
}

func (h *harness) resolveAll(resolutions []attempt) {
	for _, resolution := range resolutions {
		h.reply(resolution, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED})
	}
	h.advance(10 * roundTrip)
}

func newList(prefix string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_LIST, Key: []byte(prefix), Partition: 1}
}

func TestListWaitsOnlyForEarlierUnknownWritesWithItsPrefix(t *testing.T) {
	h := newHarness(t, 1, Config{})
	earlier := h.abandonPuts("jobs/1", "jobs/2", "other")
	first := h.start(newList("jobs/"), 0)
	later := h.abandonPuts("jobs/0")
	second := h.start(newList("jobs/"), 0)
	expectError(t, h.do(newList("none/")).Err, nil)
	h.resolveAll(earlier[:1])
	expectEqual(t, "end of the first list after one of two resolutions", first.isDone, false)
	h.resolveAll(earlier[1:2])
	expectEqual(t, "ends of the lists", [2]bool{first.isDone, second.isDone}, [2]bool{true, false})
	h.resolveAll(later)
	expectEqual(t, "end of the second list", second.isDone, true)

	closed := h.start(newList("other"), 0)
	h.session.Close()
	expectError(t, closed.Err, ErrClosed)
}

// Each dispatch that finds a barrier sets lastError, so clearing it counts the dispatches.
func TestBlockedListIsNotDispatchedForEachResolution(t *testing.T) {
	h := newHarness(t, 1, Config{})
	var keys []string
	for index := range 100 {
		keys = append(keys, fmt.Sprintf("jobs/%03d", index))
	}
	resolutions := h.abandonPuts(keys...)
	list, dispatchCount := h.start(newList("jobs/"), time.Minute), 0
	for _, resolution := range resolutions {
		list.call.lastError = nil
		h.reply(resolution, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED})
		if list.call.lastError != nil {
			dispatchCount++
		}
	}
	expectError(t, h.wait(list).Err, nil)
	expectEqual(t, "count of dispatches that blocked the list again", dispatchCount, 0)
}
