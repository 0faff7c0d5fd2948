package mvcc

import (
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// IsFreeing reports whether the encoded wire.NamespaceWrite adds no key, lease or namespace.
func IsFreeing(call []byte) bool {
	write := new(wire.NamespaceWrite)
	return decodeNestedCall(write, call) == nil && write.Creation == nil && write.Restore == nil && write.Grant == nil &&
		!hasOperation(write.Transaction, func(operation *wire.NamespaceOperation) bool { return operation.Put != nil })
}

// ReadsQueue reports whether the encoded wire.NamespaceRead can tell a waiter that it holds a lock, or leads an election.
func ReadsQueue(call []byte) bool {
	read := new(wire.NamespaceRead)
	return decodeNestedCall(read, call) == nil && HasQueueScan(read.Transaction)
}

// HasQueueScan reports whether any branch of transaction has a scan with IsByCreation.
func HasQueueScan(transaction *wire.NamespaceTransaction) bool {
	return hasOperation(transaction, func(operation *wire.NamespaceOperation) bool { return operation.Scan.GetIsByCreation() })
}

// hasOperation reports whether any branch of transaction, which can be nil, has an operation that matches.
func hasOperation(transaction *wire.NamespaceTransaction, matches func(*wire.NamespaceOperation) bool) bool {
	hasMatch := func(operation *wire.NamespaceOperation) bool {
		return matches(operation) || hasOperation(operation.Transaction, matches)
	}
	return slices.ContainsFunc(transaction.GetSuccess(), hasMatch) || slices.ContainsFunc(transaction.GetFailure(), hasMatch)
}
