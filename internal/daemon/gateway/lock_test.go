package gateway_test

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

func TestRepeatedLockReturnsTheSameLease(t *testing.T) {
	_, e := startCluster(t)
	const body = `{"key": "lock", "holder": "a", "ttl_ms": 600000}`
	first := e.expect(200, "token", "POST", "/v1/lock", body, "Idempotency-Key", "k")
	e.expect(200, first.body, "POST", "/v1/lock", body, "Idempotency-Key", "k")
	e.expect(400, "different request", "POST", "/v1/lock", `{"key": "lock", "holder": "b"}`, "Idempotency-Key", "k")
	e.expect(200, "version", "POST", "/v1/lease/revoke", `{"key": "lock"}`)
	e.expect(412, "LEASE_LOST", "POST", "/v1/lock", body, "Idempotency-Key", "k")
}

func TestRepeatedLockKeepsItsPositionInTheQueue(t *testing.T) {
	cluster, e := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	held, err := cluster.Client.Lock(ctx, "lock", client.LeaseOptions{})
	check(t, err)
	const body = `{"key": "lock", "holder": "a", "ttl_ms": 600000}`
	e.expect(504, "OUTCOME_UNKNOWN", "POST", "/v1/lock?timeout=2s", body, "Idempotency-Key", "k")
	_, err = cluster.Client.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte("lock")})
	check(t, err)
	check(t, held.Release(ctx))
	grant, err := cluster.Client.Get(ctx, "lock")
	check(t, err)

	other := newEndpoint(t, cluster.GetHTTPAddress("n2"))
	request := &api.LockRequest{Key: "lock", Holder: "a", TtlMs: 600000, IdempotencyKey: new("k")}
	entry, err := other.store.Lock(ctx, request)
	if err != nil || entry.Token != grant.Token {
		t.Fatalf("the repetition returned %v, %v, expected the first grant's token %d", entry, err, grant.Token)
	}
	_, err = other.store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: "lock", Token: entry.Token})
	check(t, err)
	_, err = other.store.Lock(ctx, request)
	expectFailure(t, err, codes.FailedPrecondition, api.Failure_LEASE_LOST)
}

func TestNamedWaiterThatEndsDuringAnOutageLeavesTheQueue(t *testing.T) {
	cluster, e := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := cluster.Client.Lock(ctx, "lock", client.LeaseOptions{TTL: 10 * time.Minute})
	check(t, err)
	waitContext, endWait := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "epochkv-waiter", "a"))
	defer endWait()
	go func() { _, _ = e.store.Lock(waitContext, &api.LockRequest{Key: "lock", Holder: "a", TtlMs: 600000}) }() // It is cancelled.
	var outcome *api.Response
	for ; outcome.GetTicket() == 0; time.Sleep(10 * time.Millisecond) {
		check(t, ctx.Err())
		outcome, _ = cluster.Client.Do(ctx, &api.Request{ // It fails until the waiter is in the queue.
			Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte("lock"), Holder: []byte("a"), TtlMs: 600000,
			IdempotencyKey: []byte("epochkv-waiter/a"), SeenVersion: math.MaxInt64,
		})
	}
	cluster.KillNode("n2")
	cluster.KillNode("n3")
	endWait()
	time.Sleep(1500 * time.Millisecond)
	cluster.RestartNode("n2")
	cluster.RestartNode("n3")
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		_, err = cluster.Client.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LOCK_WAIT, Key: []byte("lock"), Ticket: outcome.Ticket})
	}
	if !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("the poll of the departed waiter's ticket: error %v, expected ErrLeaseLost", err)
	}
}

func TestNamedWaiterWithoutADeadlineOutlastsTheRequestTimeout(t *testing.T) {
	cluster, _ := startCluster(t)
	store, err := client.New(client.Config{Endpoints: cluster.ListEndpoints(), RequestTimeout: time.Nanosecond})
	check(t, err)
	e := startGateway(t, store, gateway.Config{})
	ctx := metadata.AppendToOutgoingContext(t.Context(), "epochkv-waiter", "a")
	_, err = e.store.Lock(ctx, &api.LockRequest{Key: "lock", Holder: "a", TtlMs: 600000})
	check(t, err)
}

