package replication

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// adoption is a new owner's progress through the seal and the fetch.
type adoption struct {
	replies []sealReply
	// pendingMoves holds the epochs with other members that the replies show to have begun since the active one.
	pendingMoves []*wire.EpochInfo
	// best is the highest position in the replies, and source the member that reported it.
	best   Position
	source ids.Node
	// fetchedIndex is the index up to which the log is known to equal that of source.
	fetchedIndex ids.LogIndex
	// echoRound is 0 until the last fetch has timed out.
	echoRound uint64
	// needsSnapshot is set in PhaseStalled if the log of source starts beyond this one.
	needsSnapshot bool
}

// GetLatestEpoch returns the latest epoch that the controller had begun at the revision of info.
func GetLatestEpoch(info *wire.PartitionInfo) ids.Epoch {
	return ids.Epoch(max(info.GetActive().GetNumber(), info.GetTarget().GetNumber()))
}

// ListParticipants returns the members, target members and learners in info, possibly with repeats.
func ListParticipants(info *wire.PartitionInfo) []uint32 {
	return slices.Concat(info.GetActive().GetMembers(), info.GetTarget().GetMembers(), info.GetLearners())
}

// MustDelete reports whether info orders this node to delete its copy. A target may need to seal the learner of an
// abandoned move, and a partition in doubt can have had a later epoch.
func (c *Copy) MustDelete(info *wire.PartitionInfo) bool {
	return c.state.HasCopy && info.IsComplete && info.Target == nil && c.state.Promised <= ids.Epoch(info.Active.GetNumber()) &&
		info.Active.GetDoubt() == c.config.Doubt && !slices.Contains(ListParticipants(info), uint32(c.config.Self))
}

// Reconfigure acts on the controller's newest information about the partition.
func (c *Copy) Reconfigure(info *wire.PartitionInfo) {
	active, target := info.Active, info.Target
	if HasLaterActivation(c.state.Records, active) {
		return // The controller has lost that activation, and adopts it from a report.
	}
	c.Promise(ids.Epoch(active.GetNumber()))
	c.recordActivation(active, info.ResetEpoch)
	if o := c.owner; o != nil && o.phase != PhaseServing {
		if o.phase == PhasePrepared && o.epoch.Number == active.GetNumber() {
			c.activate()
		} else if o.epoch.Number < target.GetNumber() || o.epoch.Number == active.GetNumber() {
			c.resign()
		}
	}
	if ids.Node(target.GetOwner()) == c.config.Self && ids.Incarnation(target.GetOwnerIncarnation()) == c.config.Incarnation &&
		ids.Epoch(target.Number) > c.begunEpoch && c.acceptTarget(target) {
		c.beginEpoch(active, target)
	}
	if c.owner != nil {
		c.setLearners(info.Learners)
		c.setExclusion(info.Exclusion)
	}
}

// beginEpoch starts the seal of active on behalf of target, which this node has promised.
func (c *Copy) beginEpoch(active, target *wire.EpochInfo) {
	c.begunEpoch = ids.Epoch(target.Number)
	c.owner = newOwner(c.config.Self, active, target)
	c.restoreComparisons()
	// A partition's first epoch seals its own members.
	c.owner.addSealedMembers(cmp.Or(active, target))
	if target.AcceptsLoss && !slices.Contains(active.GetMembers(), uint32(c.config.Self)) {
		// A former member or learner can have more than the remaining members, and every member can be lost.
		c.owner.adoption.best, c.owner.adoption.source = c.log.Last(), c.config.Self
		c.adoptIfSealed()
	}
	c.sendSeals()
}

// continueAdoption starts replication if the log contains the best reported entry, and otherwise fetches more.
func (c *Copy) continueAdoption() {
	a := &c.owner.adoption
	switch {
	case a.best.Index >= c.commitIndex && c.log.Contains(a.best):
		c.startReplication()
	case a.best.Index <= a.fetchedIndex:
		c.stall()
	default:
		c.config.Counters.Fetches++
		c.sendFetch(uint64(a.fetchedIndex))
	}
}

func (c *Copy) sendFetch(afterIndex uint64) {
	o, a := c.owner, &c.owner.adoption
	o.requestedAt, a.echoRound = c.config.Peers.Now(), 0
	outbox := c.config.Peers.GetOutbox(a.source)
	outbox.Fetches = append(outbox.Fetches, &wire.Fetch{
		Partition: uint64(c.partition), Epoch: o.epoch.Number, Last: a.best.Encode(), AfterIndex: afterIndex,
	})
}

