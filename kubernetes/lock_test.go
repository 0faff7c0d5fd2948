package kubernetes_test

import (
	"context"
	"testing"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/kubernetes"
)

const (
	key           = "elections/scheduler"
	leaseDuration = 4 * time.Second
	retryPeriod   = 100 * time.Millisecond
	testTimeout   = time.Minute
)

// term is a call of OnStartedLeading.
type term struct {
	ctx   context.Context
	token uint64
	store *client.Client
	// resign cancels the elector.
	resign context.CancelFunc
}

func startElector(t *testing.T, store *client.Client, identity string, terms chan<- term) {
	ctx, cancel := context.WithCancel(t.Context())
	lock := kubernetes.NewLock(store, key, identity)
	config := leaderelection.LeaderElectionConfig{
		Lock: lock, LeaseDuration: leaseDuration, RenewDeadline: 3 * time.Second, RetryPeriod: retryPeriod, ReleaseOnCancel: true,
		Callbacks: leaderelection.LeaderCallbacks{
			OnStartedLeading: func(ctx context.Context) { terms <- term{ctx, lock.GetToken(), store, cancel} },
			OnStoppedLeading: func() {},
		},
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		leaderelection.RunOrDie(ctx, config)
	}()
	t.Cleanup(func() { <-stopped })
}

func waitForSuccessor(t *testing.T, terms <-chan term, previous term) term {
	t.Helper()
	select {
	case next := <-terms:
		if previous.ctx != nil && previous.ctx.Err() == nil || next.token <= previous.token {
			t.Fatalf("a leader has token %d, expected one above %d and after the previous leader's end", next.token, previous.token)
		}
		return next
	case <-time.After(testTimeout):
		t.Fatalf("no leader after %v", testTimeout)
		return term{}
	}
}

func TestElectorKeepsOneLeaderThroughFailover(t *testing.T) {
	cluster, terms := epochkvtest.Start(t), make(chan term, 3)
	for _, identity := range []string{"a", "b", "c"} {
		startElector(t, cluster.NewClient(), identity, terms)
	}
	first := waitForSuccessor(t, terms, term{})

	cluster.KillNode(cluster.GetOwner(key))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	watcher, err := cluster.Client.Watch(ctx, key, client.WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer watcher.Close()
	// These renewals take longer than leaseDuration, after which a rival would take over from a silent leader.
	for renewalCount := 0; renewalCount <= int(leaseDuration/retryPeriod); {
		events, err := watcher.Next(ctx)
		if err != nil {
			t.Fatal(err)
		}
		renewalCount += len(events)
	}
	if first.ctx.Err() != nil || len(terms) > 0 {
		t.Fatalf("after the failover the leader's context has error %v, and %d others lead; expected none", first.ctx.Err(), len(terms))
	}

	first.resign()
	second := waitForSuccessor(t, terms, first)
	second.store.Close() // It can neither renew nor release.
	waitForSuccessor(t, terms, second)
}

func TestErrorsAreThoseOfTheAPIServer(t *testing.T) {
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	first, second := kubernetes.NewLock(store, key, "a"), kubernetes.NewLock(store, key, "b")
	record := resourcelock.LeaderElectionRecord{HolderIdentity: "a"}
	if _, _, err := first.Get(ctx); !apierrors.IsNotFound(err) {
		t.Errorf("Get of an absent key: error %v, expected NotFound", err)
	}
	if err := first.Create(ctx, record); err != nil {
		t.Fatal(err)
	}
	if err := second.Create(ctx, record); !apierrors.IsAlreadyExists(err) {
		t.Errorf("second Create: error %v, expected AlreadyExists", err)
	}
	if _, _, err := second.Get(ctx); err != nil {
		t.Fatal(err)
	}
	token := first.GetToken()
	if err := first.Update(ctx, record); err != nil || first.GetToken() != token {
		t.Errorf("renewal: error %v and token %d, expected token %d", err, first.GetToken(), token)
	}
	if err := second.Update(ctx, record); !apierrors.IsConflict(err) {
		t.Errorf("Update after a stale Get: error %v, expected Conflict", err)
	}
}

// LeaderTransitions stays 0 here. With an elector it repeats after a deletion of the key.
func TestEachTermHasAHigherTokenAlthoughTransitionsRepeat(t *testing.T) {
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	first, second := kubernetes.NewLock(store, key, "a"), kubernetes.NewLock(store, key, "b")
	var lastToken uint64
	acquire := func(lock *kubernetes.Lock) {
		t.Helper()
		write := lock.Update
		if _, _, err := lock.Get(ctx); apierrors.IsNotFound(err) {
			write = lock.Create
		}
		if err := write(ctx, resourcelock.LeaderElectionRecord{HolderIdentity: lock.Identity()}); err != nil || lock.GetToken() <= lastToken {
			t.Fatalf("acquisition by %s: error %v and token %d, expected one above %d", lock.Identity(), err, lock.GetToken(), lastToken)
		}
		lastToken = lock.GetToken()
	}
	acquire(first)
	acquire(second)
	acquire(first)
	if _, err := store.Delete(ctx, key); err != nil {
		t.Fatal(err)
	}
	acquire(first)
	if err := first.Update(ctx, resourcelock.LeaderElectionRecord{}); err != nil {
		t.Fatal(err)
	}
	acquire(first)
}
