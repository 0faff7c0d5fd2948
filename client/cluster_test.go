package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

// expectSuccess returns a function that fails the test on an error, and otherwise returns the value.
func expectSuccess[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func getError[T any](_ T, err error) error { return err }

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) || errors.Is(err, client.ErrUnknown) != errors.Is(expected, client.ErrUnknown) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestConditionsAndVersions(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	const key = "a/../{}% \xff\x00"
	first := expectSuccess(store.Put(ctx, key, nil, client.IfAbsent()))(t)
	expectError(t, getError(store.Put(ctx, key, nil, client.IfAbsent())), client.ErrConditionFailed)
	expectError(t, getError(store.Put(ctx, key, nil, client.IfVersion(0))), client.ErrInvalid)
	second := expectSuccess(store.Put(ctx, key, []byte("v"), client.IfVersion(first.Version), client.WithIdempotencyKey("once")))(t)
	repeated := expectSuccess(store.Put(ctx, key, []byte("v"), client.IfVersion(first.Version), client.WithIdempotencyKey("once")))(t)
	expectEqual(t, "repetition's version", repeated.Version, second.Version)
	conflict, err := store.Delete(ctx, key, client.IfVersion(first.Version))
	expectError(t, err, client.ErrConditionFailed)
	expectEqual(t, "conflicting version", conflict.Version, second.Version)

	reads := store.BatchGet(ctx, key, "absent")
	expectEqual(t, "value", string(reads[0].Value), "v")
	expectError(t, reads[1].Err, client.ErrNotFound)
}

func TestIncrementsApplyOnceThroughFailover(t *testing.T) {
	t.Parallel()
	const workerCount, incrementCount = 4, 100
	cluster, ctx := epochkvtest.Start(t), t.Context()
	single := expectSuccess(client.New(client.Config{Endpoints: cluster.ListEndpoints(), SingleConnection: true}))(t)
	defer single.Close()
	expectSuccess(single.Put(ctx, "counter", []byte("0")))(t)
	owner, started := cluster.GetOwner("counter"), make(chan struct{}, workerCount*incrementCount)
	var group sync.WaitGroup
	for _, store := range slices.Repeat([]*client.Client{cluster.Client, single}, workerCount/2) {
		group.Go(func() {
			for range incrementCount {
				if err := increment(ctx, store, "counter"); err != nil {
					t.Error(err)
				}
				started <- struct{}{}
			}
		})
	}
	for range incrementCount {
		<-started
	}
	cluster.KillNode(owner)
	group.Wait()
	expectEqual(t, "counter", string(expectSuccess(single.Get(ctx, "counter"))(t).Value), strconv.Itoa(workerCount*incrementCount))
}