// repeatFetch follows a timeout. It waits until the source has answered a later message, since the reply may
// otherwise still be queued on the link, where each repetition would add another.
// A source that is no member sends no heartbeats, so it is never reachable and would never answer.
func (c *Copy) repeatFetch() {
	switch a := &c.owner.adoption; {
	case a.echoRound == 0:
		a.echoRound = c.config.Peers.RequestEcho(a.source)
	case c.config.Peers.HasEchoed(a.source, a.echoRound) || !c.config.Peers.IsReachable(a.source):
		c.continueAdoption()
	}
}

func (c *Copy) stall() {
	c.owner.phase = PhaseStalled
	c.config.Counters.Stalls++
}

// HandleFetchReply receives part of the log to be adopted, or to be compared.
func (c *Copy) HandleFetchReply(from ids.Node, message *wire.FetchReply) error {
	if err := validateReceived(message.Entries, message.Checksum, computeFetchReplyChecksum(message)); err != nil {
		return err
	}
	o := c.getOwner(message.Epoch)
	if o != nil && o.hashConfirmation.isPending() && from == o.hashConfirmation.witness {
		c.compareWitnessEntries(message)
	}
	if o == nil || o.phase != PhaseFetching {
		return nil
	}
	previous := DecodePosition(message.Previous)
	if message.IsUnavailable {
		c.stall()
	} else if previous.Index >= o.adoption.fetchedIndex {
		last, isMerged := c.mergeEntries(previous, message.Entries)
		if !isMerged {
			c.stall()
			o.adoption.needsSnapshot = previous.Index > o.adoption.fetchedIndex && !c.log.Contains(previous)
			return nil
		}
		c.raiseCopiedIndex(o.adoption.source, o.adoption.best.Index)
		if source := o.findFollower(from); source != nil {
			source.comparison.copied.addEntries(previous.Index)
		}
		o.adoption.fetchedIndex = last
		o.progressCount++
		c.continueAdoption()
	}
	return nil
}

// startReplication appends the epoch-start entry after the adopted log.
func (c *Copy) startReplication() {
	o := c.owner
	c.createCopy()
	c.truncateAfter(o.adoption.best.Index)
	var payload []byte
	if o.epoch.AcceptsLoss {
		payload = c.config.EncodeLossEntry(o.epoch)
	}
	o.phase = PhaseReplicating
	o.startIndex = c.Propose(payload)
	o.inSyncIndex, o.nextInSyncIndex = o.startIndex, o.startIndex
	c.markCurrent()
}

// checkPrepared asks for activation once the epoch-start entry is durable on a quorum and on every new member.
func (c *Copy) checkPrepared() {
	o := c.owner
	durableCount := 0
	for _, member := range o.epoch.Members {
		if c.getCountedIndex(ids.Node(member)) >= o.startIndex {
			durableCount++
		} else if !slices.Contains(o.previous.GetMembers(), member) {
			return
		}
	}
	if durableCount >= quorumSize {
		o.phase, o.provisional.preparedAt = PhasePrepared, c.config.Peers.Now()
		o.progressCount++
	}
}

func (c *Copy) activate() {
	c.owner.phase, c.commitIndex = PhaseServing, max(c.commitIndex, c.owner.startIndex)
	c.endProvisionalService()
	c.config.Counters.Activations++
}

// Fork returns the copy of one child of a partition whose split is active. The protocol runs independently for
// each hash, so the child continues from whatever state the parent is in. The caller calls EndParent first,
// logs the states of both children in one record, and drops later messages that name the parent.
func (c *Copy) Fork(child routing.Partition, storage Storage, stopServing func()) *Copy {
	fork := NewCopy(c.config, storage, stopServing, child, c.state, Position{})
	fork.log, fork.writtenIndex, fork.commitIndex, fork.releaseIndex = c.log.clone(), c.writtenIndex, c.commitIndex, c.releaseIndex
	fork.isCurrentDurable, fork.needsSync, fork.begunEpoch = c.isCurrentDurable, true, c.begunEpoch
	fork.archive, fork.sealsWithheldUntil = c.archive.clone(), c.sealsWithheldUntil
	fork.earlierComparisons = maps.Clone(c.earlierComparisons)
	if c.owner != nil {
		fork.owner = c.owner.clone()
		fork.requestAcknowledgement(c.config.Self, c.log.LastIndex())
	}
	return fork
}

// EndParent prepares for Fork. Only the owner that prepared the split keeps its role.
func (c *Copy) EndParent() {
	if o := c.owner; o != nil && (o.phase != PhasePrepared || !o.epoch.IsSplit) {
		c.resign()
	} else if c.IsServing() {
		c.stopServing()
		o.inheritedIndex = c.log.LastIndex()
	}
	c.WriteEntries()
}
