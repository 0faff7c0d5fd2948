package validation

import (
	"bytes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// maxKeepAliveBytes keeps a request with the priority of renewals small.
const maxKeepAliveBytes = 64

func isNamespaceCall(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_NAMESPACE_READ || request.Operation == api.Operation_OPERATION_NAMESPACE_WRITE
}

// checkNamespaceCall leaves the content of the value to the owner.
func checkNamespaceCall(request *api.Request) *rejection {
	name, hasPrefix := bytes.CutPrefix(request.Key, []byte("{"))
	name, hasSuffix := bytes.CutSuffix(name, []byte("}"))
	switch {
	case !hasPrefix || !hasSuffix || !ids.IsValidName(string(name)):
		return rejectAsInvalid("namespace %.100q: expected %s, in braces", request.Key, ids.NameRule)
	case len(request.IdempotencyKey) > 0:
		return rejectAsInvalid("%v does not accept an idempotency key", request.Operation)
	case request.ListKind != api.ListKind_LIST_KIND_SNAPSHOT && (request.ListKind != 0 || request.AfterVersion != 0 || len(request.StartAfter) > 0):
		return rejectAsInvalid("%v accepts list_kind, after_version and start_after only for %v", request.Operation, api.ListKind_LIST_KIND_SNAPSHOT)
	case request.Operation == api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE:
		return checkLimit("value", len(request.Value), "bytes", maxKeepAliveBytes)
	default:
		return checkLimit("value", len(request.Value), "bytes", api.MaxNamespaceCallBytes)
	}
}
