package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func mustSucceed[T any](t *testing.T) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func TestSessionKeepsItsKeysThroughAFailoverAndEndsThemAll(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	host, other := cluster.NewClient(), cluster.Client
	session := mustSucceed[*client.Session](t)(host.OpenSession(ctx, "hosts/a", client.LeaseOptions{TTL: 4 * time.Second}))
	var leases []*client.Lease
	for index := range 8 {
		options := client.LeaseOptions{Session: session, TTL: time.Second}
		leases = append(leases, mustSucceed[*client.Lease](t)(host.TryLock(ctx, fmt.Sprint("jobs/", index), options)))
	}
	mustSucceed[client.Result](t)(host.Put(ctx, "jobs/member", nil, client.InSession(session)))
	cluster.KillNode(cluster.GetOwner("hosts/a"))
	time.Sleep(2 * time.Second) // It exceeds the leases' own TTL.
	attachedCount := 0
	for record, err := range other.ListAttached(ctx, "hosts/a", "", client.ListOptions{}) {
		if attachedCount++; err != nil || record.Session != "hosts/a" {
			t.Fatalf("record %+v, error %v, expected one of the session", record, err)
		}
	}
	if err := leases[0].Err(); err != nil || attachedCount != 9 {
		t.Fatalf("%d attached records, and a lease has error %v, expected 9 and none", attachedCount, err)
	}

	watcher := mustSucceed[*client.Watcher](t)(other.Watch(ctx, "jobs/", client.WatchOptions{Prefix: true}))
	defer watcher.Close()
	host.Close() // The session expires.
	successor := mustSucceed[*client.Lease](t)(other.Lock(ctx, "jobs/0", client.LeaseOptions{}))
	if leases[0].Err() == nil || successor.Token() <= leases[0].Token() {
		t.Errorf("token %d follows token %d, whose handle has error %v", successor.Token(), leases[0].Token(), leases[0].Err())
	}
	for expiryCount := 0; expiryCount < attachedCount; {
		for _, event := range mustSucceed[[]client.Event](t)(watcher.Next(ctx)) {
			if event.Type == client.EventExpire {
				expiryCount++
			}
		}
	}
}

func TestClosedSessionEndsItsHandlesAndFreesItsKeysBeforeItsTTL(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	session := mustSucceed[*client.Session](t)(store.OpenSession(ctx, "hosts/a", client.LeaseOptions{TTL: time.Hour}))
	lease := mustSucceed[*client.Lease](t)(store.Lock(ctx, "job", client.LeaseOptions{Session: session}))
	time.Sleep(500 * time.Millisecond) // The lease's owner has had its answer.
	if err := session.Close(ctx); err != nil || !errors.Is(lease.Err(), client.ErrLeaseReleased) {
		t.Fatalf("Close: %v, and the lease has error %v, expected that it is released", err, lease.Err())
	}
	if _, err := store.TryLock(ctx, "late", client.LeaseOptions{Session: session}); !errors.Is(err, client.ErrLeaseReleased) {
		t.Errorf("TryLock in a closed session: %v, expected %v", err, client.ErrLeaseReleased)
	}
	mustSucceed[*client.Lease](t)(store.Lock(ctx, "job", client.LeaseOptions{}))
}

func TestHoldersOfOneClientStayWithinThePermits(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	var holderCount atomic.Int32
	var isFull atomic.Bool
	var workers sync.WaitGroup
	for range 12 {
		workers.Go(func() {
			lease, err := store.Lock(ctx, "pool", client.LeaseOptions{Permits: 3})
			if err != nil {
				t.Error(err)
				return
			}
			count := holderCount.Add(1)
			isFull.CompareAndSwap(false, count == 3)
			time.Sleep(200 * time.Millisecond)
			_, err = store.Get(ctx, "pool") // An answer about the key must not end a handle.
			holderCount.Add(-1)
			if err := errors.Join(err, lease.Err(), lease.Release(ctx)); err != nil || count > 3 {
				t.Errorf("%d holders, error %v, expected at most 3 and none", count, err)
			}
		})
	}
	if workers.Wait(); !isFull.Load() {
		t.Error("the semaphore never had 3 holders")
	}
}

func TestClaimWaitsForTheTransfer(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	transaction := client.NewTransaction().Acquire("job", client.LeaseOptions{Value: []byte("state")})
	token := mustSucceed[client.TransactionResult](t)(cluster.Client.Commit(ctx, transaction)).Records[0].Token
	first := mustSucceed[*client.Lease](t)(cluster.Client.ResumeLease(ctx, "job", token, nil))
	timer := time.AfterFunc(100*time.Millisecond, func() { _ = first.Transfer(ctx, "next") })
	defer timer.Stop()
	second := mustSucceed[*client.Lease](t)(cluster.NewClient().Claim(ctx, "job", client.LeaseOptions{Holder: "next"}))
	record := mustSucceed[client.Result](t)(cluster.Client.Get(ctx, "job"))
	if first.Err() == nil || second.Token() <= token || record.Token != second.Token() || string(record.Value) != "state" || record.IsOffered {
		t.Errorf("record %+v after token %d, whose handle has error %v", record, token, first.Err())
	}
	if _, err := cluster.Client.ResumeLease(ctx, "job", token, nil); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("ResumeLease with the old token: %v, expected %v", err, client.ErrLeaseLost)
	}
}