// If two calls shared a grant, the failure of one would release it while the caller of the other holds it.
func TestRepetitionOfANamedWaiterNeitherSharesNorEndsItsGrant(t *testing.T) {
	cluster, e := startCluster(t)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "epochkv-waiter", "a")
	_, err := e.store.Lock(ctx, &api.LockRequest{Key: "claimed", Holder: "a", TtlMs: 600000})
	check(t, err)
	// This leaves the state of a call whose claim of its name has expired.
	_, err = cluster.Client.Do(t.Context(), &api.Request{
		Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte("unclaimed"), Holder: []byte("a"), TtlMs: 600000,
		IdempotencyKey: []byte("epochkv-waiter/a"),
	})
	check(t, err)
	for _, key := range []string{"claimed", "unclaimed"} {
		_, err = newEndpoint(t, cluster.GetHTTPAddress("n2")).store.Lock(ctx, &api.LockRequest{Key: key, Holder: "a", TtlMs: 600000})
		expectFailure(t, err, codes.DeadlineExceeded, api.Failure_OUTCOME_UNKNOWN)
		_, err = cluster.Client.Get(t.Context(), key)
		check(t, err)
	}
}

func TestNamedWaiterIsAnsweredBeforeItsDeadlineDuringAnOutage(t *testing.T) {
	const callCount = 8 // A busy machine can delay some of the answers.
	cluster, e := startCluster(t)
	_, err := cluster.Client.Lock(t.Context(), "lock", client.LeaseOptions{TTL: 10 * time.Minute})
	check(t, err)
	detailCounts := make(chan int)
	for index := range callCount {
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1200+200*index)*time.Millisecond)
			defer cancel()
			ctx = metadata.AppendToOutgoingContext(ctx, "epochkv-waiter", strconv.Itoa(index))
			_, err := e.store.Lock(ctx, &api.LockRequest{Key: "lock", Holder: "a"})
			detailCounts <- len(status.Convert(err).Details())
		}()
	}
	time.Sleep(500 * time.Millisecond)
	cluster.KillNode("n2")
	cluster.KillNode("n3")
	answerCount := 0
	for range callCount {
		answerCount += <-detailCounts
	}
	if answerCount == 0 {
		t.Errorf("all %d calls have reached their deadline, expected the node's failure", callCount)
	}
}

func TestTimeoutOfANamedWaiterDoesNotReportItAsQueued(t *testing.T) {
	cluster, e := startCluster(t)
	_, err := cluster.Client.Lock(t.Context(), "lock", client.LeaseOptions{TTL: 10 * time.Minute})
	check(t, err)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "epochkv-waiter", "a"), time.Second)
	defer cancel()
	_, err = e.store.Lock(ctx, &api.LockRequest{Key: "lock", Holder: "a"})
	if err == nil || strings.Contains(err.Error(), "stays in the queue") {
		t.Errorf("error %v, expected a timeout that reports no remaining waiter", err)
	}
}

func TestLockWhoseSessionEndsDuringItsWaitIsNotGranted(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	heldToken := e.acquireLease(&api.AcquireLeaseRequest{Key: "job"})
	sessionToken := e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	lockErr := make(chan error, 1)
	go func() {
		_, err := e.store.Lock(ctx, &api.LockRequest{Key: "job", Holder: "a", Session: new("host"), SessionToken: &sessionToken, IdempotencyKey: new("k")})
		lockErr <- err
	}()
	for err := client.ErrUnknown; !errors.Is(err, client.ErrInvalid); time.Sleep(10 * time.Millisecond) {
		check(t, ctx.Err())
		_, err = cluster.Client.Do(ctx, &api.Request{ // It is invalid once the waiter has used the idempotency key.
			Operation: api.Operation_OPERATION_PUT, Key: []byte("job"), IdempotencyKey: []byte("k"), SeenVersion: math.MaxInt64,
		})
	}
	_, err := cluster.Client.ReleaseLease(ctx, "host", sessionToken)
	check(t, err)
	_, err = cluster.Client.ReleaseLease(ctx, "job", heldToken)
	check(t, err)
	expectFailure(t, <-lockErr, codes.FailedPrecondition, api.Failure_LEASE_LOST)
}
