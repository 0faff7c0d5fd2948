package mvcc

import (
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// IsFreeing reports whether the encoded wire.NamespaceWrite can only delete keys, leases, history or its namespace.
func IsFreeing(call []byte) bool {
	write := new(wire.NamespaceWrite)
	return decodeNestedCall(write, call) == nil && write.Creation == nil && write.Restore == nil && write.Grant == nil && !hasPut(write.Transaction)
}

func hasPut(transaction *wire.NamespaceTransaction) bool {
	isPut := func(operation *wire.NamespaceOperation) bool {
		return operation.Put != nil || hasPut(operation.Transaction)
	}
	return slices.ContainsFunc(transaction.GetSuccess(), isPut) || slices.ContainsFunc(transaction.GetFailure(), isPut)
}