func increment(ctx context.Context, store *client.Client, key string) error {
	for {
		current, err := store.Get(ctx, key)
		if err != nil {
			return err
		}
		count, err := strconv.Atoi(string(current.Value))
		if err != nil {
			return err
		}
		_, err = store.Put(ctx, key, []byte(strconv.Itoa(count+1)), client.IfVersion(current.Version))
		if !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
}

func TestUnknownWriteResolvesToWhatReadsShow(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store := cluster.Client
	expectSuccess(store.Put(ctx, "k", []byte("old")))(t)
	owner := cluster.GetOwner("k")
	replicas := slices.DeleteFunc(cluster.ListNodes(), func(name string) bool { return name == owner })
	for _, name := range replicas {
		cluster.KillNode(name)
	}
	shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, err := store.Put(shortCtx, "k", []byte("new"))
	unknown, isUnknown := errors.AsType[*client.UnknownError](err)
	if !isUnknown {
		t.Fatalf("Put without a quorum: error %v, expected an UnknownError", err)
	}
	for _, name := range replicas {
		cluster.RestartNode(name)
	}
	read := expectSuccess(store.Get(ctx, "k"))(t)
	resolved, err := cluster.NewClient().Resolve(ctx, unknown.Write)
	if string(read.Value) == "old" {
		expectError(t, err, client.ErrNeverApplied)
	} else {
		expectEqual(t, "resolved version", expectSuccess(resolved, err)(t).Version, read.Version)
	}
}

func TestLockHoldersNeverOverlapAndTokensRise(t *testing.T) {
	t.Parallel()
	cluster := epochkvtest.Start(t)
	var holderCount, lastToken atomic.Uint64
	var group sync.WaitGroup
	for range 8 {
		store := cluster.NewClient()
		group.Go(func() {
			for range 10 {
				lease, err := store.Lock(t.Context(), "{job}/lock", client.LeaseOptions{})
				if err != nil {
					t.Error(err)
					return
				}
				if count, previous := holderCount.Add(1), lastToken.Swap(lease.Token()); count != 1 || previous >= lease.Token() {
					t.Errorf("%d holders, and token %d after %d", count, lease.Token(), previous)
				}
				_, err = lease.Put(lease.Context(), "{job}/output", nil)
				holderCount.Store(0)
				if err := errors.Join(err, lease.Release(t.Context())); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
}

func TestCancelledWaiterLeavesQueue(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	holder := expectSuccess(store.TryLock(ctx, "lock", client.LeaseOptions{}))(t)
	expectError(t, getError(store.TryLock(ctx, "lock", client.LeaseOptions{})), client.ErrLeaseHeld)
	shortCtx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := store.Lock(shortCtx, "lock", client.LeaseOptions{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Lock: error %v, expected %v", err, context.DeadlineExceeded)
	}
	expectError(t, holder.Release(ctx), nil)
	expectError(t, context.Cause(holder.Context()), client.ErrLeaseReleased)
	expectSuccess(store.TryLock(ctx, "lock", client.LeaseOptions{}))(t)
}

func TestReleaseOutlivesItsContext(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	lease := expectSuccess(store.Lock(t.Context(), "lock", client.LeaseOptions{TTL: time.Hour}))(t)
	if err := lease.Release(lease.Context()); err != nil {
		expectError(t, err, client.ErrUnknown)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	expectSuccess(store.Lock(ctx, "lock", client.LeaseOptions{}))(t)
}

func TestLeaseTellsLossFromOutage(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store, options := cluster.Client, client.LeaseOptions{TTL: 2 * time.Second}
	revoked := expectSuccess(store.TryLock(ctx, "{a}lock", options))(t)
	expectSuccess(store.RevokeLease(ctx, "{a}lock", client.Immediately()))(t)
	expectError(t, getError(revoked.Put(ctx, "{a}output", nil)), client.ErrLeaseLost)
	<-revoked.Context().Done()
	expectError(t, context.Cause(revoked.Context()), client.ErrLeaseLost)

	isolated := expectSuccess(store.TryLock(ctx, "{a}lock", options))(t)
	for _, name := range cluster.ListNodes() {
		cluster.KillNode(name)
	}
	<-isolated.Context().Done()
	expectError(t, isolated.Err(), client.ErrLeaseUnconfirmed)
}

func TestObserverSeesEachLeader(t *testing.T) {
	t.Parallel()
	election, ctx := epochkvtest.Start(t).Client.NewElection("leader"), t.Context()
	next, stop := iter.Pull2(election.Observe(ctx))
	defer stop()
	expectLeader := func(expected string) {
		t.Helper()
		leader, err, _ := next()
		expectEqual(t, "observed value", string(expectSuccess(leader, err)(t).Value), expected)
	}
	expectLeader("")
	leadership := expectSuccess(election.Campaign(ctx, client.LeaseOptions{Value: []byte("first")}))(t)
	expectLeader("first")
	expectError(t, leadership.Proclaim(ctx, []byte("second")), nil)
	expectLeader("second")
	expectError(t, leadership.Resign(ctx), nil)
	expectLeader("")
	expectError(t, getError(election.GetLeader(ctx)), client.ErrNotFound)
}

func TestTransactionIsAtomic(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	token := expectSuccess(store.AcquireLease(ctx, "{t}lease", "h", 0, nil))(t).Token
	expectError(t, store.BatchRenew(ctx, client.Renewal{Key: "{t}lease", Token: token})[0].Err, nil)
	newTransaction := func() *client.Transaction {
		return client.NewTransaction().IfToken("{t}lease", token).Put("{t}a", []byte("1")).Get("{t}a").Delete("{t}lease")
	}
	failed, err := store.Commit(ctx, newTransaction().IfAbsent("{t}lease"))
	expectError(t, err, client.ErrConditionFailed)
	expectEqual(t, "failed condition", failed.FailedCondition, 1)
	expectError(t, getError(store.Get(ctx, "{t}a")), client.ErrNotFound)
	result := expectSuccess(store.Commit(ctx, newTransaction()))(t)
	expectEqual(t, "value read", string(result.Records[1].Value), "1")
	expectError(t, getError(store.ReleaseLease(ctx, "{t}lease", token)), client.ErrLeaseLost)
}

func putKeys(t *testing.T, store *client.Client, first, end int) (keys []string) {
	t.Helper()
	var operations []client.Operation
	for index := first; index < end; index++ {
		keys = append(keys, fmt.Sprintf("jobs/%05d", index))
		operations = append(operations, client.OpPut(keys[len(keys)-1], nil))
	}
	for _, result := range store.Batch(t.Context(), operations...) {
		expectError(t, result.Err, nil)
	}
	return keys
}

func TestListThenWatchSeesEveryKeyThroughFailover(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store := cluster.Client
	expected := putKeys(t, store, 0, 2500)
	head := expectSuccess(store.List(ctx, "jobs/", client.ListOptions{Limit: 300}))(t)
	tail := expectSuccess(store.List(ctx, "jobs/", client.ListOptions{StartAfter: head.Records[299].Key}))(t)
	expectEqual(t, "HasMore", [2]bool{head.HasMore, tail.HasMore}, [2]bool{true, false})
	var keys []string
	for _, record := range slices.Concat(head.Records, tail.Records) {
		keys = append(keys, record.Key)
	}
	expectEqual(t, "equality of the listed keys", slices.Equal(keys, expected), true)

	expected = putKeys(t, store, 2500, 2600)
	watcher := expectSuccess(store.Watch(ctx, "jobs/", client.WatchOptions{Prefix: true, After: head.Cursor}))(t)
	defer watcher.Close()
	cluster.KillNode(cluster.GetOwner(expected[0]))
	expected = append(expected, putKeys(t, store, 2600, 2700)...)
	for keys = nil; len(keys) < len(expected); {
		for _, event := range expectSuccess(watcher.Next(ctx))(t) {
			keys = append(keys, event.Key)
		}
	}
	slices.Sort(keys)
	expectEqual(t, "equality of the watched keys", slices.Equal(keys, expected), true)
}

func TestCommitRejectsAnOptionThatItCannotEnforce(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	for _, option := range []client.Option{client.WithToken(1), client.IfAbsent(), client.IfVersion(1)} {
		expectError(t, getError(store.Commit(t.Context(), client.NewTransaction().Put("key", nil), option)), client.ErrInvalid)
	}
}
