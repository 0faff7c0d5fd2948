package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const permitHeader = "Epochkv-Permit"

func (e endpoint) getPermit(key string) string {
	e.t.Helper()
	response, err := e.store.GetPermit(e.t.Context(), &api.PermitRequest{Key: key})
	check(e.t, err)
	return response.Permit
}

func (e endpoint) putValue(key, value string) httpResult {
	e.t.Helper()
	return e.expect(200, "", "PUT", "/v1/kv/"+key, value, permitHeader, e.getPermit(key))
}

// expectPermitRequired returns a function that takes the results of a gRPC call, and returns the permit that it offers.
func expectPermitRequired(t *testing.T) func(any, error) string {
	return func(_ any, err error) string {
		t.Helper()
		return expectFailure(t, err, codes.InvalidArgument, api.Failure_PERMIT_REQUIRED).Permit
	}
}

func TestWriteWithoutItsProofIsRejectedWithTheRemedy(t *testing.T) {
	_, e := startDefaultCluster(t)
	acquire := func(key string) uint64 {
		lease, err := e.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: key, Holder: "h"})
		check(t, err)
		return lease.Token
	}
	e.putValue("deleted", "")
	version := e.putValue("conditional", "").header.Get("ETag")
	for _, test := range []struct {
		method, path, body string
		headers            []string
	}{
		{"PUT", "/v1/kv/put", "", nil},
		{"PUT", "/v1/kv/keyed", "", []string{"Idempotency-Key", "k"}},
		{"PUT", "/v1/kv/created", "", []string{"If-None-Match", "*"}},
		{"PUT", "/v1/kv/conditional", "", []string{"If-Match", version}},
		{"PUT", fmt.Sprint("/v1/kv/held?token=", acquire("held")), "", nil},
		{"DELETE", "/v1/kv/deleted", "", nil},
		{"POST", "/v1/put", `{"key": "posted"}`, nil},
		{"POST", "/v1/lease/renew", fmt.Sprintf(`{"key": "renewed", "token": %d, "value": ""}`, acquire("renewed")), nil},
		{"POST", "/v1/lease/revoke", `{"key": "renewed"}`, nil},
		{"POST", "/v1/txn", `{"operations": [{"put": {"key": "{t}a"}}]}`, nil},
		{"POST", "/v1/txn", `{"conditions": [{"key": "fenced", "fence": {"lease_key": "l", "token": 1}}]}`, nil},
		{"POST", "/v1/fence/reset", `{"key": "fenced"}`, nil},
	} {
		rejection := e.expect(428, "PERMIT_REQUIRED", test.method, test.path, test.body, test.headers...)
		permit := rejection.header.Get(permitHeader)
		if remedy := "'Epochkv-Permit: " + permit + "'"; !strings.Contains(rejection.body, remedy) {
			t.Errorf("%s %s: body %q, expected %q in it", test.method, test.path, rejection.body, remedy)
		}
		// Its success also shows that the rejected request has applied nothing.
		first := e.expect(200, "", test.method, test.path, test.body, append(test.headers, permitHeader, permit)...)
		e.expect(200, first.body, test.method, test.path, test.body, append(test.headers, permitHeader, permit)...)
	}
	e.expect(200, `epochkv_gateway_writes_total{proof="missing"} 12`, "GET", "/metrics", "")
}

