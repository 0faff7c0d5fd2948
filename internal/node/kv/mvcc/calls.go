package mvcc

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/wire"
)

// Bounds on the keys and values in one result. A scan leaves the rest to further reads.
const (
	maxReadResultBytes = 1 << 20
	// maxWriteResultBytes is lower, because the result is stored for the write's retries.
	maxWriteResultBytes = 4 << 10
)

// failure is the reason for which a call has had no effect.
type failure struct {
	code    wire.NamespaceFailure
	message string
}

var (
	failureNoNamespace     = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE}
	failureNamespaceExists = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_NAMESPACE_EXISTS}
	failureNoSpace         = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_NO_SPACE}
	failureCompacted       = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED}
	failureFutureRevision  = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_FUTURE_REVISION}
	failureNoKey           = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_NO_KEY}
	failureNoLease         = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_NO_LEASE}
	failureLeaseExists     = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_LEASE_EXISTS}
	failureTTLTooLarge     = &failure{code: wire.NamespaceFailure_NAMESPACE_FAILURE_TTL_TOO_LARGE}
)

func newInvalidFailure(format string, arguments ...any) *failure {
	return &failure{wire.NamespaceFailure_NAMESPACE_FAILURE_INVALID, fmt.Sprintf(format, arguments...)}
}

type decodable interface{ UnmarshalVTUnsafe([]byte) error }

// decodeNestedCall is decodeCall for a message with a transaction.
func decodeNestedCall(message decodable, call []byte) *failure {
	if failed := checkNesting(call); failed != nil {
		return failed
	}
	return decodeCall(message, call)
}

func decodeCall(message decodable, call []byte) *failure {
	if err := message.UnmarshalVTUnsafe(call); err != nil {
		return newInvalidFailure("the call of %d bytes is no %T: %v", len(call), message, err)
	}
	return nil
}

func (n *namespace) encodeResult(result *wire.NamespaceResult, failed *failure) []byte {
	if result.Revision = n.head.Revision; failed != nil {
		result.Failure, result.Message = failed.code, failed.message
	}
	return n.encode(result)
}

// Write evaluates an encoded wire.NamespaceWrite for the namespace with tag, and returns the encoded wire.NamespaceResult.
// A call that fails writes no record.
func Write(partition *Partition, tag, call []byte) []byte {
	n, write, result := openNamespace(partition, tag), new(wire.NamespaceWrite), new(wire.NamespaceResult)
	n.budget = newBudget(maxWriteResultBytes)
	failed := decodeNestedCall(write, call)
	switch {
	case failed != nil:
	case write.Creation != nil:
		failed, result.Head = n.create(write.Creation), &n.head
	case write.Restore != nil:
		failed = n.restore(write.Restore)
	case !n.exists():
		failed = failureNoNamespace
	case write.Transaction != nil:
		result.Transaction, failed = n.runTransaction(write.Transaction, true)
	case write.Grant != nil:
		result.Leases, failed = n.grantLease(write.Grant)
	case write.RevokedLease != nil:
		failed = n.revokeLease(*write.RevokedLease)
	case write.CompactRevision != nil:
		failed = n.compact(*write.CompactRevision)
	case write.Update != nil:
		failed, result.Head = n.updateSettings(write.Update), &n.head
	case write.IsDeletion:
		n.head.IsDeleted, result.Head = true, &n.head
		n.scheduleSweep()
	default:
		failed = newInvalidFailure("the write has no known field")
	}
	if failed == nil && (write.Transaction == nil || n.hasChanges) {
		n.finishWrite()
	}
	return n.encodeResult(result, failed)
}

func (n *namespace) finishWrite() {
	n.compactRetainedRevisions()
	n.saveHead()
}

// Read is Write for a wire.NamespaceRead.
func Read(partition *Partition, tag, call []byte) []byte {
	n, read, result := openNamespace(partition, tag), new(wire.NamespaceRead), new(wire.NamespaceResult)
	n.budget = newBudget(maxReadResultBytes)
	failed := decodeNestedCall(read, call)
	switch {
	case failed != nil:
	case !n.exists():
		failed, result.Head = failureNoNamespace, &n.head
	case read.Transaction != nil:
		result.Transaction, failed = n.runTransaction(read.Transaction, false)
	case read.Lease != nil:
		result.Leases, failed = n.describeLease(*read.Lease, read.WithLeaseKeys)
	case read.FirstLease != nil:
		result.Leases, result.HasMoreLeases = n.listLeases(*read.FirstLease)
	default:
		result.Head = &n.head
	}
	if failed == nil && read.MaxResultBytes != 0 && result.SizeVT() > int(read.MaxResultBytes) {
		result = &wire.NamespaceResult{IsOmitted: true}
	}
	return n.encodeResult(result, failed)
}

// KeepAlive is Write for a wire.NamespaceLease, whose TTL it restarts. It takes no revision.
func KeepAlive(partition *Partition, tag, call []byte) []byte {
	n, lease, result := openNamespace(partition, tag), new(wire.NamespaceLease), new(wire.NamespaceResult)
	failed := decodeCall(lease, call)
	switch {
	case failed != nil:
	case !n.exists():
		failed = failureNoNamespace
	default:
		result.Leases, failed = n.renewLease(lease.Id)
	}
	return n.encodeResult(result, failed)
}

// Watch is Read for a wire.NamespaceWatch. isFinal is false if the namespace has no revision that the caller lacks.
func Watch(partition *Partition, tag, call []byte) (encoded []byte, isFinal bool) {
	n, watch := openNamespace(partition, tag), new(wire.NamespaceWatch)
	n.budget = newBudget(maxReadResultBytes)
	result := &wire.NamespaceResult{Head: &n.head}
	failed := decodeCall(watch, call)
	switch {
	case failed != nil:
	case !n.exists() || watch.NamespaceId != 0 && watch.NamespaceId != n.head.Id:
		failed = failureNoNamespace
	default:
		failed = n.readEvents(watch, result)
	}
	return n.encodeResult(result, failed), failed != nil || watch.FirstRevision <= n.head.Revision
}
