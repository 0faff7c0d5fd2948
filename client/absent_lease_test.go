package client_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestAnswerThatShowsAnAbsenceEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store, other := cluster.Client, cluster.NewClient()
	// Each function leaves a held lease as it is. Its error is not of interest.
	for name, use := range map[string]func(key string) error{
		"List":      func(key string) error { return getError(store.List(ctx, key, client.ListOptions{})) },
		"Delete":    func(key string) error { return getError(store.Delete(ctx, key)) },
		"IfVersion": func(key string) error { return getError(store.Put(ctx, key, nil, client.IfVersion(1<<60))) },
		"IfAbsent": func(key string) error {
			return getError(store.Commit(ctx, client.NewTransaction().IfAbsent(key).Put(key+"/other", nil)))
		},
		"IfAbsent before a false condition": func(key string) error {
			return getError(store.Commit(ctx, client.NewTransaction().IfAbsent(key).IfVersion(key+"/other", 1<<60)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			lease := expectSuccess(store.TryLock(ctx, "{"+name+"}", client.LeaseOptions{TTL: time.Hour}))(t)
			_ = use(lease.Key())
			expectError(t, lease.Err(), nil)
			expectSuccess(other.RevokeLease(ctx, lease.Key()))(t)
			_ = use(lease.Key())
			expectError(t, lease.Err(), client.ErrLeaseLost)
		})
	}
}

func TestAnswerThatDoesNotCoverTheLeaseLeavesIt(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	expectError(t, getError(store.Delete(ctx, "k2", client.WithIdempotencyKey("once"))), client.ErrNotFound)
	for _, key := range []string{"k1", "k3"} {
		expectSuccess(store.Put(ctx, key, nil))(t)
	}
	lease := expectSuccess(store.TryLock(ctx, "k2", client.LeaseOptions{TTL: time.Hour}))(t)
	expectError(t, getError(store.Delete(ctx, "k2", client.WithIdempotencyKey("once"))), client.ErrNotFound)
	expectError(t, getError(store.ResetFence(ctx, "k2")), client.ErrNotFound)
	for _, options := range []client.ListOptions{{Limit: 1}, {StartAfter: "k2"}, {KeysOnly: true}} {
		expectSuccess(store.List(ctx, "k", options))(t)
	}
	for _, err := range store.ListFences(ctx, "k") {
		expectError(t, err, nil)
	}
	expectSuccess(store.RevokeLeases(ctx, "k", "another holder", client.BulkOptions{}))(t)
	expectError(t, lease.Err(), nil)
}

func TestSuccessorsFenceEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	other, options := cluster.NewClient(), client.LeaseOptions{TTL: time.Hour}
	lease := expectSuccess(cluster.Client.TryLock(ctx, "lock", options))(t)
	expectSuccess(other.RevokeLease(ctx, "lock"))(t)
	expectSuccess(expectSuccess(other.TryLock(ctx, "lock", options))(t).PutFenced(ctx, "output", nil))(t)
	expectError(t, getError(lease.PutFenced(ctx, "output", nil)), client.ErrConditionFailed)
	expectError(t, lease.Err(), client.ErrLeaseLost)
}