// accept-loss revokes only sessions, so the holder of such a lease would rely on it after its loss.
func TestKeyCannotBeAttachedToAnOrdinaryLease(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	lease := mustSucceed[*client.Lease](t)(store.TryLock(ctx, "hosts/a", client.LeaseOptions{}))
	session := mustSucceed[*client.Session](t)(store.OpenSession(ctx, "hosts/b", client.LeaseOptions{}))
	read := func(key string) *api.Response {
		return mustSucceed[*api.Response](t)(store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key)}))
	}
	attach := func(key string, token uint64, proof uint32) [2]error {
		operation := &api.TransactionOperation{
			Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("jobs/2"), SessionKey: []byte(key), SessionToken: token, SessionProof: proof,
		}
		_, acquireErr := store.Do(ctx, &api.Request{
			Operation: operation.Operation, Key: []byte("jobs/1"), SessionKey: operation.SessionKey, SessionToken: token, SessionProof: proof,
		})
		_, commitErr := store.Do(ctx, &api.Request{
			Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{Operations: []*api.TransactionOperation{operation}},
		})
		return [2]error{acquireErr, commitErr}
	}
	sessionProof := read(session.Key()).SessionProof
	for _, proof := range []uint32{read(lease.Key()).SessionProof, sessionProof} {
		for _, err := range attach(lease.Key(), lease.Token(), proof) {
			if !errors.Is(err, client.ErrInvalid) {
				t.Errorf("attachment to an ordinary lease with proof %d: error %v, expected %v", proof, err, client.ErrInvalid)
			}
		}
	}
	if errs := attach(session.Key(), session.Token(), sessionProof); errs != [2]error{} {
		t.Errorf("attachment to a session: errors %v, expected none", errs)
	}
}

func TestNoCallReturnsAValidityForAnAttachedLease(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	session := expectSuccess(store.OpenSession(ctx, "host", client.LeaseOptions{}))(t)
	attached, inSession := client.LeaseOptions{Session: session}, client.InSession(session)
	lease := expectSuccess(store.Lock(ctx, "job", attached))(t)
	renewal, _ := renewWithWriteID(t, store, "job", lease.Token())
	expectSuccess(store.Execute(ctx, client.OpTransfer("offer", expectSuccess(store.AcquireLease(ctx, "offer", "a", 0, nil))(t).Token, "b")))(t)
	for name, record := range map[string]client.Record{
		"AcquireLease": expectSuccess(store.AcquireLease(ctx, "other", "a", 0, nil, inSession))(t).Record,
		"permit":       expectSuccess(store.AcquireLease(ctx, "pool", "a", 0, nil, inSession, client.WithPermits(2)))(t).Record,
		"OpClaim":      expectSuccess(store.Execute(ctx, client.OpClaim("offer", "b", inSession)))(t).Record,
		"RenewLease":   expectSuccess(store.RenewLease(ctx, "job", lease.Token(), nil))(t).Record,
		"BatchRenew":   store.BatchRenew(ctx, client.Renewal{Key: "job", Token: lease.Token()})[0].Record,
		"SetValue":     expectSuccess(lease.SetValue(ctx, nil))(t).Record,
		"Resolve":      expectSuccess(store.Resolve(ctx, renewal))(t).Record,
		"Commit":       expectSuccess(store.Commit(ctx, client.NewTransaction().Acquire("step", attached)))(t).Records[0],
	} {
		if record.TTL != 0 || record.Session != "host" || record.Token == 0 {
			t.Errorf("%s returns %+v, expected a token and the session, but no TTL", name, record)
		}
	}
	info := expectSuccess(store.GetLease(ctx, "job"))(t)
	expectEqual(t, "remaining time and TTL", [2]time.Duration{info.Remaining, info.TTL}, [2]time.Duration{0, api.DefaultTTL})
}

func TestReleaseEndsEveryHandleOfItsLease(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	for _, permitCount := range []int{0, 2} {
		handles := []*client.Lease{expectSuccess(store.Lock(ctx, "job", client.LeaseOptions{Permits: permitCount}))(t)}
		for range 2 {
			handles = append(handles, expectSuccess(store.ResumeLease(ctx, "job", handles[0].Token(), nil))(t))
		}
		expectSuccess(store.ReleaseLease(ctx, "job", handles[0].Token()))(t)
		for _, handle := range handles {
			expectError(t, handle.Err(), client.ErrLeaseReleased) // The answer would end it as lost.
		}
	}
}

func TestReleaseWithAnExpiredContextEndsItsHandle(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for key, release := range map[string]func(*client.Lease) error{
		"transaction": func(lease *client.Lease) error {
			return getError(store.Commit(ctx, client.NewTransaction().Release(lease.Key(), lease.Token())))
		},
		"release": func(lease *client.Lease) error { return getError(store.ReleaseLease(ctx, lease.Key(), lease.Token())) },
	} {
		lease := expectSuccess(store.Lock(t.Context(), key, client.LeaseOptions{TTL: time.Hour}))(t)
		expectError(t, release(lease), client.ErrUnavailable)
		expectError(t, lease.Err(), client.ErrLeaseReleased)
	}
}

func TestRepetitionInAnEndedSessionLosesOnlyAnAttachedLease(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	session := expectSuccess(store.OpenSession(ctx, "host", client.LeaseOptions{TTL: time.Hour}))(t)
	commit := func(key string, options client.LeaseOptions) error {
		transaction := client.NewTransaction().Acquire(key, options).PutInSession(key+"worker", nil, session)
		return getError(store.Commit(ctx, transaction, client.WithIdempotencyKey("once")))
	}
	own, attached := client.LeaseOptions{TTL: time.Hour}, client.LeaseOptions{Session: session}
	expectError(t, commit("{own}", own), nil)
	expectError(t, commit("{attached}", attached), nil)
	expectError(t, session.Close(ctx), nil)
	expectError(t, commit("{own}", own), nil)
	expectError(t, commit("{attached}", attached), client.ErrLeaseLost)
	expectError(t, commit("{own}", attached), client.ErrInvalid)
}