func TestWriteThatCannotOverwriteNeedsNoPermit(t *testing.T) {
	_, e := startDefaultCluster(t)
	ctx := t.Context()
	lease, err := e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: "a", Holder: "h"})
	check(t, err)
	renewed, err := e.store.RenewLease(ctx, &api.RenewLeaseRequest{Key: "a", Token: lease.Token})
	check(t, err)
	renewed, err = e.store.RenewLease(ctx, &api.RenewLeaseRequest{Key: "a", Token: lease.Token, Value: []byte("v"), IfVersion: &renewed.Version})
	check(t, err)
	put := fmt.Sprintf(`{"conditions": [{"key": "{a}b", "absent": true}, {"key": "a", "version": %d}, {"key": "a", "token": %d}],
		"operations": [{"put": {"key": "a"}}`, renewed.Version, lease.Token)
	e.expect(428, "", "POST", "/v1/txn", put+`, {"put": {"key": "{a}b"}}]}`)
	e.expect(200, "", "POST", "/v1/txn", put+`]}`)
	e.expect(200, "", "DELETE", fmt.Sprint("/v1/kv/a?token=", lease.Token), "")

	lease, err = e.store.Lock(ctx, &api.LockRequest{Key: "a", Holder: "h"})
	check(t, err)
	_, err = e.store.RevokeLease(ctx, &api.RevokeLeaseRequest{Key: "a", Token: &lease.Token})
	check(t, err)
	e.expect(200, "", "PUT", "/v1/kv/b", "", "If-Match", e.putValue("b", "").header.Get("ETag"), "Idempotency-Key", "k")
}

func TestEachAnswerOfTheOwnerYieldsThePermitOfTheNextWrite(t *testing.T) {
	_, e := startDefaultCluster(t)
	permit := e.expect(404, "", "GET", "/v1/kv/a", "").header.Get(permitHeader)
	for _, value := range []string{"same", "same", "other"} {
		result := e.expect(200, "", "PUT", "/v1/kv/a", value, permitHeader, permit)
		if permit = result.header.Get(permitHeader); strings.Contains(result.body, "permit") {
			t.Errorf("body %q, expected only the fields of release 0.3.0", result.body)
		}
	}
	permit = e.expect(412, "", "PUT", "/v1/kv/a", "", permitHeader, permit, "If-None-Match", "*").header.Get(permitHeader)
	e.expect(200, "", "DELETE", "/v1/kv/a", "", permitHeader, permit)
	permit = e.expect(200, "", "POST", "/v1/txn", `{"operations": [{"get": {"key": "{a}b"}}]}`).header.Get(permitHeader)
	e.expect(200, "", "PUT", "/v1/kv/a", "", permitHeader, permit)
	e.expect(200, "", "PUT", "/v1/kv/a", "", permitHeader, e.expect(200, "", "GET", "/v1/kv/a", "").header.Get(permitHeader))
	if body := e.expect(200, "", "POST", "/v1/batch/get", `{"requests": [{"key": "a"}, {"key": "b"}]}`).body; strings.Contains(body, "permit") {
		t.Errorf("body %q, expected only the fields of release 0.3.0", body)
	}
}

func TestWriteThatATracelessProxyRepeatsAppliesOnce(t *testing.T) {
	_, e := startDefaultCluster(t)
	e.expect(428, "", "PUT", "/v1/kv/a", "first")
	permit := e.getPermit("a")
	lost := e.expect(200, "", "PUT", "/v1/kv/a", "first", permitHeader, permit)
	e.putValue("a", "another client's")
	e.expect(200, lost.body, "PUT", "/v1/kv/a", "first", permitHeader, permit)
	e.expect(200, "another client's", "GET", "/v1/kv/a", "")
}

