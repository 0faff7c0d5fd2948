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

// progressInterval is the silence after which a watch sends its cursor, which also keeps proxies from closing it.
const progressInterval = 30 * time.Second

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
		if time.Since(sender.sentAt) >= progressInterval {
			err = sender.send(nil)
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
	sentAt  time.Time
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
	s.sentAt = time.Now()
	return s.stream.Send(response)
}

// forwardEvents returns nil at the earliest time at which a progress response can be due, so that events need no timer.
func (s *watchSender) forwardEvents(ctx context.Context) error {
	intervalContext, cancel := context.WithDeadline(ctx, s.sentAt.Add(progressInterval))
	defer cancel()
	for {
		events, err := s.watcher.Next(intervalContext)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return nil
		}
		if err == nil {
			err = s.send(events)
		} else if errors.Is(context.Cause(ctx), errShuttingDown) {
			_ = s.send(nil) // The previous cursor can have left the history. The caller needs err even if this fails.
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
