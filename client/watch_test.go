package client_test

import (
	"context"
	"strconv"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

// expectValues reads watcher until it has returned the decimal values from first to before end.
func expectValues(t *testing.T, watcher *client.Watcher, first, end int) {
	t.Helper()
	for index := first; index < end; {
		for _, event := range expectSuccess(watcher.Next(t.Context()))(t) {
			expectEqual(t, "value", string(event.Value), strconv.Itoa(index))
			index++
		}
	}
}

func TestUnreadEventsStayAfterTheCursorAndBeforeTheEnd(t *testing.T) {
	t.Parallel()
	const putCount = 5
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	unread := expectSuccess(store.Watch(ctx, "key", client.WatchOptions{}))(t)
	prompt := expectSuccess(store.Watch(ctx, "key", client.WatchOptions{}))(t)
	for index := range putCount {
		expectSuccess(store.Put(ctx, "key", []byte(strconv.Itoa(index))))(t)
		expectValues(t, prompt, index, index+1)
	}
	expectValues(t, expectSuccess(store.Watch(ctx, "key", client.WatchOptions{After: unread.Cursor()}))(t), 0, putCount)

	ended, cancel := context.WithCancel(ctx)
	cancel()
	expectError(t, getError(unread.Next(ended)), context.Canceled)
	expectValues(t, unread, 0, putCount)
	unread.Close()
	for range 2 {
		expectError(t, getError(unread.Next(ctx)), client.ErrClosed)
	}

	expectSuccess(store.Put(ctx, "key", []byte(strconv.Itoa(putCount))))(t)
	expectValues(t, expectSuccess(store.Watch(ctx, "key", client.WatchOptions{After: prompt.Cursor()}))(t), putCount, putCount+1)
}