func TestWriteThatAProxyDelaysDoesNotOverwriteALaterOne(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	for key, writeLater := range map[string]func(key, permit string){
		"put":             func(key, _ string) { e.putValue(key, "later") },
		"same-permit":     func(key, permit string) { e.expect(200, "", "PUT", "/v1/kv/"+key, "later", permitHeader, permit) },
		"unordered":       func(key, _ string) { e.expect(200, "", "PUT", "/v1/kv/"+key, "later", "Epochkv-Unordered", "true") },
		"delete-absent":   func(key, permit string) { e.expect(404, "", "DELETE", "/v1/kv/"+key, "", permitHeader, permit) },
		"false-condition": func(key, _ string) { e.expect(412, "", "POST", "/v1/put?if_version=1&key="+key, "") },
		"native-delete":   func(key, _ string) { _, _ = cluster.Client.Delete(t.Context(), key) },
		"put-and-delete": func(key, _ string) {
			e.expect(200, "", "DELETE", "/v1/kv/"+key, "", permitHeader, e.putValue(key, "later").header.Get(permitHeader))
		},
	} {
		permit := e.getPermit(key)
		writeLater(key, permit)
		expected, _ := cluster.Client.Get(t.Context(), key)
		e.expect(428, "", "PUT", "/v1/kv/"+key, "earlier")
		rejection := e.expect(428, "may have been written", "PUT", "/v1/kv/"+key, "earlier", permitHeader, permit)
		if actual, _ := cluster.Client.Get(t.Context(), key); actual.Version != expected.Version {
			t.Errorf("%s: record %+v, expected %+v", key, actual, expected)
		}
		e.expect(200, "", "PUT", "/v1/kv/"+key, "earlier", permitHeader, rejection.header.Get(permitHeader))
	}
	e.expect(200, `epochkv_gateway_writes_total{proof="stale_permit"} 7`, "GET", "/metrics", "")
}

func TestPermitOutlivesNoOwnerButItsOutcomeDoes(t *testing.T) {
	cluster, _ := startDefaultCluster(t)
	owner, gatewayNode := cluster.GetOwner("a"), "n1"
	if owner == gatewayNode {
		gatewayNode = "n2"
	}
	e := newEndpoint(t, cluster.GetHTTPAddress(gatewayNode))
	delayed, applied := e.getPermit("a"), e.getPermit("a")
	e.expect(404, "", "DELETE", "/v1/kv/a", "", permitHeader, delayed)
	e.expect(200, "", "PUT", "/v1/kv/{a}b", "", permitHeader, applied)
	version := e.expect(200, "", "GET", "/v1/kv/{a}b", "").header.Get("ETag")
	cluster.KillNode(owner)
	e.expect(200, `"version":`+version, "PUT", "/v1/kv/{a}b", "", permitHeader, applied)
	renewed := e.expect(428, "", "PUT", "/v1/kv/a", "", permitHeader, delayed).header.Get(permitHeader)
	e.expect(200, "", "PUT", "/v1/kv/a", "", permitHeader, renewed)
}

func TestPermitIsEnforcedOrRejected(t *testing.T) {
	_, e := startDefaultCluster(t)
	_, other := startDefaultCluster(t)
	e.expect(428, "another key", "PUT", "/v1/kv/a", "", permitHeader, e.getPermit("b"))
	e.expect(504, "another cluster", "PUT", "/v1/kv/a", "", permitHeader, other.getPermit("a"))
	for _, text := range []string{"", "x", "null", e.getPermit("a")[1:]} {
		e.expect(400, "INVALID", "PUT", "/v1/kv/a", "", permitHeader, text)
	}
	e.expect(400, "more than once", "PUT", "/v1/kv/a?permit=x", "", permitHeader, e.getPermit("a"))
	e.expect(400, "true or false", "PUT", "/v1/kv/a", "", "Epochkv-Unordered", "yes")
	e.expect(428, "", "PUT", "/v1/kv/a", "", "Epochkv-Unordered", "false")
	e.expect(413, "TOO_LARGE", "PUT", "/v1/kv/"+strings.Repeat("k", api.MaxKeyBytes+1), "")
	_, err := e.store.Put(metadata.AppendToOutgoingContext(t.Context(), permitHeader, e.getPermit("a")), &api.PutRequest{Key: "a"})
	expectFailure(t, err, codes.InvalidArgument, api.Failure_INVALID)
	e.expect(404, "", "GET", "/v1/kv/a", "")
}

