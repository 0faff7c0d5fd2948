package mvcc

import (
	"bytes"
	"iter"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxVisitCount bounds the keys and changes that the scans of one call visit, because other partitions share its thread.
	maxVisitCount = 4096
	// Reading a change counts as a further visit for each bytesPerVisit, and so does each record that Ascend skips.
	bytesPerVisit = 4 << 10
	// resultOverheadBytes estimates the encoding of a wire.KeyVersion without its key and value.
	resultOverheadBytes = 24
)

// budget is what the scans of a call may still spend. The last step can exceed it.
type budget struct{ visitCount, resultBytes int }

func newBudget(resultBytes int) budget { return budget{maxVisitCount, resultBytes} }

func (b *budget) chargeResult(change *wire.KeyVersion) {
	b.resultBytes -= len(change.Key) + len(change.Value) + resultOverheadBytes
}

// ascendLiveKeys yields each existing key in keys with its last change, which lacks the key and the value.
func (n *namespace) ascendLiveKeys(keys *wire.KeyRange) iter.Seq2[[]byte, *wire.KeyVersion] {
	return n.ascendIndex(kindKey, keys)
}

// ascendIndex yields the records of kindKey or kindTombstone in keys. A change is valid until the next one is yielded.
func (n *namespace) ascendIndex(indexKind kind, keys *wire.KeyRange) iter.Seq2[[]byte, *wire.KeyVersion] {
	return func(yield func([]byte, *wire.KeyVersion) bool) {
		if len(keys.GetEnd()) == 0 {
			if last := n.getLastChange(keys.GetKey()); last != nil && getIndexKind(last) == indexKind {
				yield(keys.GetKey(), last)
			}
			return
		}
		end := keys.End
		if keys.IsUnbounded() {
			end = nil
		}
		var last wire.KeyVersion
		for key, encoded := range n.ascend(n.getKey(indexKind, keys.Key, 0), end) {
			last = wire.KeyVersion{EarlierSequences: last.EarlierSequences[:0]}
			if mustDecode(&last, encoded); !yield(key.Name, &last) {
				return
			}
		}
	}
}

// ascendAllKeys is ascendLiveKeys with the deleted keys that no sweep has removed.
func (n *namespace) ascendAllKeys(keys *wire.KeyRange) iter.Seq2[[]byte, *wire.KeyVersion] {
	return func(yield func([]byte, *wire.KeyVersion) bool) {
		nextTombstone, stop := iter.Pull2(n.ascendIndex(kindTombstone, keys))
		defer stop()
		deletedKey, deletion, hasTombstone := nextTombstone()
		// yieldTombstones yields those below end, or all if it is nil.
		yieldTombstones := func(end []byte) bool {
			for ; hasTombstone && (end == nil || bytes.Compare(deletedKey, end) < 0); deletedKey, deletion, hasTombstone = nextTombstone() {
				if !yield(deletedKey, deletion) {
					return false
				}
			}
			return true
		}
		for key, last := range n.ascendLiveKeys(keys) {
			if !yieldTombstones(key) || !yield(key, last) {
				return
			}
		}
		yieldTombstones(nil)
	}
}

func (n *namespace) checkScan(scan *wire.NamespaceScan) *failure {
	switch {
	case scan.Revision > n.head.Revision || scan.Sequence > n.head.Sequence && scan.Revision >= n.head.CompactRevision:
		return failureFutureRevision
	case (scan.Revision != 0 || scan.Sequence != 0) && scan.Revision < n.head.CompactRevision:
		return failureCompacted
	default:
		return nil
	}
}

