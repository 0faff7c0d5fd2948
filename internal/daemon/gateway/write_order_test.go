package gateway_test

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func (e endpoint) acquireLease(request *api.AcquireLeaseRequest) (token uint64) {
	e.t.Helper()
	request.TtlMs = hourMs
	lease, err := e.store.AcquireLease(e.t.Context(), request)
	check(e.t, err)
	return lease.Token
}

func TestWriteInAnEndedSessionOnlyRepeatsItsOutcome(t *testing.T) {
	_, e := startDefaultCluster(t)
	token := e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	session := fmt.Sprintf(`"session": "host", "session_token": "%d"`, token)
	put, acquisition := `{"key": "k", `+session+`}`, `{"key": "job", "idempotency_key": "once", `+session+`}`
	permit := e.getPermit("k")
	first := e.expect(200, "", "POST", "/v1/put", put, permitHeader, permit)
	e.expect(200, "", "POST", "/v1/lease/acquire", acquisition)
	e.expect(200, "", "POST", "/v1/lease/release", fmt.Sprintf(`{"key": "host", "token": "%d"}`, token))
	e.expect(200, "", "PUT", "/v1/kv/k", "live", "Epochkv-Unordered", "true")

	e.expect(200, first.body, "POST", "/v1/put", put, permitHeader, permit)
	e.expect(412, `"current":{"key":"job","version":`, "POST", "/v1/lease/acquire", acquisition)
	for _, write := range [][]string{
		{"/v1/put", put},
		{"/v1/put", put, "Idempotency-Key", "new"},
		{"/v1/txn", `{"operations": [{"put": ` + put + `}]}`},
	} {
		for range 2 {
			e.expect(412, "LEASE_LOST", "POST", write[0], write[1], append(write[2:], permitHeader, e.getPermit("k"))...)
		}
	}
	e.expect(200, "live", "GET", "/v1/kv/k", "")
}

func TestWriteThatAProxyRepeatsAfterItsSessionHasEndedReportsNoFailure(t *testing.T) {
	_, e := startDefaultCluster(t)
	token := e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	getVersion := func(key string) uint64 {
		e.putValue(key, "")
		entry, err := e.store.Get(t.Context(), &api.GetRequest{Key: key})
		check(t, err)
		return entry.Version
	}
	e.expect(200, "", "POST", "/v1/lease/transfer",
		fmt.Sprintf(`{"key": "job", "token": %d, "successor": "next"}`, e.acquireLease(&api.AcquireLeaseRequest{Key: "job"})))
	session := fmt.Sprintf(`"session": "host", "session_token": "%d"`, token)
	writes := map[string]string{
		"/v1/put":         fmt.Sprintf(`{"key": "a", "value": "next", "if_version": %d, %s}`, getVersion("a"), session),
		"/v1/lease/claim": fmt.Sprintf(`{"key": "job", "holder": "next", %s}`, session),
		"/v1/txn": fmt.Sprintf(`{"conditions": [{"key": "b", "version": %d}], "operations": [{"put": {"key": "b", "value": "next", %s}}]}`,
			getVersion("b"), session),
	}
	for path, body := range writes {
		e.expect(200, "", "POST", path, body)
	}
	e.expect(200, "", "POST", "/v1/lease/release", fmt.Sprintf(`{"key": "host", "token": "%d"}`, token))
	for path, body := range writes {
		e.expect(504, "may be a proxy's repetition", "POST", path, body)
		e.expect(412, "LEASE_LOST", "POST", path, strings.Replace(body, "next", "else", 1))
	}
}

func TestEndedSessionLeavesItsIdempotencyKeyToTheNextOne(t *testing.T) {
	_, e := startDefaultCluster(t)
	const acquisition = `{"key": "job", "idempotency_key": "once", "session": "host", "session_token": "%d"}`
	token := e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	e.expect(200, "", "POST", "/v1/lease/release", fmt.Sprintf(`{"key": "host", "token": "%d"}`, token))
	e.expect(412, "LEASE_LOST", "POST", "/v1/lease/acquire", fmt.Sprintf(acquisition, token))
	token = e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	e.expect(200, "", "POST", "/v1/lease/acquire", fmt.Sprintf(acquisition, token))
}

func TestAttachedAcquisitionNeedsAnIdentity(t *testing.T) {
	_, e := startDefaultCluster(t)
	token := e.acquireLease(&api.AcquireLeaseRequest{Key: "host", IsSession: true})
	for path, format := range map[string]string{"/v1/lease/acquire": "%s", "/v1/txn": `{"operations": [{"acquire": %s}]}`} {
		body := fmt.Sprintf(format, fmt.Sprintf(`{"key": %q, "session": "host", "session_token": "%d"}`, path, token))
		permit := e.expect(428, "until the session ends", "POST", path, body).header.Get(permitHeader)
		e.expect(200, "", "POST", path, body, permitHeader, permit)
	}
}

