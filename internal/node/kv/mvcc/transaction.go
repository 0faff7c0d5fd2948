package mvcc

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// Limits that etcd does not have. Each bounds the size of a log entry, and the time for which a call takes its thread.
const (
	// MaxKeyBytes bounds a key.
	MaxKeyBytes = api.MaxKeyBytes
	// MaxBulkKeyCount and MaxBulkKeyBytes bound the keys of one lease, and those that one transaction deletes or compares.
	MaxBulkKeyCount = 10_000
	MaxBulkKeyBytes = 1 << 20
	// maxWrittenBytes bounds the keys and values that a transaction stores, including the values that it keeps.
	maxWrittenBytes = api.MaxTransactionBytes
	// MaxOperationCount bounds the operations that a transaction runs, with all nested transactions.
	MaxOperationCount = 8192
	// maxCheckedBytes bounds the stored values that a transaction compares, or reads for a put that keeps a value or a lease.
	maxCheckedBytes = 64 << 20
	// From maxSkippedCount records with an uncommitted deletion on, a transaction starts no comparison or deletion of a range.
	maxSkippedCount = 1 << 16
)

// keySetSize is the number and the total length of some keys.
type keySetSize struct{ count, byteCount int }

func (s *keySetSize) add(key []byte, sign int) {
	s.count += sign
	s.byteCount += sign * len(key)
}

func (s keySetSize) check(description string) *failure {
	if s.count <= MaxBulkKeyCount && s.byteCount <= MaxBulkKeyBytes {
		return nil
	}
	return newInvalidFailure("%s would exceed the limit of %d keys, or of %d bytes of keys", description, MaxBulkKeyCount, MaxBulkKeyBytes)
}

// plannedLeaseSizes holds the sizes that leases would have after a call. Their limit bounds the entry of an expiry.
type plannedLeaseSizes map[int64]keySetSize

func (s *plannedLeaseSizes) addKey(n *namespace, id int64, key []byte) *failure {
	size, isKnown := (*s)[id]
	if !isKnown {
		size = n.getLeaseSize(id)
	}
	if size.add(key, 1); *s == nil {
		*s = plannedLeaseSizes{}
	}
	(*s)[id] = size
	return size.check("the keys of the lease")
}

// transactionPlan finds every failure of a transaction before its first write. As in etcd, all comparisons and checks,
// the nested ones too, see the state before the transaction.
type transactionPlan struct {
	*namespace
	mayWrite bool
	// hasEndedGuard is set if a comparison, other than that of a compare-and-swap, has read a key whose lease is not live.
	hasEndedGuard bool
	// kept holds the state before the transaction of each put that keeps the value or the lease.
	kept                         map[*wire.NamespacePut]*wire.KeyVersion
	leaseSizes                   plannedLeaseSizes
	compared, deleted            keySetSize
	writtenBytes, operationCount int
}

func (n *namespace) runTransaction(transaction *wire.NamespaceTransaction, mayWrite bool) (*wire.OperationResult, *failure) {
	plan, result := transactionPlan{namespace: n, mayWrite: mayWrite}, new(wire.OperationResult)
	if failed := plan.addTransaction(transaction, result); failed != nil {
		return nil, failed
	}
	// Such a key proves no lock: its holder can have had a successor. An acquisition that finds its own key writes nothing.
	if plan.hasEndedGuard && (plan.writtenBytes > 0 || plan.deleted.count > 0 || n.hasPutWithEndedLease(transaction)) {
		return nil, failureNoLease
	}
	if plan.writtenBytes > 0 && !n.hasSpace(plan.writtenBytes) {
		return nil, failureNoSpace
	}
	plan.execute(transaction, result)
	return result, nil
}

