package mvcc

import "google.golang.org/protobuf/encoding/protowire"

// The decoder recurses without a limit, and allocates about 100 bytes for an element of 2. So a large call is checked first.
const (
	maxUncheckedCallBytes = 4 << 10
	// maxNestingDepth is twice what etcd accepts.
	maxNestingDepth = 256
	// maxElementCount bounds the comparisons and operations in all branches.
	maxElementCount = 1 << 17
)

// The field numbers that lead from a wire.NamespaceWrite or a wire.NamespaceRead to its nested transactions.
const (
	callTransactionField      = 1
	comparisonsField          = 1
	operationTransactionField = 4
)

// nestingCheck counts the elements of a call's transactions.
type nestingCheck struct{ elementCount int }

func checkNesting(call []byte) *failure {
	if len(call) > maxUncheckedCallBytes && !new(nestingCheck).isWithinLimits(call, callTransactionField, 1) {
		return newInvalidFailure("the call is malformed, or has more than %d levels of transactions, or more than %d comparisons and operations",
			maxNestingDepth, maxElementCount)
	}
	return nil
}

// isWithinLimits checks the transactions in field of the encoded message, which are at depth.
func (c *nestingCheck) isWithinLimits(message []byte, field protowire.Number, depth int) bool {
	return visitMessages(message, func(number protowire.Number, transaction []byte) bool {
		return number != field || depth <= maxNestingDepth && visitMessages(transaction, func(number protowire.Number, element []byte) bool {
			c.elementCount++
			return c.elementCount <= maxElementCount && (number == comparisonsField || c.isWithinLimits(element, operationTransactionField, depth+1))
		})
	})
}

// visitMessages visits the length-delimited fields of message, and reports whether it is well formed and visit has accepted
// them all.
func visitMessages(message []byte, visit func(protowire.Number, []byte) bool) bool {
	for len(message) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			return false
		}
		if wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(message)
			if content, _ := protowire.ConsumeBytes(message[tagBytes:]); !visit(number, content) {
				return false
			}
		}
		message = message[fieldBytes:]
	}
	return true
}
