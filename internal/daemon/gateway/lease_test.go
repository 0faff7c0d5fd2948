package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
)

const hourMs = 3_600_000

func TestRepeatedAcquisitionAndRenewalFailOnceTheLeaseHasEnded(t *testing.T) {
	_, e := startCluster(t)
	ctx := t.Context()
	acquisition := &api.AcquireLeaseRequest{Key: "job", Holder: "a", IdempotencyKey: new("acquire")}
	lease, err := e.store.AcquireLease(ctx, acquisition)
	check(t, err)
	renewal := fmt.Sprintf(`{"key": "job", "token": "%d", "idempotency_key": "renew"}`, lease.Token)
	for range 2 {
		e.expect(200, `"valid_ms"`, "POST", "/v1/lease/renew", renewal)
	}
	e.expect(200, "", "POST", "/v1/lease/revoke", `{"key": "job", "immediate": true}`)
	e.expect(200, "", "POST", "/v1/lease/acquire", `{"key": "job", "holder": "b"}`)

	e.expect(412, "LEASE_LOST", "POST", "/v1/lease/renew", renewal)
	_, err = e.store.AcquireLease(ctx, acquisition)
	failure := expectFailure(t, err, codes.FailedPrecondition, api.Failure_LEASE_LOST)
	if failure.Current.GetVersion() != lease.Version || failure.Current.GetToken() != 0 {
		t.Errorf("failure %v, expected version %d and no token", failure, lease.Version)
	}
}

func TestFalseTokenConditionReportsALostLease(t *testing.T) {
	_, e := startCluster(t)
	header := e.expect(412, "CONDITION_FAILED", "POST", "/v1/txn", `{"conditions": [{"key": "lease", "token": "1"}]}`).header
	if header.Get("Epochkv-Lease-Lost") != "true" {
		t.Errorf("header %v, expected Epochkv-Lease-Lost", header)
	}
	for _, condition := range []*api.CommitRequest_Condition{{Key: "lease", Token: new(uint64(1))}, {Key: "lease", Version: new(uint64(1))}} {
		var trailer metadata.MD
		request := &api.CommitRequest{Conditions: []*api.CommitRequest_Condition{{Key: "lease", Absent: true}, condition}}
		_, err := e.store.Commit(t.Context(), request, grpc.Trailer(&trailer))
		failure := expectFailure(t, err, codes.FailedPrecondition, api.Failure_CONDITION_FAILED)
		expected := condition.Token != nil
		if slices.Contains(trailer.Get("epochkv-lease-lost"), "true") != expected {
			t.Errorf("condition {%v}: failure {%v} and trailer %v, expected epochkv-lease-lost %v", condition, failure, trailer, expected)
		}
	}
}

func TestLockPassesOnIfItsWaiterNeverRenews(t *testing.T) {
	t.Parallel()
	cluster, e := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	first, err := e.store.Lock(ctx, &api.LockRequest{Key: "lock", Holder: "first", TtlMs: hourMs})
	check(t, err)
	// This waiter exits at once. The next is queued behind its grant.
	_, err = cluster.Client.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte("lock"), TtlMs: hourMs})
	check(t, err)
	_, err = e.store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: "lock", Token: first.Token})
	check(t, err)
	for _, holder := range []string{"never renews", "last"} {
		_, err = e.store.Lock(ctx, &api.LockRequest{Key: "lock", Holder: holder, TtlMs: hourMs})
		check(t, err)
	}
}
