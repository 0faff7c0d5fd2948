package main

import (
	"context"
	"io"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// eventSource waits for a watch's next events.
type eventSource func() ([]client.Event, error)

// watchClient has its own connections. Close ends its watches.
type watchClient interface {
	io.Closer
	startWatch(ctx context.Context, key string, isPrefix bool) (eventSource, error)
}

type nativeWatchClient struct{ *client.Client }

func (e *environment) newNativeWatchClient(int) (watchClient, error) {
	store, err := e.newClient()
	return nativeWatchClient{store}, err
}

func (c nativeWatchClient) startWatch(ctx context.Context, key string, isPrefix bool) (eventSource, error) {
	watcher, err := c.Watch(ctx, key, client.WatchOptions{Prefix: isPrefix})
	return func() ([]client.Event, error) { return watcher.Next(ctx) }, err
}

type grpcWatchClient struct{ *grpc.ClientConn }

// newGRPCWatchClient spreads the clients over the nodes.
func (e *environment) newGRPCWatchClient(index int) (watchClient, error) {
	connection, err := dialGateway(e.httpAddresses[index%len(e.httpAddresses)])
	return grpcWatchClient{connection}, err
}

func (c grpcWatchClient) startWatch(ctx context.Context, key string, isPrefix bool) (eventSource, error) {
	stream, err := startStream(ctx, c.ClientConn, &api.WatchRequest{Key: key, Prefix: isPrefix})
	return func() (events []client.Event, _ error) {
		response, err := stream.Recv()
		for _, change := range response.GetEvents() {
			events = append(events, client.Event{Record: client.Record{Value: change.Entry.GetValue()}})
		}
		return events, err
	}, err
}

// startStream returns after the response that announces the start of the watch.
func startStream(ctx context.Context, connection *grpc.ClientConn, request *api.WatchRequest) (api.Store_WatchClient, error) {
	stream, err := api.NewStoreClient(connection).Watch(ctx, request)
	if err == nil {
		_, err = stream.Recv()
	}
	return stream, err
}