// scan fills result as far as the budget allows, and leaves the rest to result.Remainder.
func (n *namespace) scan(scan *wire.NamespaceScan, result *wire.OperationResult) {
	revision, sequence := scan.Revision, scan.Sequence
	switch {
	case sequence != 0:
	case revision > 0:
		if n.budget.visitCount <= 0 {
			result.Remainder = scan
			return
		}
		sequence = n.findSequence(revision+1) - 1
	case n.hasChanges:
		revision, sequence = n.head.Revision-1, n.head.Sequence
	default:
		revision, sequence = n.head.Revision, n.head.Sequence
	}
	setRemainder := func(keys *wire.KeyRange) {
		result.Remainder = &wire.NamespaceScan{
			Keys: keys, Revision: revision, Sequence: sequence, Limit: max(scan.Limit-result.Count, 0), OmitsValues: scan.OmitsValues,
		}
	}
	if sequence == 0 {
		return
	}
	if n.budget.visitCount <= 0 {
		setRemainder(scan.Keys)
		return
	}
	ascend := n.ascendLiveKeys
	if sequence < n.head.DeletionSequence {
		ascend = n.ascendAllKeys
	}
	hasStarted, initialSkippedCount := false, n.SkippedCount
	defer func() { n.budget.visitCount -= n.SkippedCount - initialSkippedCount }()
	for key, last := range ascend(scan.Keys) {
		remainingCount := max(scan.Limit-result.Count, 0)
		if n.budget.visitCount <= 0 || remainingCount > 0 && n.budget.resultBytes <= 0 {
			// Only a scan that exhausts the budget names a stored key, so the call's size bounds the other remainders.
			if setRemainder(scan.Keys); hasStarted {
				result.Remainder.Keys = &wire.KeyRange{Key: key, End: scan.Keys.GetEnd()}
			}
			return
		}
		hasStarted = true
		n.budget.visitCount--
		change := n.rewind(last, sequence)
		if !isLive(change) {
			continue
		}
		if result.Count++; remainingCount > 0 {
			if change == last {
				change = n.mustGetChange(last.Sequence)
			}
			if scan.OmitsValues {
				change.Value = nil
			}
			n.budget.chargeResult(change)
			result.Keys = append(result.Keys, stripLinks(change))
		}
	}
}

// readEvents adds the next events of watch to result, as far as the budget allows.
func (n *namespace) readEvents(watch *wire.NamespaceWatch, result *wire.NamespaceResult) *failure {
	floor := max(n.head.CompactRevision, n.head.FloorRevision)
	if watch.AcceptsCompacted {
		floor = n.head.FloorRevision
	}
	sequence, revision := watch.FirstSequence, watch.FirstRevision
	if revision < floor || sequence != 0 && sequence < n.head.FloorSequence {
		return failureCompacted
	}
	if watch.AcceptsCompacted {
		n.recordWatchedRevision(revision)
	}
	if sequence == 0 {
		sequence = n.findSequence(revision)
		n.budget.visitCount = maxVisitCount // The search must leave room for the first change.
	}
	for ; sequence <= n.head.Sequence; sequence++ {
		change := n.mustGetChange(sequence)
		if n.budget.visitCount--; n.budget.visitCount < 0 || n.budget.resultBytes <= 0 {
			if result.NextRevision = change.ModRevision; change.ModRevision == revision {
				result.NextSequence = sequence
			}
			return nil
		}
		if revision = change.ModRevision; !watch.Keys.Contains(change.Key) {
			continue
		}
		event := &wire.NamespaceEvent{}
		if !watch.OmitsPrevious && (revision > floor || watch.AcceptsCompacted) && change.CreateRevision != revision {
			event.Previous = n.findStateBeforeRevision(change)
		}
		n.budget.chargeResult(change)
		event.Current, result.Events = stripLinks(change), append(result.Events, event)
	}
	result.NextRevision = max(n.head.Revision+1, watch.FirstRevision)
	return nil
}

// findStateBeforeRevision returns the key of change as it was in the revision before that of change, or nil.
func (n *namespace) findStateBeforeRevision(change *wire.KeyVersion) *wire.KeyVersion {
	previous := change
	for previous != nil && previous.ModRevision == change.ModRevision {
		n.budget.visitCount--
		previous = n.getPredecessor(previous)
	}
	if !isLive(previous) {
		return nil
	}
	n.budget.chargeResult(previous)
	return stripLinks(previous)
}