// hasPutWithEndedLease reports whether any branch of transaction, which may be nil, puts a key with a lease that exists but is not live.
func (n *namespace) hasPutWithEndedLease(transaction *wire.NamespaceTransaction) bool {
	hasPut := func(operation *wire.NamespaceOperation) bool {
		if lease := operation.GetPut().GetLease(); lease != 0 {
			return n.getLiveLeaseTTL(lease) == 0 && n.getLeaseTTL(lease) != 0
		}
		return n.hasPutWithEndedLease(operation.GetTransaction())
	}
	return slices.ContainsFunc(transaction.GetSuccess(), hasPut) || slices.ContainsFunc(transaction.GetFailure(), hasPut)
}

func getBranch(transaction *wire.NamespaceTransaction, result *wire.OperationResult) []*wire.NamespaceOperation {
	if result.HasSucceeded {
		return transaction.Success
	}
	return transaction.Failure
}

// addTransaction chooses the branch of transaction, checks it, and gives result an element for each of its operations.
func (p *transactionPlan) addTransaction(transaction *wire.NamespaceTransaction, result *wire.OperationResult) *failure {
	result.HasSucceeded = true
	for _, comparison := range transaction.Comparisons {
		result.HasSucceeded = result.HasSucceeded && p.isSatisfied(comparison)
	}
	branch := getBranch(transaction, result)
	if p.operationCount += len(branch); p.operationCount > MaxOperationCount {
		return newInvalidFailure("the transaction has more than %d operations", MaxOperationCount)
	}
	failed := cmp.Or(p.compared.check("the comparisons of the transaction"), p.checkReadBytes())
	for index := 0; index < len(branch) && failed == nil; index++ {
		result.Results = append(result.Results, new(wire.OperationResult))
		switch operation := branch[index]; {
		case operation.Transaction != nil:
			failed = p.addTransaction(operation.Transaction, result.Results[index])
		case operation.Scan != nil:
			failed = p.checkScan(operation.Scan)
		case operation.Put != nil && p.mayWrite:
			failed = p.addPut(operation.Put)
		case operation.Deletion != nil && p.mayWrite:
			failed = p.addDeletion(operation.Deletion)
		default:
			failed = newInvalidFailure("operation %d is empty, or is a write in a read", index)
		}
	}
	return failed
}

func (p *transactionPlan) checkReadBytes() *failure {
	if p.readBytes <= maxCheckedBytes {
		return nil
	}
	return newInvalidFailure("the values that the transaction compares or keeps would exceed the limit of %d bytes", maxCheckedBytes)
}

// ascendWholeRange is ascendLiveKeys for a range that can have no remainder. Beyond maxSkippedCount it abandons the call.
func (p *transactionPlan) ascendWholeRange(keys *wire.KeyRange) iter.Seq2[[]byte, *wire.KeyVersion] {
	if p.SkippedCount >= maxSkippedCount && len(keys.GetEnd()) > 0 {
		p.IsAbandoned, keys = true, nil
	}
	return p.ascendLiveKeys(keys)
}

// isSatisfied reports whether comparison holds for every key in its range. An empty range counts as one absent key.
func (p *transactionPlan) isSatisfied(comparison *wire.NamespaceComparison) bool {
	isEmpty := true
	for key, last := range p.ascendWholeRange(comparison.Keys) {
		if comparison.Target == wire.NamespaceComparison_VALUE {
			last = p.mustGetChange(last.Sequence)
		}
		if p.mayWrite && last.Lease != 0 && comparison.Target != wire.NamespaceComparison_MOD_REVISION && p.getLiveLeaseTTL(last.Lease) == 0 {
			p.hasEndedGuard = true
		}
		p.compared.add(key, 1)
		if isEmpty = false; !compareKey(comparison, last) || p.compared.count > MaxBulkKeyCount || p.readBytes > maxCheckedBytes {
			return false
		}
	}
	return !isEmpty || comparison.Target != wire.NamespaceComparison_VALUE && compareKey(comparison, nil)
}

