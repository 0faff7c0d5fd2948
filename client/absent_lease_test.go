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
		"IfAbsent before a write to a lease": func(key string) error {
			_, _ = other.TryLock(ctx, key+"/other", client.LeaseOptions{TTL: time.Hour})
			return getError(store.Commit(ctx, client.NewTransaction().IfAbsent(key).Delete(key+"/other")))
		},
		"IfAbsent before a false condition": func(key string) error {
			return getError(store.Commit(ctx, client.NewTransaction().IfAbsent(key).IfVersion(key+"/other", 1<<60)))
		},
	} {
		for state, options := range map[string][]client.Option{"free": {client.Immediately()}, "reserved": nil} {
			t.Run(name+"/"+state, func(t *testing.T) {
				lease := expectSuccess(store.TryLock(ctx, "{"+name+state+"}", client.LeaseOptions{TTL: time.Hour}))(t)
				_ = use(lease.Key())
				expectError(t, lease.Err(), nil)
				expectSuccess(other.RevokeLease(ctx, lease.Key(), options...))(t)
				_ = use(lease.Key())
				expectError(t, lease.Err(), client.ErrLeaseLost)
			})
		}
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
	expectSuccess(other.RevokeLease(ctx, "lock", client.Immediately()))(t)
	expectSuccess(expectSuccess(other.TryLock(ctx, "lock", options))(t).PutFenced(ctx, "output", nil))(t)
	expectError(t, getError(lease.PutFenced(ctx, "output", nil)), client.ErrConditionFailed)
	expectError(t, lease.Err(), client.ErrLeaseLost)
}

func TestListOfItsHolderEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	lease := expectSuccess(cluster.Client.TryLock(ctx, "lock", client.LeaseOptions{Holder: "worker", TTL: time.Hour}))(t)
	for _, expected := range []error{nil, client.ErrLeaseLost} {
		for _, err := range cluster.Client.ListLeases(ctx, "lock", "worker", client.ListOptions{}) {
			expectError(t, err, nil)
			expectSuccess(cluster.NewClient().RevokeLease(ctx, "lock"))(t)
		}
		expectError(t, lease.Err(), expected)
	}
}

func TestTransactionThatMeetsTheSuccessorEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store, other, options := cluster.Client, cluster.NewClient(), client.LeaseOptions{TTL: time.Hour}
	lease := expectSuccess(store.TryLock(ctx, "{t}a", options))(t)
	expectSuccess(other.TryLock(ctx, "{t}b", options))(t)
	write := client.NewTransaction().Get("{t}b").Put("{t}a", nil)
	for _, transaction := range []*client.Transaction{
		write,
		client.NewTransaction().Put("{t}b", nil).Put("{t}a", nil),
		client.NewTransaction().IfToken("{t}a", lease.Token()).Put("{t}a", nil).Put("{t}b", nil),
	} {
		expectError(t, getError(store.Commit(ctx, transaction)), client.ErrLeaseHeld)
		expectError(t, lease.Err(), nil)
	}
	expectSuccess(other.RevokeLease(ctx, "{t}a", client.Immediately()))(t)
	expectSuccess(other.TryLock(ctx, "{t}a", options))(t)
	expectError(t, getError(store.Commit(ctx, write)), client.ErrLeaseHeld)
	expectError(t, lease.Err(), client.ErrLeaseLost)
}

func TestTransactionOfSeveralKeysThatMeetsTheSuccessorEndsTheLease(t *testing.T) {
	t.Parallel()
	cluster, ctx, options := epochkvtest.Start(t), t.Context(), client.LeaseOptions{TTL: time.Hour}
	lease, other := expectSuccess(cluster.Client.TryLock(ctx, "{t}lock", options))(t), cluster.NewClient()
	expectSuccess(other.RevokeLease(ctx, lease.Key(), client.Immediately()))(t)
	expectSuccess(other.TryLock(ctx, lease.Key(), options))(t)
	transaction := client.NewTransaction().Put("{t}output", nil).Put(lease.Key(), nil)
	expectError(t, getError(cluster.Client.Commit(ctx, transaction)), client.ErrLeaseHeld)
	expectError(t, lease.Err(), client.ErrLeaseLost)
}
