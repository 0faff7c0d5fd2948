package epochtrace

import (
	"fmt"
	"iter"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// partitionKey identifies a revision or an epoch of a partition.
type partitionKey struct {
	partition routing.Partition
	number    uint64
}

// Tracker follows the partition map, and checks that the controller never contradicts itself.
type Tracker struct {
	// Partitions holds the latest information that any controller member has sent.
	Partitions *routing.Table[*wire.PartitionInfo]
	revisions  map[partitionKey]*wire.PartitionInfo
	epochs     map[partitionKey]*wire.EpochInfo
	// incarnations is indexed like epochs.
	incarnations map[partitionKey]incarnationRevisions
	// isActivated is indexed like epochs.
	isActivated map[partitionKey]bool
	// IsRolledBack is set by the caller once the controller has lost commands. It may then publish an outdated record, and
	// begin a number again, which the nodes reject. A revision and an activated epoch must still have one content.
	IsRolledBack bool
}

// incarnationRevisions holds the highest revision in which an epoch has its owner's incarnation, and the lowest in which it has none, or 0.
type incarnationRevisions struct{ lastPresent, firstAbsent uint64 }

// NewTracker returns the Tracker of a cluster that is bootstrapped with partitionCount partitions.
func NewTracker(partitionCount int) *Tracker {
	return &Tracker{
		Partitions: routing.NewTable[*wire.PartitionInfo](routing.Layout(partitionCount)),
		revisions:  map[partitionKey]*wire.PartitionInfo{}, epochs: map[partitionKey]*wire.EpochInfo{},
		incarnations: map[partitionKey]incarnationRevisions{}, isActivated: map[partitionKey]bool{},
	}
}

// Revision is one state of a partition.
type Revision struct {
	// Info is nil if the Tracker had seen the revision before.
	Info *wire.PartitionInfo
	// IsLatest is set if Info has replaced Previous, which describes the partition or an ancestor, or is nil.
	IsLatest bool
	Previous *wire.PartitionInfo
}

// CountNewLearners returns the number of copies whose transfer the revision starts.
func (r Revision) CountNewLearners() int {
	if !r.IsLatest {
		return 0
	}
	return max(0, len(r.Info.Learners)-len(r.Previous.GetLearners()))
}

// BeginsEpoch reports whether the revision has a new target epoch.
func (r Revision) BeginsEpoch() bool {
	return r.IsLatest && r.Info.Target.GetNumber() > r.Previous.GetTarget().GetNumber()
}

// SupersedesEpoch reports whether the new target epoch replaces one that was never activated.
func (r Revision) SupersedesEpoch() bool {
	return r.BeginsEpoch() && r.Info.Active.GetNumber() < r.Previous.GetTarget().GetNumber()
}

// isSameEpoch permits one difference: the verification of a record can remove the owner's incarnation.
func isSameEpoch(a, b *wire.EpochInfo) bool {
	if a.OwnerIncarnation == 0 || b.OwnerIncarnation == 0 {
		a = a.CloneVT()
		a.OwnerIncarnation = b.OwnerIncarnation
	}
	return a.EqualVT(b)
}

// observeIncarnation returns an error if epoch has its owner's incarnation in a revision after one that removed it.
// One member's reply could then complete a seal again. Revisions arrive in any order.
func (t *Tracker) observeIncarnation(info *wire.PartitionInfo, epoch *wire.EpochInfo) error {
	key := partitionKey{routing.Partition(info.Partition), epoch.Number}
	revisions := t.incarnations[key]
	if epoch.OwnerIncarnation != 0 {
		revisions.lastPresent = max(revisions.lastPresent, info.Revision)
	} else if revisions.firstAbsent == 0 || info.Revision < revisions.firstAbsent {
		revisions.firstAbsent = info.Revision
	}
	t.incarnations[key] = revisions
	if revisions.firstAbsent != 0 && revisions.firstAbsent < revisions.lastPresent {
		return fmt.Errorf("an epoch of partition %d was issued twice: epoch %d has no owner's incarnation in revision %d, but one in revision %d",
			info.Partition, epoch.Number, revisions.firstAbsent, revisions.lastPresent)
	}
	return nil
}

// observeEpoch stores epoch, which is the active epoch or the target of info, or nil.
func (t *Tracker) observeEpoch(info *wire.PartitionInfo, epoch *wire.EpochInfo) error {
	key, isActive := partitionKey{routing.Partition(info.Partition), epoch.GetNumber()}, epoch == info.Active
	if epoch == nil || t.IsRolledBack && t.isActivated[key] && !isActive {
		return nil
	}
	known := t.epochs[key]
	if known != nil && !isSameEpoch(known, epoch) && (!t.IsRolledBack || t.isActivated[key]) {
		return fmt.Errorf("an epoch of partition %d was issued twice: %v and %v", key.partition, known, epoch)
	}
	if epoch.OwnerIncarnation != 0 || known == nil {
		t.epochs[key] = epoch
	}
	if t.isActivated[key] = t.isActivated[key] || isActive; t.IsRolledBack {
		return nil
	}
	return t.observeIncarnation(info, epoch)
}

// Observe stores a copy of info. It returns an error if info contradicts an earlier one.
func (t *Tracker) Observe(info *wire.PartitionInfo) (Revision, error) {
	id := routing.Partition(info.Partition)
	if known := t.revisions[partitionKey{id, info.Revision}]; known != nil {
		if !known.EqualVT(info) {
			return Revision{}, fmt.Errorf("one revision has two contents: %v and %v", known, info)
		}
		return Revision{}, nil
	}
	info = info.CloneVT()
	t.revisions[partitionKey{id, info.Revision}] = info
	for _, epoch := range []*wire.EpochInfo{info.Active, info.Target} {
		if err := t.observeEpoch(info, epoch); err != nil {
			return Revision{}, err
		}
	}
	_, previous, _ := t.Partitions.FindCovering(id)
	if t.IsRolledBack && info.Active.GetNumber() < previous.GetActive().GetNumber() {
		return Revision{Info: info, Previous: previous}, nil
	}
	isLatest := info.Revision > previous.GetRevision() && t.Partitions.Set(id, info)
	if isLatest && info.Active.GetNumber() < previous.GetActive().GetNumber() {
		return Revision{}, fmt.Errorf("the active epoch fell from %v to %v", previous, info)
	}
	return Revision{info, isLatest, previous}, nil
}

// FindEpoch returns an epoch of partition id or of its nearest ancestor that has one with number, or nil.
func (t *Tracker) FindEpoch(id routing.Partition, number uint64) (epoch *wire.EpochInfo) {
	for ; id > 0 && epoch == nil; id = id.Parent() {
		epoch = t.epochs[partitionKey{id, number}]
	}
	return epoch
}

// ListEpochs yields the epochs of all partitions, in no particular order.
func (t *Tracker) ListEpochs() iter.Seq2[routing.Partition, *wire.EpochInfo] {
	return func(yield func(routing.Partition, *wire.EpochInfo) bool) {
		for key, epoch := range t.epochs {
			if !yield(key.partition, epoch) {
				return
			}
		}
	}
}

// CountEpochs returns the number of epochs of all partitions.
func (t *Tracker) CountEpochs() int { return len(t.epochs) }
