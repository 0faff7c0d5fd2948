package main

import (
	"context"
	"slices"

	"github.com/epochkv/epochkv/client"
)

const holder = "bench"

func (e *environment) sendNative(ctx context.Context, c call) (answer, error) {
	switch c.operation {
	case opBatchGet, opBatchRenew:
		var latest answer
		for _, result := range e.store.Batch(ctx, slices.Repeat([]client.Operation{c.newOperation()}, c.getBatchLength())...) {
			if result.Err != nil {
				return answer{}, result.Err
			}
			latest = chooseLater(latest, newAnswer(result.Record))
		}
		return latest, nil
	case opList:
		list, err := e.store.List(ctx, c.key, client.ListOptions{})
		if len(list.Records) != 1 {
			return answer{}, err
		}
		return answer{Value: list.Records[0].Value, Version: list.Records[0].Version, Cursor: list.Cursor.String()}, err
	case opCommit:
		result, err := e.store.Commit(ctx, client.NewTransaction().Put(c.key, c.value))
		return answer{Version: result.Version}, err
	case opWatch:
		return e.watchNatively(ctx, c)
	case opGetLeader:
		leader, err := e.store.NewElection(c.key).GetLeader(ctx)
		return newAnswer(leader), err
	case opLock:
		lease, err := e.store.Lock(ctx, c.key, client.LeaseOptions{Holder: holder, Value: c.value})
		if err != nil {
			return answer{}, err
		}
		lease.Detach()
		return answer{Version: lease.Token()}, nil
	default:
		result, err := e.store.Execute(ctx, c.newOperation())
		return newAnswer(result.Record), err
	}
}

func (c call) newOperation() client.Operation {
	switch c.operation {
	case opPut:
		return client.OpPut(c.key, c.value)
	case opDelete:
		return client.OpDelete(c.key)
	case opAcquire:
		return client.OpAcquire(c.key, holder, 0, c.value)
	case opRenew, opBatchRenew:
		return client.OpRenew(c.key, c.token, c.value)
	case opRelease:
		return client.OpRelease(c.key, c.token)
	case opRevoke:
		return client.OpRevoke(c.key, client.Immediately())
	default:
		return client.OpGet(c.key)
	}
}

func (e *environment) watchNatively(ctx context.Context, c call) (answer, error) {
	options := client.WatchOptions{Prefix: true}
	if err := options.After.UnmarshalText([]byte(c.cursor)); err != nil {
		return answer{}, err
	}
	watcher, err := e.store.Watch(ctx, c.key, options)
	if err != nil {
		return answer{}, err
	}
	defer watcher.Close()
	events, err := watcher.Next(ctx)
	if err != nil {
		return answer{}, err
	}
	return newAnswer(events[0].Record), nil
}

func newAnswer(record client.Record) answer {
	return answer{Value: record.Value, Version: record.Version, Token: record.Token}
}

func chooseLater(first, second answer) answer {
	if first.Version > second.Version {
		return first
	}
	return second
}