func compareKey(comparison *wire.NamespaceComparison, key *wire.KeyVersion) bool {
	var order int
	switch comparison.Target {
	case wire.NamespaceComparison_VERSION:
		order = cmp.Compare(key.GetVersion(), comparison.Number)
	case wire.NamespaceComparison_CREATE_REVISION:
		order = cmp.Compare(key.GetCreateRevision(), comparison.Number)
	case wire.NamespaceComparison_MOD_REVISION:
		order = cmp.Compare(key.GetModRevision(), comparison.Number)
	case wire.NamespaceComparison_LEASE:
		order = cmp.Compare(key.GetLease(), comparison.Number)
	case wire.NamespaceComparison_VALUE:
		order = bytes.Compare(key.GetValue(), comparison.Value)
	}
	switch comparison.Relation {
	case wire.NamespaceComparison_GREATER:
		return order > 0
	case wire.NamespaceComparison_LESS:
		return order < 0
	case wire.NamespaceComparison_NOT_EQUAL:
		return order != 0
	default:
		return order == 0
	}
}

func (p *transactionPlan) addPut(put *wire.NamespacePut) *failure {
	if len(put.Key) == 0 || len(put.Key) > MaxKeyBytes {
		return newInvalidFailure("the key has %d bytes, expected 1 to %d", len(put.Key), MaxKeyBytes)
	}
	if put.Lease != 0 && p.getLiveLeaseTTL(put.Lease) == 0 {
		return failureNoLease
	}
	p.writtenBytes += len(put.Key) + len(put.Value)
	if put.KeepsValue || put.KeepsLease {
		last := p.getLiveKey(put.Key)
		if last == nil {
			return failureNoKey
		}
		if p.kept == nil {
			p.kept = map[*wire.NamespacePut]*wire.KeyVersion{}
		}
		if p.kept[put] = p.mustGetChange(last.Sequence); put.KeepsValue {
			p.writtenBytes += len(p.kept[put].Value)
		}
		if failed := p.checkReadBytes(); failed != nil {
			return failed
		}
	}
	if p.writtenBytes > maxWrittenBytes {
		return newInvalidFailure("the transaction would store more than %d bytes", maxWrittenBytes)
	}
	if put.Lease == 0 || p.getLiveKey(put.Key).GetLease() == put.Lease {
		return nil
	}
	return p.leaseSizes.addKey(p.namespace, put.Lease, put.Key)
}

func (p *transactionPlan) addDeletion(deletion *wire.NamespaceDeletion) *failure {
	for key := range p.ascendWholeRange(deletion.Keys) {
		p.deleted.add(key, 1)
		if failed := p.deleted.check("the keys that one call deletes"); failed != nil {
			return failed
		}
	}
	return nil
}

// execute runs the branch that addTransaction has chosen. It cannot fail.
func (p *transactionPlan) execute(transaction *wire.NamespaceTransaction, result *wire.OperationResult) {
	for index, operation := range getBranch(transaction, result) {
		operationResult := result.Results[index]
		switch {
		case operation.Transaction != nil:
			p.execute(operation.Transaction, operationResult)
		case operation.Scan != nil:
			p.scan(operation.Scan, operationResult)
		case operation.Put != nil:
			p.executePut(operation.Put, operationResult)
		default:
			p.executeDeletion(operation.Deletion, operationResult)
		}
		operationResult.Revision = p.head.Revision
	}
}

func (p *transactionPlan) executePut(put *wire.NamespacePut, result *wire.OperationResult) {
	if put.ReturnsPrevious {
		p.scan(&wire.NamespaceScan{Keys: &wire.KeyRange{Key: put.Key}, Limit: 1}, result)
	}
	value, lease := put.Value, put.Lease
	if put.KeepsValue {
		value = p.kept[put].Value
	}
	if put.KeepsLease {
		lease = p.kept[put].Lease
	}
	p.putKey(put.Key, value, lease, p.getLastChange(put.Key))
}

func (p *transactionPlan) executeDeletion(deletion *wire.NamespaceDeletion, result *wire.OperationResult) {
	if deletion.ReturnsPrevious {
		p.scan(&wire.NamespaceScan{Keys: deletion.Keys, Limit: math.MaxInt64}, result)
	}
	var keys [][]byte
	for key := range p.ascendWholeRange(deletion.Keys) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		p.deleteKey(key)
	}
	result.DeletedCount = int64(len(keys))
}
