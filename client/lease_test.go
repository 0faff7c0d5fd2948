package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestAnyAnswerThatShowsTheLossEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store, other := cluster.Client, cluster.NewClient()
	// Each function uses a held lease without ending it. Its error is not of interest.
	uses := map[string]func(*client.Lease) error{
		"Lease.Put": func(lease *client.Lease) error { return getError(lease.Put(ctx, lease.Key()+"/output", nil)) },
		"SetValue":  func(lease *client.Lease) error { return getError(lease.SetValue(ctx, nil)) },
		"Proclaim":  func(lease *client.Lease) error { return (&client.Leadership{Lease: lease}).Proclaim(ctx, nil) },
		"Get":       func(lease *client.Lease) error { return getError(store.Get(ctx, lease.Key())) },
		"TryLock": func(lease *client.Lease) error {
			return getError(store.TryLock(ctx, lease.Key(), client.LeaseOptions{}))
		},
		"Put without a token": func(lease *client.Lease) error { return getError(store.Put(ctx, lease.Key(), nil)) },
		"Commit with Put": func(lease *client.Lease) error {
			return getError(store.Commit(ctx, client.NewTransaction().Put(lease.Key(), nil)))
		},
		"RenewLease": func(lease *client.Lease) error {
			return getError(store.RenewLease(ctx, lease.Key(), lease.Token(), nil))
		},
		"Put": func(lease *client.Lease) error {
			return getError(store.Put(ctx, lease.Key(), nil, client.WithToken(lease.Token())))
		},
		"Commit with IfToken": func(lease *client.Lease) error {
			return getError(store.Commit(ctx, client.NewTransaction().IfToken(lease.Key(), lease.Token()).Put(lease.Key(), nil)))
		},
		"Commit with Get": func(lease *client.Lease) error {
			return getError(store.Commit(ctx, client.NewTransaction().Get(lease.Key())))
		},
	}
	for name, use := range uses {
		for _, state := range []string{"reserved", "free", "taken"} {
			t.Run(name+"/"+state, func(t *testing.T) {
				key := "{job}" + name + state
				lease := expectSuccess(store.TryLock(ctx, key, client.LeaseOptions{TTL: time.Hour}))(t)
				_ = use(lease)
				expectError(t, lease.Err(), nil)
				option := client.Immediately()
				if state == "reserved" {
					option = client.Option{}
				}
				expectSuccess(other.RevokeLease(ctx, key, option))(t)
				if state == "taken" {
					expectSuccess(other.AcquireLease(ctx, key, "successor", time.Hour, nil))(t)
				}
				_ = use(lease)
				expectError(t, context.Cause(lease.Context()), client.ErrLeaseLost)
				expectError(t, lease.Err(), client.ErrLeaseLost)
			})
		}
	}
}

func TestWatchedRevocationEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	lease := expectSuccess(cluster.Client.TryLock(ctx, "lock", client.LeaseOptions{TTL: time.Hour}))(t)
	watcher := expectSuccess(cluster.Client.Watch(ctx, "lock", client.WatchOptions{}))(t)
	defer watcher.Close()
	expectSuccess(cluster.NewClient().RevokeLease(ctx, "lock"))(t)
	expectSuccess(watcher.Next(ctx))(t)
	expectError(t, lease.Err(), client.ErrLeaseLost)
}

func TestFalseTokenConditionIsAlsoALostLease(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	_, err := store.Commit(ctx, client.NewTransaction().IfToken("lock", 1))
	expectError(t, err, client.ErrConditionFailed)
	expectError(t, err, client.ErrLeaseLost)
	_, err = store.Commit(ctx, client.NewTransaction().IfVersion("lock", 1))
	expectError(t, err, client.ErrConditionFailed)
	expectEqual(t, "a false version condition matches ErrLeaseLost", errors.Is(err, client.ErrLeaseLost), false)
}

func TestFalseTokenAfterAnotherFalseConditionEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	held := expectSuccess(cluster.Client.TryLock(ctx, "{job}held", client.LeaseOptions{TTL: time.Hour}))(t)
	revoked := expectSuccess(cluster.Client.TryLock(ctx, "{job}revoked", client.LeaseOptions{TTL: time.Hour}))(t)
	expectSuccess(cluster.NewClient().RevokeLease(ctx, revoked.Key()))(t)
	result, err := cluster.Client.Commit(ctx, client.NewTransaction().IfVersion("{job}state", 1).
		IfToken(held.Key(), held.Token()).IfToken(revoked.Key(), revoked.Token()))
	expectError(t, err, client.ErrLeaseLost)
	expectEqual(t, "failed condition", result.FailedCondition, 0)
	expectError(t, revoked.Err(), client.ErrLeaseLost)
	expectError(t, held.Err(), nil)
}
