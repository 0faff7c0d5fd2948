package gateway_test

import (
	"strconv"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
)

func TestSeenVersionOfTheCallerReachesTheOwner(t *testing.T) {
	// A partition cannot vouch for a version that it has not reached, as for one whose outcomes it has dropped.
	const header, unusable = "Epochkv-Seen-Version", "99999999999"
	_, e := startCluster(t)
	for _, test := range []struct{ method, path, body string }{
		{"PUT", "/v1/kv/a", ""},
		{"POST", "/v1/txn", `{"operations": [{"put": {"key": "a"}}]}`},
		{"POST", "/v1/lease/acquire", `{"key": "a", "holder": "a"}`},
		{"POST", "/v1/lock", `{"key": "a", "holder": "a"}`},
	} {
		result := e.expect(504, "OUTCOME_UNKNOWN", test.method, test.path, test.body, "Idempotency-Key", "k", header, unusable)
		if result.header.Get("Epochkv-Outcome-Expired") != "true" {
			t.Errorf("%s: headers %v, expected Epochkv-Outcome-Expired", test.path, result.header)
		}
	}
	var trailer metadata.MD
	_, err := e.store.Put(metadata.AppendToOutgoingContext(t.Context(), header, unusable),
		&api.PutRequest{Key: "a", IdempotencyKey: new("k")}, grpc.Trailer(&trailer))
	expectFailure(t, err, codes.DeadlineExceeded, api.Failure_OUTCOME_UNKNOWN)
	if len(trailer.Get("epochkv-outcome-expired")) != 1 {
		t.Errorf("trailer %v, expected epochkv-outcome-expired", trailer)
	}
	e.expect(404, "", "GET", "/v1/kv/a", "")

	written, err := e.store.Put(t.Context(), &api.PutRequest{Key: "{a}/other"})
	check(t, err)
	seen, err := e.store.GetSeenVersion(t.Context(), &api.GetRequest{Key: "{a}/absent"})
	if err != nil || seen.SeenVersion < written.Version {
		t.Fatalf("GetSeenVersion: %v, error %v, expected at least %d", seen, err, written.Version)
	}
	usable := strconv.FormatUint(seen.SeenVersion, 10)
	first := e.expect(200, "", "PUT", "/v1/kv/{a}/absent", "", "Idempotency-Key", "new", header, usable)
	e.expect(200, first.body, "PUT", "/v1/kv/{a}/absent", "", "Idempotency-Key", "new", header, unusable)
}

func TestSeenVersionIsEnforcedOrRejected(t *testing.T) {
	const header = "Epochkv-Seen-Version"
	_, e := startCluster(t)
	for _, value := range []string{"0", "", "x", "1, 1"} {
		e.expect(400, "non-zero decimal", "PUT", "/v1/kv/a", "", "Idempotency-Key", "k", header, value)
	}
	e.expect(400, "idempotency key", "PUT", "/v1/kv/a", "", header, "1")
	e.expect(400, "DeletePrefix", "POST", "/v1/delete-prefix", `{"prefix": "a"}`, header, "1")
	e.expect(400, "BatchRenew", "POST", "/v1/batch/renew", `{"requests": [{"key": "a", "token": "1", "idempotency_key": "k"}]}`, header, "1")
}

func TestOnlyThePythonPackageOfTheEarlierReleaseWritesWithoutAnOrder(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	clusterID := e.expect(404, "", "GET", "/v1/kv/a", "").header.Get("Epochkv-Cluster-Id")
	pinned := metadata.AppendToOutgoingContext(t.Context(), "epochkv-cluster-id", clusterID)
	seen, err := e.store.GetSeenVersion(pinned, &api.GetRequest{Key: "a"})
	check(t, err)
	versioned := metadata.AppendToOutgoingContext(pinned, "epochkv-seen-version", strconv.FormatUint(seen.SeenVersion, 10))
	_, err = e.store.Put(versioned, &api.PutRequest{Key: "a", IdempotencyKey: new("first")})
	check(t, err)

	overtaken, removal := &api.PutRequest{Key: "a", IdempotencyKey: new("second")}, &api.DeletePrefixRequest{Prefix: "a"}
	expectPermitRequired(t)(e.store.Put(versioned, overtaken))
	expectPermitRequired(t)(e.store.DeletePrefix(pinned, removal))
	python := newEndpoint(t, cluster.GetHTTPAddress("n1"), grpc.WithUserAgent("grpc-python/1.51.1"))
	expectPermitRequired(t)(python.store.Put(pinned, overtaken))
	expectPermitRequired(t)(python.store.DeletePrefix(t.Context(), removal))
	_, err = python.store.Put(versioned, overtaken)
	check(t, err)
	_, err = python.store.DeletePrefix(pinned, removal)
	check(t, err)
	e.expect(200, `epochkv_gateway_writes_total{proof="python_0.3.0"} 2`, "GET", "/metrics", "")
}
