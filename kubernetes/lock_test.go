package kubernetes_test

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/clock/clocktest"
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
	if err := first.CreateWithoutDelay(ctx, record); err != nil {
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
	source := &manualSource{}
	first.SetClockSource(source)
	second.SetClockSource(source)
	var lastToken uint64
	acquire := func(lock *kubernetes.Lock) {
		t.Helper()
		if _, _, err := lock.Get(ctx); apierrors.IsNotFound(err) {
			if err := lock.Create(ctx, resourcelock.LeaderElectionRecord{HolderIdentity: lock.Identity()}); !apierrors.IsConflict(err) {
				t.Fatalf("Create of an absent key: error %v, expected Conflict", err)
			}
		}
		source.elapsed += 2 * time.Second
		if err := lock.Update(ctx, resourcelock.LeaderElectionRecord{HolderIdentity: lock.Identity()}); err != nil || lock.GetToken() <= lastToken {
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

// stalledLock blocks each renewal until its context ends, as a stalled connection does.
type stalledLock struct{ *kubernetes.Lock }

func (l stalledLock) Create(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	return l.CreateWithoutDelay(ctx, record)
}

func (l stalledLock) Update(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	if record.HolderIdentity != "" {
		<-ctx.Done()
	}
	return l.Lock.Update(ctx, record)
}

func TestDeposedLeaderDoesNotReleaseItsSuccessor(t *testing.T) {
	store := epochkvtest.Start(t).Client
	const successor = `{"holderIdentity":"b","leaseDurationSeconds":3600}`
	ctx, cancel := context.WithCancel(t.Context())
	leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
		Lock:          stalledLock{kubernetes.NewLock(store, key, "a")},
		LeaseDuration: time.Hour, RenewDeadline: testTimeout, RetryPeriod: retryPeriod, ReleaseOnCancel: true,
		Callbacks: leaderelection.LeaderCallbacks{
			OnStartedLeading: func(context.Context) {
				defer cancel()
				if _, err := store.Put(ctx, key, []byte(successor)); err != nil {
					t.Error(err)
				}
			},
			OnStoppedLeading: func() {},
		},
	})
	if result, err := store.Get(t.Context(), key); err != nil || string(result.Value) != successor {
		t.Errorf("record %s and error %v, expected %s", result.Value, err, successor)
	}
}

func TestUpdateDoesNotOverwriteValidRecordOfAnotherHolder(t *testing.T) {
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	leader, candidate := kubernetes.NewLock(store, key, "a"), kubernetes.NewLock(store, key, "b")
	if err := leader.CreateWithoutDelay(ctx, resourcelock.LeaderElectionRecord{HolderIdentity: "a", LeaseDurationSeconds: 3600}); err != nil {
		t.Fatal(err)
	}
	if _, _, err := candidate.Get(ctx); err != nil {
		t.Fatal(err)
	}
	if err := candidate.Update(ctx, resourcelock.LeaderElectionRecord{HolderIdentity: "b"}); !apierrors.IsConflict(err) {
		t.Errorf("Update within the lease duration: error %v, expected Conflict", err)
	}
}

// The elector truncates a LeaseDuration below one second to 0.
func TestLeaderWithASubsecondLeaseDurationIsNotReplacedAtOnce(t *testing.T) {
	store, source := epochkvtest.Start(t).Client, &manualSource{}
	leader, rival := kubernetes.NewLock(store, key, "a"), kubernetes.NewLock(store, key, "b")
	leader.SetClockSource(source)
	rival.SetClockSource(source)
	record := resourcelock.LeaderElectionRecord{HolderIdentity: "a"}
	for _, write := range []func(context.Context, resourcelock.LeaderElectionRecord) error{leader.Create, leader.Update} {
		if err := write(t.Context(), record); !apierrors.IsConflict(err) {
			t.Errorf("acquisition of an absent key: error %v, expected Conflict", err)
		}
	}
	source.elapsed += 2 * time.Second
	if err := leader.Update(t.Context(), record); err != nil {
		t.Fatal(err)
	}
	if err := tryAcquire(t, rival, resourcelock.LeaderElectionRecord{HolderIdentity: "b"}); !apierrors.IsConflict(err) {
		t.Errorf("acquisition beside a leader: error %v, expected Conflict", err)
	}
	// An adapter before 0.3.0 waits only for the stored duration.
	stored, _, err := rival.Get(t.Context())
	check(t, err)
	if stored.LeaseDurationSeconds != 1 {
		t.Errorf("stored LeaseDurationSeconds %d, expected 1", stored.LeaseDurationSeconds)
	}
}

// A record has only the whole seconds of a LeaseDuration. An adapter before 0.3.0 can store 0.
func TestCandidateWaitsForTheTruncatedFractionOfALeaseDuration(t *testing.T) {
	store := epochkvtest.Start(t).Client
	for name, test := range map[string]struct {
		seconds   int
		isDeleted bool
	}{"zero": {0, false}, "one": {1, false}, "deleted": {1, true}, "deleted-longer": {5, true}} {
		leader, rival, source := kubernetes.NewLock(store, name, "a"), kubernetes.NewLock(store, name, "b"), &manualSource{}
		rival.SetClockSource(source)
		record := resourcelock.LeaderElectionRecord{HolderIdentity: "a", LeaseDurationSeconds: test.seconds}
		value, err := json.Marshal(record)
		check(t, err)
		_, err = store.Put(t.Context(), name, value)
		check(t, err)
		if test.isDeleted {
			check(t, tryAcquire(t, leader, record))
			_, err = store.Delete(t.Context(), name)
			check(t, err)
		}
		record = resourcelock.LeaderElectionRecord{HolderIdentity: "b", LeaseDurationSeconds: 1}
		expiry := time.Duration(test.seconds+1) * time.Second
		for _, source.elapsed = range []time.Duration{0, expiry - time.Millisecond} {
			if err := tryAcquire(t, rival, record); !apierrors.IsConflict(err) {
				t.Errorf("acquisition of %q after %v: error %v, expected Conflict", name, source.elapsed, err)
			}
		}
		source.elapsed = expiry
		check(t, tryAcquire(t, rival, record))
	}
}

// manualSource has a raw clock that only the test advances.
type manualSource struct {
	clocktest.Source
	elapsed time.Duration
}

func (s *manualSource) ReadRaw() time.Duration { return s.elapsed }