func TestUnorderedWriteWithAPermitAppliesOnceWithoutAConflict(t *testing.T) {
	_, e := startDefaultCluster(t)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "epochkv-unordered", "true")
	request := &api.PutRequest{Key: "a", Permit: e.getPermit("a")}
	e.putValue("a", "another client's")
	first, err := e.store.Put(ctx, request)
	check(t, err)
	if second, err := e.store.Put(markAsRetry(ctx), request); err != nil || second.Version != first.Version {
		t.Errorf("the repetition returned %v and error %v, expected version %d", second, err, first.Version)
	}
}

func TestResolvedWriteHasAppliedOrNeverWill(t *testing.T) {
	_, e := startDefaultCluster(t)
	permit := e.getPermit("a")
	send := func(status int, text, path, idempotencyKey string) {
		t.Helper()
		e.expect(status, text, "POST", path, `{"key": "a"}`, permitHeader, permit, "Idempotency-Key", idempotencyKey, "Epochkv-Unordered", "true")
	}
	send(200, "{}", "/v1/resolve", "delayed")
	send(503, "never", "/v1/put", "delayed")
	e.expect(404, "", "GET", "/v1/kv/a", "")
	send(200, "", "/v1/put", "applied")
	send(200, `{"is_applied":true}`, "/v1/resolve", "applied")
	e.expect(400, "idempotency_key", "POST", "/v1/resolve", `{"key": "a"}`, permitHeader, permit)
	e.expect(400, "another key", "POST", "/v1/resolve", `{"key": "b"}`, permitHeader, permit, "Idempotency-Key", "applied")
}

func TestRenewalsWithValuesAreOrderedInBatchesAndPipelines(t *testing.T) {
	_, e := startDefaultCluster(t)
	for name, renew := range map[string]func(*api.RenewLeaseRequest) (*api.Entry, *api.Failure){
		"batch": func(request *api.RenewLeaseRequest) (*api.Entry, *api.Failure) {
			response, err := e.store.BatchRenew(t.Context(), &api.BatchRenewRequest{Requests: []*api.RenewLeaseRequest{request}})
			check(t, err)
			return response.Results[0].Entry, response.Results[0].Error
		},
		"pipeline": func(request *api.RenewLeaseRequest) (*api.Entry, *api.Failure) {
			results, _ := e.runPipeline(&api.PipelineRequest_Call{Renew: request})
			return results[0].GetEntry(), results[0].GetError()
		},
	} {
		lease, err := e.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: name, Holder: "h"})
		check(t, err)
		expect := func(value, permit string, expected api.Failure_Reason) (nextPermit string) {
			t.Helper()
			entry, failure := renew(&api.RenewLeaseRequest{Key: name, Token: lease.Token, Value: []byte(value), Permit: permit})
			if failure.GetReason() != expected {
				t.Fatalf("%s of %q: failure %v, expected the reason %v", name, value, failure, expected)
			}
			return entry.GetPermit() + failure.GetPermit()
		}
		permit := expect("first", "", api.Failure_PERMIT_REQUIRED)
		expect("third", expect("second", permit, 0), 0)
		expect("delayed", lease.Permit, api.Failure_PERMIT_REQUIRED)
		expect("second", permit, 0)
		e.expect(200, "third", "GET", "/v1/kv/"+name, "")
	}
}

