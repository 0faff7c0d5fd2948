package etcdapi

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/epochkv/epochkv/internal/wire"
)

// newKeyValue returns nil for nil.
func newKeyValue(key *wire.KeyVersion) *mvccpb.KeyValue {
	if key == nil {
		return nil
	}
	return &mvccpb.KeyValue{
		Key: key.Key, CreateRevision: key.CreateRevision, ModRevision: key.ModRevision, Version: key.Version, Value: key.Value, Lease: key.Lease,
	}
}

func newKeyValues(keys []*wire.KeyVersion) []*mvccpb.KeyValue {
	converted := make([]*mvccpb.KeyValue, len(keys))
	for index, key := range keys {
		converted[index] = newKeyValue(key)
	}
	return converted
}

// newTransactionResponse returns a response with the empty header of a nested transaction.
func newTransactionResponse(request *etcdserverpb.TxnRequest, result *wire.OperationResult) *etcdserverpb.TxnResponse {
	branch := request.Failure
	if result.HasSucceeded {
		branch = request.Success
	}
	response := &etcdserverpb.TxnResponse{
		Header: &etcdserverpb.ResponseHeader{}, Succeeded: result.HasSucceeded, Responses: make([]*etcdserverpb.ResponseOp, len(branch)),
	}
	for index, operation := range branch {
		response.Responses[index] = newOperationResponse(operation, result.Results[index])
	}
	return response
}

func newOperationResponse(operation *etcdserverpb.RequestOp, result *wire.OperationResult) *etcdserverpb.ResponseOp {
	response, header := new(etcdserverpb.ResponseOp), &etcdserverpb.ResponseHeader{Revision: result.Revision}
	switch request := operation.Request.(type) {
	case *etcdserverpb.RequestOp_RequestRange:
		response.Response = &etcdserverpb.ResponseOp_ResponseRange{ResponseRange: newRangeResponse(request.RequestRange, result, header)}
	case *etcdserverpb.RequestOp_RequestPut:
		put := &etcdserverpb.PutResponse{Header: header}
		if len(result.Keys) > 0 {
			put.PrevKv = newKeyValue(result.Keys[0])
		}
		response.Response = &etcdserverpb.ResponseOp_ResponsePut{ResponsePut: put}
	case *etcdserverpb.RequestOp_RequestDeleteRange:
		deletion := &etcdserverpb.DeleteRangeResponse{Header: header, Deleted: result.DeletedCount, PrevKvs: newKeyValues(result.Keys)}
		response.Response = &etcdserverpb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deletion}
	case *etcdserverpb.RequestOp_RequestTxn:
		response.Response = &etcdserverpb.ResponseOp_ResponseTxn{ResponseTxn: newTransactionResponse(request.RequestTxn, result)}
	}
	return response
}

// newRangeResponse filters, sorts and limits the keys of result. Keys that compare as equal stay in key order.
func newRangeResponse(request *etcdserverpb.RangeRequest, result *wire.OperationResult, header *etcdserverpb.ResponseHeader,
) *etcdserverpb.RangeResponse {
	keys := slices.DeleteFunc(result.Keys, func(key *wire.KeyVersion) bool {
		return !isWithin(key.ModRevision, request.MinModRevision, request.MaxModRevision) ||
			!isWithin(key.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision)
	})
	if !isInKeyOrder(request) {
		slices.SortStableFunc(keys, func(a, b *wire.KeyVersion) int {
			if request.SortOrder == etcdserverpb.RangeRequest_DESCEND {
				a, b = b, a
			}
			return compareByTarget(request.SortTarget, a, b)
		})
	}
	response := &etcdserverpb.RangeResponse{Header: header, Count: result.Count}
	if response.More = request.Limit > 0 && int64(len(keys)) > request.Limit; response.More {
		keys = keys[:request.Limit]
	}
	if response.Kvs = newKeyValues(keys); request.KeysOnly {
		for _, key := range response.Kvs {
			key.Value = nil
		}
	}
	return response
}

// isWithin takes a bound of 0 as absent.
func isWithin(revision, lowest, highest int64) bool {
	return revision >= lowest && (highest == 0 || revision <= highest)
}

func compareByTarget(target etcdserverpb.RangeRequest_SortTarget, a, b *wire.KeyVersion) int {
	switch target {
	case etcdserverpb.RangeRequest_VERSION:
		return cmp.Compare(a.Version, b.Version)
	case etcdserverpb.RangeRequest_CREATE:
		return cmp.Compare(a.CreateRevision, b.CreateRevision)
	case etcdserverpb.RangeRequest_MOD:
		return cmp.Compare(a.ModRevision, b.ModRevision)
	case etcdserverpb.RangeRequest_VALUE:
		return bytes.Compare(a.Value, b.Value)
	default:
		return bytes.Compare(a.Key, b.Key)
	}
}
