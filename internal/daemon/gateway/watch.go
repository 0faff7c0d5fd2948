package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/limiter"
)

const (
	// A watch without events sends its cursor after cursorInterval if that has advanced, so that the cursor stays within the
	// history. One above maxShortCursorBytes waits for longCursorInterval. After keepaliveInterval a watch sends it in any
	// case, which keeps proxies from closing the stream.
	cursorInterval      = 5 * time.Second
	longCursorInterval  = 15 * time.Second
	keepaliveInterval   = 30 * time.Second
	maxShortCursorBytes = 256
	// lastProgressTimeout bounds the time for which a shutdown waits for the latest cursor.
	lastProgressTimeout = 250 * time.Millisecond
)

// cursorExpansion estimates the memory of a starting watch for each byte of its cursor.
const cursorExpansion = 8

// eventCounterKey is for the function that counts the events which an HTTP call has yet to send.
type eventCounterKey struct{}

// newStreamProxy counts a watch's events like the unread responses of stream, and its polls in their pool.
func (s *service) newStreamProxy(stream grpc.ServerStream) *client.Proxy {
	ctx := stream.Context()
	addBytes, isHTTP := ctx.Value(eventCounterKey{}).(func(int) error)
	if !isHTTP {
		counted := getCountedStream(ctx)
		addBytes = func(byteCount int) error { return counted.addBytes(byteCount, byteCount > limiter.UncountedBytes) }
	}
	name := getSenderName(ctx)
	return &client.Proxy{Scope: getScope(ctx), AddBytes: addBytes, AddPolls: func(pollCount int) error {
		if pollCount < 0 {
			s.pools.polls.Release(name, int64(-pollCount))
		} else if err := s.pools.polls.Acquire(name, int64(pollCount)); err != nil {
			return newOverloadedError(err)
		}
		return nil
	}}
}

func (s *service) Watch(request *api.WatchRequest, stream grpc.ServerStreamingServer[api.WatchResponse]) error {
	ctx, cancel := s.withShutdown(stream.Context())
	defer cancel()
	watcher, err := s.startWatch(ctx, request, s.newStreamProxy(stream))
	if err != nil {
		return err
	}
	defer watcher.Close()
	sender := watchSender{watcher: watcher, stream: stream, marksRevocations: request.MarkRevocations}
	for err == nil {
		if !time.Now().Before(sender.cursorDueAt) {
			err = sender.sendCursor()
		} else {
			err = sender.forwardEvents(ctx)
		}
	}
	return err
}

func (s *service) startWatch(ctx context.Context, request *api.WatchRequest, proxy *client.Proxy) (backend.Watcher, error) {
	key, err := getKey(request)
	if err != nil {
		return nil, err
	}
	if byteCount := cursorExpansion * len(request.Cursor); len(request.Cursor) > limiter.UncountedBytes {
		if err := proxy.AddBytes(byteCount); err != nil {
			return nil, err
		}
		defer func() { _ = proxy.AddBytes(-byteCount) }() // Only growth can fail.
	}
	options := client.WatchOptions{Prefix: request.Prefix, SkipRenewals: request.SkipRenewals, Proxy: proxy}
	if request.Cursor != "" && options.After.UnmarshalText([]byte(request.Cursor)) != nil {
		return nil, newInvalidError("cursor %.100q is not from a list or a watch", request.Cursor)
	}
	if err := authorize(ctx, &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: []byte(key), IsPrefix: request.Prefix}); err != nil {
		return nil, err
	}
	watcher, err := s.backend.Watch(ctx, key, options)
	if errors.Is(err, client.ErrWrongCluster) {
		// The cursor precedes a restore, so no retry can succeed.
		return nil, fmt.Errorf("%w: %w", client.ErrHistoryLost, err)
	}
	return watcher, err
}

// watchSender passes a watcher's events to a stream.
type watchSender struct {
	watcher backend.Watcher
	stream  grpc.ServerStreamingServer[api.WatchResponse]
	// cursor is the last one sent.
	cursor              string
	sentAt, cursorDueAt time.Time
	// marksRevocations is optional, because a JSON decoder with an earlier schema would reject the field.
	marksRevocations bool
}

func (s *watchSender) send(events []client.Event) error {
	response := &api.WatchResponse{Cursor: s.watcher.Cursor().String()}
	for _, event := range events {
		response.Events = append(response.Events, &api.WatchResponse_Change{
			Type: event.Type, Entry: newEntry(event.Record), IsRevocation: event.IsRevocation && s.marksRevocations,
		})
	}
	s.cursor, s.sentAt = response.Cursor, time.Now()
	s.scheduleCursor()
	return s.stream.Send(response)
}

func (s *watchSender) scheduleCursor() {
	interval := cursorInterval
	if len(s.cursor) > maxShortCursorBytes {
		interval = longCursorInterval
	}
	s.cursorDueAt = time.Now().Add(min(interval, keepaliveInterval-time.Since(s.sentAt)))
}

// sendCursor sends only keepalives on a lease holder's connection. After a network cut, TCP's backoff for a lost cursor
// would delay the response to its next renewal. See journal/bugs/gateway-stop-ends-idle-watches.md.
func (s *watchSender) sendCursor() error {
	hasLeases := getSender(s.stream.Context()).flow.HoldsLeases()
	if time.Since(s.sentAt) >= keepaliveInterval || !hasLeases && s.watcher.Cursor().String() != s.cursor {
		return s.send(nil)
	}
	s.scheduleCursor()
	return nil
}

// sendLastCursor precedes a shutdown. The caller gets the shutdown's error even if this fails.
func (s *watchSender) sendLastCursor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastProgressTimeout)
	defer cancel()
	_ = s.watcher.RequestProgress(ctx) // An earlier cursor is valid too.
	_ = s.send(nil)
}

// forwardEvents returns nil at the earliest time at which a progress response can be due, so that events need no timer.
func (s *watchSender) forwardEvents(ctx context.Context) error {
	intervalContext, cancel := context.WithDeadline(ctx, s.cursorDueAt)
	defer cancel()
	for {
		events, err := s.watcher.Next(intervalContext)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return nil
		}
		if err == nil {
			err = s.send(events)
		} else if errors.Is(context.Cause(ctx), errShuttingDown) {
			s.sendLastCursor(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (s *service) ObserveLeader(request *api.GetRequest, stream grpc.ServerStreamingServer[api.Entry]) error {
	ctx, cancel := s.withShutdown(stream.Context())
	defer cancel()
	key, err := authorizeKey(ctx, request, api.Operation_OPERATION_WATCH)
	if err != nil {
		return err
	}
	for leader, err := range s.backend.ObserveLeader(ctx, key, s.newStreamProxy(stream)) {
		if err == nil {
			err = stream.Send(newEntry(leader))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
