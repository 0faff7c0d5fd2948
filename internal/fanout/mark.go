package fanout

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/routing"
)

// markConcurrency bounds the requests that MarkPrefix has in flight.
const markConcurrency = 64

// MarkPrefix sends MARK_PREFIX to each partition that can have a key with prefix. It reports the hashes and the version
// of each, one at a time and in any order. scope is as in api.Request.
func MarkPrefix(ctx context.Context, store Requester, prefix []byte, scope uint64, report func(hashes routing.Range, version uint64)) error {
	err := markPartitions(ctx, store, prefix, scope, report)
	if errors.Is(err, clientcore.ErrUnknown) { // A mark changes no key.
		return fmt.Errorf("%w: %s", clientcore.ErrUnavailable, err.Error())
	}
	return err
}

func markPartitions(ctx context.Context, store Requester, prefix []byte, scope uint64, report func(routing.Range, uint64)) error {
	hash := routing.HashKey(prefix)
	newRequest := func() *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: prefix, RouteHash: hash, Scope: scope}
	}
	if routing.FindTag(prefix) != nil {
		response, err := store.Do(ctx, newRequest())
		if err == nil {
			report(routing.Range{First: hash, Last: hash}, response.CommitVersion)
		}
		return err
	}
	routes, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES})
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	_, err = VisitPartitions(ctx, store, markConcurrency, func(send Sender) error {
		request := newRequest()
		response, err := send(request)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			report(routing.Layout(routes.RootCount).Range(routing.Partition(request.Partition)), response.CommitVersion)
		}
		return err
	})
	return err
}
