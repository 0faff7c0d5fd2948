package gateway_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

func TestZeroRestrictionIsRejectedAtAnyDepth(t *testing.T) {
	_, e := startCluster(t)
	const operations = `"operations": [{"put": {"key": "a"}}]`
	for _, test := range []struct {
		method, path, body string
		request            proto.Message
	}{
		{"Put", "put", `{"key": "a", "token": "0"}`, &api.PutRequest{}},
		{"Put", "put", `{"key": "a", "idempotency_key": ""}`, &api.PutRequest{}},
		{"Delete", "delete", `{"key": "a", "token": "0"}`, &api.DeleteRequest{}},
		{"Lock", "lock", `{"key": "a", "holder": "a", "idempotency_key": ""}`, &api.LockRequest{}},
		{"BatchRenew", "batch/renew", `{"requests": [{"key": "a", "token": "1", "idempotency_key": ""}]}`, &api.BatchRenewRequest{}},
		{"Commit", "txn", `{"conditions": [{"key": "a", "absent": true, "token": "0"}], ` + operations + `}`, &api.CommitRequest{}},
		{"Commit", "txn", `{"conditions": [{"key": "a", "absent": true, "version": "0"}], ` + operations + `}`, &api.CommitRequest{}},
	} {
		e.expect(400, "INVALID", "POST", "/v1/"+test.path, test.body)
		check(t, protojson.Unmarshal([]byte(test.body), test.request))
		err := e.connection.Invoke(t.Context(), "/epochkv.v1.Store/"+test.method, test.request, &api.Entry{})
		expectFailure(t, err, codes.InvalidArgument, api.Failure_INVALID)
	}
	e.expect(404, "", "GET", "/v1/kv/a", "")
}
