package etcdapi

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/internal/wire"
)

// maxTransactionOperations is etcd's default. A nested transaction may have what the levels above it leave.
const maxTransactionOperations = 128

// transactionConverter checks a transaction as etcd does, and returns it in the owner's form.
type transactionConverter struct {
	// writeCount counts the puts and deletions in all branches.
	writeCount int
}

func (c *transactionConverter) convertTransaction(request *etcdserverpb.TxnRequest, maxCount int) (_ *wire.NamespaceTransaction, err error) {
	count := max(len(request.Compare), len(request.Success), len(request.Failure))
	if count > maxCount {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	transaction := &wire.NamespaceTransaction{Comparisons: make([]*wire.NamespaceComparison, len(request.Compare))}
	for index, comparison := range request.Compare {
		if transaction.Comparisons[index], err = convertComparison(comparison); err != nil {
			return nil, err
		}
	}
	if transaction.Success, err = c.convertBranch(request.Success, maxCount-count); err != nil {
		return nil, err
	}
	transaction.Failure, err = c.convertBranch(request.Failure, maxCount-count)
	return transaction, err
}

func convertComparison(comparison *etcdserverpb.Compare) (*wire.NamespaceComparison, error) {
	if len(comparison.Key) == 0 {
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	converted := &wire.NamespaceComparison{
		Keys:   &wire.KeyRange{Key: comparison.Key, End: comparison.RangeEnd},
		Target: wire.NamespaceComparison_Target(comparison.Target), Relation: wire.NamespaceComparison_Relation(comparison.Result),
	}
	// An operand for another target counts as 0.
	switch comparison.Target {
	case etcdserverpb.Compare_VERSION:
		converted.Number = comparison.GetVersion()
	case etcdserverpb.Compare_CREATE:
		converted.Number = comparison.GetCreateRevision()
	case etcdserverpb.Compare_MOD:
		converted.Number = comparison.GetModRevision()
	case etcdserverpb.Compare_LEASE:
		converted.Number = comparison.GetLease()
	case etcdserverpb.Compare_VALUE:
		converted.Value = comparison.GetValue()
	default:
		return nil, status.Errorf(codes.Unimplemented, "epochkv: comparison target %d is not implemented", comparison.Target)
	}
	if etcdserverpb.Compare_CompareResult_name[int32(comparison.Result)] == "" {
		return nil, status.Errorf(codes.Unimplemented, "epochkv: comparison result %d is not implemented", comparison.Result)
	}
	return converted, nil
}

func (c *transactionConverter) convertBranch(requests []*etcdserverpb.RequestOp, maxNestedCount int) (_ []*wire.NamespaceOperation, err error) {
	operations := make([]*wire.NamespaceOperation, len(requests))
	for index, request := range requests {
		operation := new(wire.NamespaceOperation)
		switch request := request.Request.(type) {
		case *etcdserverpb.RequestOp_RequestRange:
			operation.Scan, err = convertRange(request.RequestRange)
		case *etcdserverpb.RequestOp_RequestPut:
			c.writeCount++
			operation.Put, err = convertPut(request.RequestPut)
		case *etcdserverpb.RequestOp_RequestDeleteRange:
			c.writeCount++
			operation.Deletion, err = convertDeletion(request.RequestDeleteRange)
		case *etcdserverpb.RequestOp_RequestTxn:
			operation.Transaction, err = c.convertTransaction(request.RequestTxn, maxNestedCount)
		default:
			err = rpctypes.ErrGRPCKeyNotFound
		}
		if operations[index] = operation; err != nil {
			return nil, err
		}
	}
	return operations, nil
}

func hasRevisionFilter(request *etcdserverpb.RangeRequest) bool {
	return cmp.Or(request.MinModRevision, request.MaxModRevision, request.MinCreateRevision, request.MaxCreateRevision) != 0
}

// convertRange returns the scan from whose keys newRangeResponse selects. Like etcd, it applies the limit before the sort
// if request has a sort target but no order.
func convertRange(request *etcdserverpb.RangeRequest) (*wire.NamespaceScan, error) {
	if len(request.Key) == 0 {
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	if etcdserverpb.RangeRequest_SortOrder_name[int32(request.SortOrder)] == "" ||
		etcdserverpb.RangeRequest_SortTarget_name[int32(request.SortTarget)] == "" {
		return nil, rpctypes.ErrGRPCInvalidSortOption
	}
	scan := &wire.NamespaceScan{
		Keys: &wire.KeyRange{Key: request.Key, End: request.RangeEnd}, Revision: request.Revision, Limit: math.MaxInt64,
		OmitsValues:  request.KeysOnly && request.SortTarget != etcdserverpb.RangeRequest_VALUE,
		IsByCreation: request.SortTarget == etcdserverpb.RangeRequest_CREATE || request.SortTarget == etcdserverpb.RangeRequest_MOD || hasRevisionFilter(request),
	}
	if request.CountOnly {
		scan.Limit = 0
	} else if request.Limit > 0 && (request.SortOrder == etcdserverpb.RangeRequest_NONE || isInKeyOrder(request)) && !hasRevisionFilter(request) {
		scan.Limit = min(request.Limit, math.MaxInt64-1) + 1
	}
	return scan, nil
}

func isInKeyOrder(request *etcdserverpb.RangeRequest) bool {
	return request.SortTarget == etcdserverpb.RangeRequest_KEY && request.SortOrder != etcdserverpb.RangeRequest_DESCEND
}

func convertPut(request *etcdserverpb.PutRequest) (*wire.NamespacePut, error) {
	switch {
	case len(request.Key) == 0:
		return nil, rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) > 0:
		return nil, rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return nil, rpctypes.ErrGRPCLeaseProvided
	}
	return &wire.NamespacePut{
		Key: request.Key, Value: request.Value, Lease: request.Lease,
		ReturnsPrevious: request.PrevKv, KeepsValue: request.IgnoreValue, KeepsLease: request.IgnoreLease,
	}, nil
}

func convertDeletion(request *etcdserverpb.DeleteRangeRequest) (*wire.NamespaceDeletion, error) {
	if len(request.Key) == 0 {
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	return &wire.NamespaceDeletion{Keys: &wire.KeyRange{Key: request.Key, End: request.RangeEnd}, ReturnsPrevious: request.PrevKv}, nil
}

// writeSet holds the keys that some operations can put and delete.
type writeSet struct {
	putKeys map[string]bool
	deleted []*wire.KeyRange
}

// conflictsWithPut ignores a deletion without an end, as etcd does.
func (s *writeSet) conflictsWithPut(key string) bool {
	return s.putKeys[key] ||
		slices.ContainsFunc(s.deleted, func(keys *wire.KeyRange) bool { return !keys.IsUnbounded() && keys.Contains([]byte(key)) })
}

// checkOverlaps rejects a transaction in which a branch puts a key twice, or puts a key that it deletes.
// It returns the writes of both branches.
func checkOverlaps(transaction *wire.NamespaceTransaction) (writeSet, error) {
	success, successErr := checkBranchOverlaps(transaction.Success)
	failure, failureErr := checkBranchOverlaps(transaction.Failure)
	maps.Copy(success.putKeys, failure.putKeys)
	return writeSet{success.putKeys, append(success.deleted, failure.deleted...)}, cmp.Or(successErr, failureErr)
}

// checkBranchOverlaps compares a nested transaction's puts only with the deletions of the branch itself and of the
// earlier nested transactions, as etcd does.
func checkBranchOverlaps(operations []*wire.NamespaceOperation) (writeSet, error) {
	writes := writeSet{putKeys: map[string]bool{}}
	for _, operation := range operations {
		if operation.Deletion != nil {
			writes.deleted = append(writes.deleted, operation.Deletion.Keys)
		}
	}
	for _, operation := range operations {
		if operation.Transaction == nil {
			continue
		}
		nested, err := checkOverlaps(operation.Transaction)
		if err != nil || slices.ContainsFunc(slices.Collect(maps.Keys(nested.putKeys)), writes.conflictsWithPut) {
			return writes, rpctypes.ErrGRPCDuplicateKey
		}
		maps.Copy(writes.putKeys, nested.putKeys)
		writes.deleted = append(writes.deleted, nested.deleted...)
	}
	for _, operation := range operations {
		if operation.Put == nil {
			continue
		}
		if writes.conflictsWithPut(string(operation.Put.Key)) {
			return writes, rpctypes.ErrGRPCDuplicateKey
		}
		writes.putKeys[string(operation.Put.Key)] = true
	}
	return writes, nil
}
