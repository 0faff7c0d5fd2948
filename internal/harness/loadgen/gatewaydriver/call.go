package gatewaydriver

import (
	"errors"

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

// attempt is a request with the proof of its order.
type attempt struct {
	*loadgen.Request
	// ifVersion is the condition of a renewal, which unlike a permit stores no outcome.
	ifVersion uint64
	permit    string
}

// updateProof reports whether err only asks for another proof, and then takes that from it.
func (a *attempt) updateProof(err error) bool {
	rejected, isRejection := errors.AsType[*rejection](err)
	switch {
	case isRejection && rejected.failure.GetReason() == api.Failure_PERMIT_REQUIRED:
		a.permit = rejected.failure.Permit
	case isRejection && rejected.failure.GetReason() == api.Failure_CONDITION_FAILED && a.ifVersion != 0:
		a.ifVersion = rejected.failure.Current.GetVersion()
	case isRejection && rejected.failure.GetReason() == api.Failure_OUTCOME_UNKNOWN && rejected.failure.Current != nil && a.ifVersion != 0:
		a.ifVersion = rejected.failure.Current.Version // An earlier renewal with the same value has applied.
	default:
		return false
	}
	return true
}

func newCall(request attempt) call {
	switch key, value := request.Key, request.Value; request.Kind {
	case history.KindGet:
		return call{api.Store_Get_FullMethodName, "/v1/get", &api.GetRequest{Key: key}}
	case history.KindRenew:
		message := &api.RenewLeaseRequest{Key: key, Token: request.Token, Value: value, IfVersion: api.OmitZero(request.ifVersion)}
		return call{api.Store_RenewLease_FullMethodName, "/v1/lease/renew", message}
	case history.KindAcquire:
		message := &api.AcquireLeaseRequest{Key: key, Holder: "bench", TtlMs: uint32(request.TTL.Milliseconds()), Value: value}
		return call{api.Store_AcquireLease_FullMethodName, "/v1/lease/acquire", message}
	default:
		return call{api.Store_Put_FullMethodName, "/v1/put", &api.PutRequest{Key: key, Value: value, Permit: request.permit}}
	}
}