func TestBulkRemovalLeavesWhatFollowsItsPermit(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	ctx := t.Context()
	for _, prefix := range []string{"jobs/", "{tag}/"} {
		write := func(names ...string) {
			for _, name := range names {
				_, err := cluster.Client.Put(ctx, prefix+name, nil)
				check(t, err)
				_, _ = e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: prefix + "lease-" + name, Holder: "h"}) // It can be held.
			}
		}
		write("a", "b", "c", "d", "rewritten")
		delayed := &api.PutRequest{Key: prefix + "absent", Permit: e.getPermit(prefix + "absent")}
		permit, err := e.store.GetPermit(ctx, &api.PermitRequest{Key: prefix, Prefix: true})
		check(t, err)
		expectPermitRequired(t)(e.store.Put(ctx, delayed))
		write("rewritten", "x", "y", "z")
		for _, wrong := range []string{"", e.getPermit("other")} {
			e.expect(428, "/v1/permit?prefix=true", "POST", "/v1/delete-prefix", fmt.Sprintf(`{"prefix": %q, "permit": %q}`, prefix, wrong))
			expectPermitRequired(t)(e.store.RevokeLeases(ctx, &api.RevokeLeasesRequest{Prefix: prefix, Holder: "h", Permit: wrong}))
		}
		removal := fmt.Sprintf(`{"prefix": %q, "permit": %q}`, prefix, permit.Permit)
		e.expect(200, `{"removed_count":4,"skipped_lease_count":8}`, "POST", "/v1/delete-prefix", removal)
		e.expect(200, `{"removed_count":5}`, "POST", "/v1/lease/revoke-holder?holder=h", removal)
		write("a")
		e.expect(200, `{"skipped_lease_count":`, "POST", "/v1/delete-prefix", removal)
		e.expect(200, `{}`, "POST", "/v1/lease/revoke-holder?holder=h", removal)
		remaining, err := cluster.Client.List(ctx, prefix+"lease-x", client.ListOptions{})
		if err != nil || len(remaining.Records) != 1 {
			t.Errorf("prefix %q: records %v and error %v, expected the later lease", prefix, remaining.Records, err)
		}
	}
}

func TestZeroTokenOfAnEarlierStubIsRejected(t *testing.T) {
	_, e := startDefaultCluster(t)
	message := protodesc.ToDescriptorProto((&api.PutRequest{}).ProtoReflect().Descriptor())
	message.OneofDecl = nil
	for _, field := range message.Field {
		field.Proto3Optional, field.OneofIndex = nil, nil
	}
	file, err := protodesc.NewFile(&descriptorpb.FileDescriptorProto{
		Name: new("earlier.proto"), Syntax: new("proto3"), MessageType: []*descriptorpb.DescriptorProto{message},
	}, nil)
	check(t, err)
	request := dynamicpb.NewMessage(file.Messages().Get(0))
	request.Set(request.Descriptor().Fields().ByName("key"), protoreflect.ValueOfString("a"))
	request.Set(request.Descriptor().Fields().ByName("token"), protoreflect.ValueOfUint64(0))
	expectPermitRequired(t)(nil, e.connection.Invoke(t.Context(), api.Store_Put_FullMethodName, request, &api.Entry{}))
	e.expect(404, "", "GET", "/v1/kv/a", "")
}

func TestElementOfAnHTTPBatchGetsARemedyThatABatchAccepts(t *testing.T) {
	_, e := startDefaultCluster(t)
	lease, err := e.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: "a", Holder: "h"})
	check(t, err)
	const batch = `{"requests": [{"key": "a", "token": %d, "value": "", "permit": %q}]}`
	const remedy = "the field permit set to "
	_, permit, _ := strings.Cut(e.expect(200, remedy, "POST", "/v1/batch/renew", fmt.Sprintf(batch, lease.Token, "")).body, remedy)
	permit, _, _ = strings.Cut(permit, ".")
	e.expect(200, `"entry"`, "POST", "/v1/batch/renew", fmt.Sprintf(batch, lease.Token, permit))
}

// Only the permit of its own prefix has ended the earlier writes that would follow the removal.
func TestBulkRemovalRejectsThePermitOfAKeyOrOfAnotherPrefix(t *testing.T) {
	_, e := startDefaultCluster(t)
	for prefix, request := range map[string]*api.PermitRequest{"{tag}/": {Key: "{tag}/"}, "jobs/": {Key: "other/", Prefix: true}} {
		permit, err := e.store.GetPermit(t.Context(), request)
		check(t, err)
		expectPermitRequired(t)(e.store.DeletePrefix(t.Context(), &api.DeletePrefixRequest{Prefix: prefix, Permit: permit.Permit}))
	}
}
