package backend

import (
	"context"
	"iter"

	"github.com/epochkv/epochkv/client"
)

// clientBackend forwards through Go clients.
type clientBackend struct {
	*client.Client
	watchClient *client.Client
}

// NewFromClients returns a Backend that uses watchClient for its Observer, and callClient for the rest.
// If the two differ, no other call waits behind the polls of watches. The caller closes both.
func NewFromClients(callClient, watchClient *client.Client) Backend {
	return clientBackend{callClient, watchClient}
}

func (b clientBackend) NewLister(prefix string, options client.ListOptions) Lister {
	return b.Client.NewLister(prefix, options)
}

func (b clientBackend) Watch(ctx context.Context, key string, options client.WatchOptions) (Watcher, error) {
	watcher, err := b.watchClient.Watch(ctx, key, options)
	if err != nil {
		return nil, err
	}
	return watcher, nil
}

func (b clientBackend) ObserveLeader(ctx context.Context, key string, proxy *client.Proxy) iter.Seq2[client.Record, error] {
	return b.watchClient.NewElection(key).ObserveForProxy(ctx, proxy)
}