func TestLateWriteWithAPermitUndoesNoLaterRenewal(t *testing.T) {
	_, e := startDefaultCluster(t)
	for index, write := range [][3]string{
		{"POST", "/v1/lease/release", `{"key": "KEY", "token": TOKEN}`},
		{"POST", "/v1/lease/transfer", `{"key": "KEY", "token": TOKEN, "successor": "next"}`},
		{"POST", "/v1/lease/revoke", `{"key": "KEY", "token": TOKEN, "immediate": true}`},
		{"POST", "/v1/txn", `{"operations": [{"release": {"key": "KEY", "token": TOKEN}}]}`},
		{"DELETE", "/v1/kv/KEY?token=TOKEN", ""},
	} {
		key := fmt.Sprint("lease", index)
		fill := strings.NewReplacer("KEY", key, "TOKEN", fmt.Sprint(e.acquireLease(&api.AcquireLeaseRequest{Key: key}))).Replace
		permit := e.getPermit(key)
		e.expect(200, "", "POST", "/v1/lease/renew", fill(`{"key": "KEY", "token": TOKEN}`))
		permit = e.expect(428, "", write[0], fill(write[1]), fill(write[2]), permitHeader, permit).header.Get(permitHeader)
		e.expect(200, "", write[0], fill(write[1]), fill(write[2]), permitHeader, permit)
	}
}

func TestLateWriteWithAPermitFollowsNoWriteThatChangedNothing(t *testing.T) {
	_, e := startDefaultCluster(t)
	version, permit := e.putValue("swapped", "").header.Get("ETag"), e.getPermit("swapped")
	e.expect(412, "", "POST", "/v1/put", `{"key": "swapped", "if_version": "1000000"}`)
	e.expect(428, "", "PUT", "/v1/kv/swapped", "late", "If-Match", version, permitHeader, permit)

	permit = e.getPermit("job")
	e.expect(200, "", "POST", "/v1/lease/release", fmt.Sprintf(`{"key": "job", "token": %d}`, e.acquireLease(&api.AcquireLeaseRequest{Key: "job"})))
	e.expect(428, "", "POST", "/v1/lease/acquire", `{"key": "job"}`, permitHeader, permit)
}

func TestRepeatedAcquisitionWithAPermitStaysASuccess(t *testing.T) {
	_, e := startDefaultCluster(t)
	for path, body := range map[string]string{"/v1/lease/acquire": `{"key": "job"}`, "/v1/txn": `{"operations": [{"acquire": {"key": "job"}}]}`} {
		permit := e.getPermit("job")
		e.expect(200, "valid_ms", "POST", path, body, permitHeader, permit)
		e.expect(200, "", "POST", "/v1/lease/revoke", `{"key": "job", "immediate": true}`, "Epochkv-Unordered", "true")
		if repetition := e.expect(200, "token", "POST", path, body, permitHeader, permit); strings.Contains(repetition.body, "valid_ms") {
			t.Errorf("%s: the repetition returns %s, expected no valid_ms", path, repetition.body)
		}
	}
}

// administrator is a caller with a certificate, whose name is the actor of its interventions.
type administrator struct{ denyingCaller }

func (administrator) Authorize(request *api.Request) error {
	request.Actor = "administrator"
	return nil
}

func TestRevocationWithAPermitAppliesOnceBesideANodeThatHasNotRegistered(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	response, err := cluster.Client.Do(t.Context(), &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("job")})
	check(t, err)
	permit, expectedBody := e.getPermit("job"), ""
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion5, 0} {
		store, err := client.New(client.Config{Endpoints: cluster.ListEndpoints()})
		check(t, err)
		node := startGateway(t, store, gateway.Config{
			Authenticate: func(*tls.ConnectionState) (host.Caller, error) { return administrator{}, nil },
			GetCluster:   func() (gateway.Cluster, error) { return gateway.Cluster{ID: response.ClusterId, Version: version}, nil },
		})
		expectedBody = node.expect(200, expectedBody, "POST", "/v1/lease/revoke", `{"key": "job", "immediate": true}`, permitHeader, permit).body
		e.acquireLease(&api.AcquireLeaseRequest{Key: "job", IdempotencyKey: new("next")})
	}
}

func TestLateBulkRemovalFollowsNoWriteThatChangedNothing(t *testing.T) {
	issue := xfail.Mark(t)
	_, e := startDefaultCluster(t)
	e.putValue("jobs/7", "")
	permit, err := e.store.GetPermit(t.Context(), &api.PermitRequest{Key: "jobs/", Prefix: true})
	check(t, err)
	e.expect(412, "", "PUT", "/v1/kv/jobs/7", "", "If-None-Match", "*", permitHeader, e.getPermit("jobs/7"))
	if removal, _ := e.store.DeletePrefix(t.Context(), &api.DeletePrefixRequest{Prefix: "jobs/", Permit: permit.Permit}); removal.GetRemovedCount() != 0 {
		issue.Errorf("the late removal has deleted a key that its caller's later write had found")
	}
}
