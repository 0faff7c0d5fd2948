package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

// markAsRetry adds the header that a gRPC retry policy adds.
func markAsRetry(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "grpc-previous-rpc-attempts", "1")
}

func TestUnkeyedGRPCRetryIsUnknown(t *testing.T) {
	_, e := startCluster(t)
	ctx := markAsRetry(t.Context())
	expectUnknown := func(_ any, err error) {
		t.Helper()
		expectFailure(t, err, codes.DeadlineExceeded, api.Failure_OUTCOME_UNKNOWN)
	}
	write := &api.CommitRequest_Operation{Kind: &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{Key: "a"}}}
	expectUnknown(e.store.Put(ctx, &api.PutRequest{Key: "a"}))
	expectUnknown(e.store.Commit(ctx, &api.CommitRequest{Operations: []*api.CommitRequest_Operation{write}}))
	expectUnknown(e.store.Lock(ctx, &api.LockRequest{Key: "a", Holder: "a"}))
	expectUnknown(e.store.DeletePrefix(ctx, &api.DeletePrefixRequest{Prefix: "a"}))
	expectUnknown(e.store.BatchRenew(ctx, &api.BatchRenewRequest{Requests: []*api.RenewLeaseRequest{{Key: "a", Token: 1}}}))
	pipeline, err := e.store.Pipeline(ctx)
	check(t, err)
	check(t, pipeline.CloseSend())
	expectUnknown(pipeline.Recv())

	_, err = e.store.Get(ctx, &api.GetRequest{Key: "a"})
	expectFailure(t, err, codes.NotFound, api.Failure_NOT_FOUND)
	read := &api.CommitRequest_Operation{Kind: &api.CommitRequest_Operation_Get{Get: &api.CommitRequest_Key{Key: "a"}}}
	_, err = e.store.Commit(ctx, &api.CommitRequest{Operations: []*api.CommitRequest_Operation{read}})
	check(t, err)
	_, err = e.store.Put(ctx, &api.PutRequest{Key: "a", IdempotencyKey: new("put")})
	check(t, err)
}

func TestRejectionOfAHiddenRetryIsUnknown(t *testing.T) {
	e := startFakeCluster(t, gateway.Config{})
	e.expect(504, "OUTCOME_UNKNOWN", "PUT", "/v1/kv/rejected?timeout=200ms", "", "Via", "proxy", "Idempotency-Key", "put")
	ctx, cancel := context.WithTimeout(markAsRetry(t.Context()), time.Minute)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, "epochkv-cluster-id", "ff")
	_, err := e.store.Put(ctx, &api.PutRequest{Key: "a", IdempotencyKey: new("put")})
	expectFailure(t, err, codes.DeadlineExceeded, api.Failure_OUTCOME_UNKNOWN)
}

func TestCallerCanExcludeAWriteThatAProxyDelays(t *testing.T) {
	_, e := startCluster(t)
	entry, err := e.store.Put(t.Context(), &api.PutRequest{Key: "a"})
	check(t, err)
	conditional := &api.PutRequest{Key: "a", Value: []byte("earlier"), IfVersion: &entry.Version}
	repeated := &api.PutRequest{Key: "a", Value: []byte("earlier"), IdempotencyKey: new("first")}
	_, err = e.store.Put(t.Context(), repeated) // The caller's repetition overtakes the delayed attempt.
	check(t, err)
	e.expect(200, "", "PUT", "/v1/kv/a", "later")
	for _, delayed := range []*api.PutRequest{conditional, repeated} {
		_, _ = e.store.Put(t.Context(), delayed) // Nobody waits for its result.
		e.expect(200, "later", "GET", "/v1/kv/a", "")
	}
}

func TestConditionalWriteThatAProxyRepeatsReportsNoFalseCondition(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	written, err := cluster.Client.Put(t.Context(), "a", nil)
	check(t, err)
	request := &api.PutRequest{Key: "a", Value: []byte("swapped"), IfVersion: &written.Version}
	_, err = e.store.Put(t.Context(), request) // The proxy loses this response.
	check(t, err)
	e.putValue("a", "later")
	owner := cluster.GetOwner("a")
	cluster.KillNode(owner)
	survivors := slices.DeleteFunc(cluster.ListNodes(), func(name string) bool { return name == owner })
	e = newEndpoint(t, cluster.GetHTTPAddress(survivors[0]))

	_, err = e.store.Put(t.Context(), request)
	expectFailure(t, err, codes.DeadlineExceeded, api.Failure_OUTCOME_UNKNOWN)
	_, err = e.store.Put(t.Context(), &api.PutRequest{Key: "a", Value: []byte("other"), IfVersion: &written.Version})
	expectFailure(t, err, codes.FailedPrecondition, api.Failure_CONDITION_FAILED)
	request.Permit = e.getPermit("a")
	_, err = e.store.Put(t.Context(), request)
	expectFailure(t, err, codes.FailedPrecondition, api.Failure_CONDITION_FAILED)
}

func TestNoRepeatedWriteWithoutAnIdentityReportsAFailure(t *testing.T) {
	_, e := startDefaultCluster(t)
	for index, write := range [][3]string{
		{"POST", "/v1/lease/acquire", `{"key": "KEY/free"}`},
		{"POST", "/v1/lease/acquire", `{"key": "KEY/free", "permits": 1}`},
		{"POST", "/v1/lease/release", `{"key": "KEY", "token": TOKEN}`},
		{"POST", "/v1/lease/transfer", `{"key": "KEY", "token": TOKEN, "successor": "next"}`},
		{"POST", "/v1/lease/revoke", `{"key": "KEY", "token": TOKEN}`},
		{"POST", "/v1/txn", `{"operations": [{"acquire": {"key": "KEY/free", "holder": "h"}}]}`},
		{"POST", "/v1/txn", `{"conditions": [{"key": "KEY", "token": TOKEN}], "operations": [{"delete": {"key": "KEY"}}]}`},
		{"DELETE", "/v1/kv/KEY?token=TOKEN", ""},
	} {
		key := fmt.Sprint("lease", index)
		fill := strings.NewReplacer("KEY", key, "TOKEN", fmt.Sprint(e.acquireLease(&api.AcquireLeaseRequest{Key: key}))).Replace
		e.expect(200, "", write[0], fill(write[1]), fill(write[2]))
		e.expect(504, "may be a proxy's repetition", write[0], fill(write[1]), fill(write[2]))
	}
	renewal := fmt.Sprintf(`{"key": "job", "token": %d, "if_version": %[1]d}`, e.acquireLease(&api.AcquireLeaseRequest{Key: "job"}))
	e.expect(200, e.expect(200, "", "POST", "/v1/lease/renew", renewal).body, "POST", "/v1/lease/renew", renewal)
	e.expect(412, "LEASE_LOST", "DELETE", "/v1/kv/absent?token=1", "")
	e.expect(504, "may be a proxy's repetition", "DELETE", "/v1/kv/absent?token=1", "", "Via", "1.1 proxy")
}
