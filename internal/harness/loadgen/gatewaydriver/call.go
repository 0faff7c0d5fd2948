package gatewaydriver

import (
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// call is a request in the form of the service Store.
type call struct {
	grpcMethod, httpPath string
	message              proto.Message
}

func newCall(request *loadgen.Request) call {
	switch key, value := request.Key, request.Value; request.Kind {
	case history.KindGet:
		return call{api.Store_Get_FullMethodName, "/v1/get", &api.GetRequest{Key: key}}
	case history.KindRenew:
		message := &api.RenewLeaseRequest{Key: key, Token: request.Token, Value: value}
		return call{api.Store_RenewLease_FullMethodName, "/v1/lease/renew", message}
	case history.KindAcquire:
		message := &api.AcquireLeaseRequest{Key: key, Holder: "bench", TtlMs: uint32(request.TTL.Milliseconds()), Value: value}
		return call{api.Store_AcquireLease_FullMethodName, "/v1/lease/acquire", message}
	default:
		return call{api.Store_Put_FullMethodName, "/v1/put", &api.PutRequest{Key: key, Value: value}}
	}
}
