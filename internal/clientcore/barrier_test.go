package clientcore

import (
	"context"
	"testing"

	"github.com/epochkv/epochkv/api"
)

// abandonPuts leaves an unresolved write on each of keys, and returns their RESOLVE attempts.
func (h *harness) abandonPuts(keys ...string) []attempt {
	h.Sent = nil
	h.Serve = func(sent attempt) *api.Response {
		if sent.IsWrite() {
			return nil
		}
		return &api.Response{}
	}
	var puts []*future
	for _, key := range keys {
		puts = append(puts, h.start(newPut(key), 0))
	}
	h.Advance(50 * roundTrip)
	for _, put := range puts {
		h.core.Cancel(put.call, context.Canceled)
		expectError(h.t, put.Err, ErrUnknown)
	}
	return h.GetSent(api.Operation_OPERATION_RESOLVE)
}

func (h *harness) resolveAll(resolutions []attempt) {
	for _, resolution := range resolutions {
		h.Reply(resolution, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED})
	}
	h.Advance(10 * roundTrip)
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
	h.core.Close()
	expectError(t, closed.Err, ErrClosed)
}
