package gateway_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/validation"
)

func TestAttachedLeaseEndsWithItsSession(t *testing.T) {
	_, e := startCluster(t)
	ctx := t.Context()
	session, err := e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: "host", IsSession: true, TtlMs: hourMs})
	check(t, err)
	lease, err := e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: "job", Session: new("host"), SessionToken: &session.Token})
	check(t, err)
	if lease.ValidMs != 0 || lease.Session != "host" || session.ValidMs == 0 {
		t.Errorf("lease %v in session %v, expected that only the session has valid_ms", lease, session)
	}
	attach := func(key string, token uint64) string {
		return fmt.Sprintf(`{"key": "other", "session": %q, "session_token": "%d"}`, key, token)
	}
	e.expect(400, "is no session", "POST", "/v1/lease/acquire", attach("job", lease.Token))
	e.expect(400, "is no session", "POST", "/v1/lease/acquire", attach("host", 1<<40))
	permit, err := e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: "pool", Permits: 2, TtlMs: hourMs})
	check(t, err)
	e.expect(400, "is no session", "POST", "/v1/lease/acquire", attach("pool", permit.Token))
	e.expect(400, "is no session", "POST", "/v1/txn", `{"idempotency_key": "t", "operations": [{"acquire": `+attach("pool", permit.Token)+`}]}`)
	e.expect(200, `"key":"job"`, "GET", "/v1/session/keys?session=host", "")
	e.expect(200, `"is_session":true`, "GET", "/v1/lease/list?sessions_only=true", "")
	_, err = e.store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: "host", Token: session.Token})
	check(t, err)
	e.expect(412, "LEASE_LOST", "POST", "/v1/lease/acquire", attach("host", session.Token))
	keyed := `{"key": "other", "holder": "h", "idempotency_key": "k", "session": "mistyped", "session_token": "1"}`
	e.expect(412, "LEASE_LOST", "POST", "/v1/lease/acquire", keyed)
	e.expect(412, "LEASE_LOST", "POST", "/v1/lock", keyed)
	e.expect(200, `"token"`, "POST", "/v1/lock?timeout=10s", `{"key": "job", "holder": "next"}`)
}

func TestReadersShareAKeyAndExcludeAWriter(t *testing.T) {
	_, e := startCluster(t)
	for range 2 {
		e.expect(200, `"shared":true`, "POST", "/v1/lock", `{"key": "table", "holder": "reader", "shared": true}`)
	}
	e.expect(409, `"holder_count":2`, "POST", "/v1/lease/acquire", `{"key": "table"}`)
	e.expect(400, "at most one", "POST", "/v1/lease/acquire", `{"key": "table", "shared": true, "permits": 2}`)
}

func TestTransactionAcquiresAndTransfersALease(t *testing.T) {
	_, e := startCluster(t)
	e.expect(200, `"valid_ms"`, "POST", "/v1/txn", `{"operations": [{"acquire": {"key": "job", "holder": "a"}}]}`)
	first, err := e.store.Get(t.Context(), &api.GetRequest{Key: "job"})
	check(t, err)
	e.expect(200, "", "POST", "/v1/txn", fmt.Sprintf(`{"operations": [{"release": {"key": "job", "token": "%d", "successor": "b"}}]}`, first.Token))
	second, err := e.store.ClaimLease(t.Context(), &api.ClaimLeaseRequest{Key: "job", Holder: "b"})
	check(t, err)
	_, err = e.store.TransferLease(t.Context(), &api.TransferLeaseRequest{Key: "job", Token: second.Token, Successor: "c"})
	check(t, err)
	if second.Token <= first.Token || second.ValidMs == 0 {
		t.Errorf("claim %v after %v, expected a higher token and valid_ms", second, first)
	}
	e.expect(200, `"is_offered":true`, "GET", "/v1/get?key=job", "")
}

func TestAttemptThatHasPassedTheSessionCheckNeverFollowsLeaseLost(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	token := e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	e.expect(200, "", "POST", "/v1/lease/release", fmt.Sprintf(`{"key": "host", "token": "%d"}`, token))
	e.expect(412, "LEASE_LOST", "POST", "/v1/lease/acquire",
		fmt.Sprintf(`{"key": "job", "idempotency_key": "once", "session": "host", "session_token": "%d"}`, token))
	_, err := cluster.Client.TryDo(t.Context(), &api.Request{ // Another gateway sends this after a pause.
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("job"), IdempotencyKey: []byte("once"),
		SessionKey: []byte("host"), SessionToken: token, SessionProof: validation.ComputeSessionProof([]byte("host"), token),
	})
	if !errors.Is(err, client.ErrNeverApplied) {
		t.Errorf("the earlier attempt has returned %v, expected ErrNeverApplied", err)
	}
}
