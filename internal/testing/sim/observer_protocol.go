package sim

import (
	"slices"

	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// The checks in this file hold each message to the protocol's rules. A broken rule
// shows here at once, whereas a wrong answer needs several further faults in a row.

// peerRecord is what one node has told others, over all its processes.
type peerRecord struct {
	// promises holds the highest epoch for which the node has replied, and the process that first did.
	promises map[routing.Partition]promise
	// acknowledgements holds the highest index that the node acknowledged in an epoch while it was current.
	acknowledgements map[partitionKey]uint64
	// currentEpochs holds the highest epoch that the node had promised while its copy was current.
	currentEpochs map[routing.Partition]uint64
	// storedEpochs is like currentEpochs, but starts again when a fault destroys data on the node's disk.
	storedEpochs map[routing.Partition]uint64
}

type promise struct {
	epoch   uint64
	process *process
}

// findInLineage returns the value for number in id or else in its nearest ancestor, from which a child inherits epochs.
func findInLineage[V comparable](values map[partitionKey]V, id routing.Partition, number uint64) (value V) {
	for zero := value; id > 0 && value == zero; id = id.Parent() {
		value = values[partitionKey{id, number}]
	}
	return value
}

func (o *observer) getPeerRecord(m *machine) *peerRecord {
	if o.peers[m] == nil {
		o.peers[m] = &peerRecord{
			promises: map[routing.Partition]promise{}, acknowledgements: map[partitionKey]uint64{},
			currentEpochs: map[routing.Partition]uint64{}, storedEpochs: map[routing.Partition]uint64{},
		}
	}
	return o.peers[m]
}

func (o *observer) checkPeerMessage(from *machine, message *wire.PeerMessage) {
	for _, item := range message.Appends {
		o.checkOwnership(from, message, item.Partition, item.Epoch)
	}
	for _, item := range message.Seals {
		o.checkOwnership(from, message, item.Partition, item.Epoch)
	}
	for _, reply := range message.SealReplies {
		// A reply without a position only names a later activation, and promises nothing.
		if reply.Last != nil || reply.Records.GetActive() == nil {
			o.checkPromise(from, reply.Partition, reply.Epoch)
		}
	}
	for _, reply := range message.AppendReplies {
		if !reply.IsRejected {
			o.checkPromise(from, reply.Partition, reply.Epoch)
		}
		if !reply.IsRejected && reply.IsCurrent {
			acknowledgements, key := o.getPeerRecord(from).acknowledgements, partitionKey{routing.Partition(reply.Partition), reply.Epoch}
			acknowledgements[key] = max(acknowledgements[key], reply.Index)
		}
	}
	for triple := range slices.Chunk(message.Confirmations, 3) {
		o.checkConfirmation(from, triple[0], triple[1])
	}
	o.checkReadIndexItems(from, message)
}

// checkOwnership checks that only the incarnation for which an epoch was begun acts as its owner.
func (o *observer) checkOwnership(from *machine, message *wire.PeerMessage, id, epoch uint64) {
	isOwner := func(info *wire.EpochInfo) bool {
		return info.GetOwner() == message.From && info.GetOwnerIncarnation() == message.FromIncarnation
	}
	info := o.tracker.FindEpoch(routing.Partition(id), epoch)
	if !isOwner(info) && (!o.isRolledBack() || !o.hasPublishedEpoch(routing.Partition(id), epoch, isOwner)) {
		o.simulation.fail("incarnation %d of %s leads epoch %d of partition %d, which is %v", message.FromIncarnation, from.name, epoch, id, info)
	}
}

// checkPromise checks that a node never answers for an epoch below one that an earlier process promised, whatever became of its disk.
func (o *observer) checkPromise(from *machine, partition, epoch uint64) {
	promises, id := o.getPeerRecord(from).promises, routing.Partition(partition)
	for ancestor := id; ancestor > 0; ancestor = ancestor.Parent() {
		if known := promises[ancestor]; epoch < known.epoch && known.process != from.process {
			o.simulation.fail("%s answers for epoch %d of partition %d, but promised epoch %d before a restart", from.name, epoch, id, known.epoch)
		}
	}
	if epoch > promises[id].epoch {
		promises[id] = promise{epoch, from.process}
	}
}

func (o *observer) checkConfirmation(from *machine, id, epoch uint64) {
	o.checkPromise(from, id, epoch)
	// The copy can have been deleted and created again since it confirmed, but then it has promised a later epoch.
	o.views = from.process.node.AppendCopyViews(o.views[:0])
	for _, view := range o.views {
		if uint64(view.Partition) == id && uint64(view.Promised) <= epoch && !view.IsCurrent {
			o.simulation.fail("%s confirms epoch %d of partition %d with a recovering copy", from.name, epoch, id)
		}
	}
}

// getAcknowledgedIndex returns the highest index that member has acknowledged in epoch while it was current.
func (o *observer) getAcknowledgedIndex(member uint32, id routing.Partition, epoch uint64) (index uint64) {
	for acknowledgements := o.getPeerRecord(o.nodes[member]).acknowledgements; id > 0; id = id.Parent() {
		index = max(index, acknowledgements[partitionKey{id, epoch}])
	}
	return index
}

// isAcknowledged reports whether a current replica of epoch has acknowledged the applied index of view.
func (o *observer) isAcknowledged(view node.CopyView, epoch *wire.EpochInfo) bool {
	return slices.ContainsFunc(epoch.Members, func(member uint32) bool {
		return o.getAcknowledgedIndex(member, view.Partition, epoch.Number) >= uint64(view.AppliedIndex)
	})
}

// checkCommit checks that a current replica has acknowledged all that a serving owner has applied.
func (o *observer) checkCommit(owner *machine, view node.CopyView, epoch *wire.EpochInfo) {
	if !o.isAcknowledged(view, epoch) {
		o.simulation.fail("%s has committed %+v, which no current replica has acknowledged", owner.name, view)
	}
	o.checkExclusion(owner, view, epoch)
}

// checkExclusion checks that a member whose copy alone would complete a seal has acknowledged all that owner has applied.
func (o *observer) checkExclusion(owner *machine, view node.CopyView, epoch *wire.EpochInfo) {
	info, _ := o.partitions.Get(view.Partition)
	if !info.GetExclusion().GetIsConfirmed() || epoch.Number < info.Active.Number {
		return
	}
	for _, member := range info.Active.Members {
		if member != epoch.Owner && member != info.Exclusion.Member &&
			o.getAcknowledgedIndex(member, view.Partition, epoch.Number) < uint64(view.AppliedIndex) {
			o.simulation.fail("%s has committed %+v, which a seal of %v by node %d misses", owner.name, view, info, member)
		}
	}
}

// checkProvisionalCommit checks that all that owner has applied is on some node in each seal of the preceding active epoch.
func (o *observer) checkProvisionalCommit(owner *machine, view node.CopyView, epoch *wire.EpochInfo) {
	hasEntries := func(member uint32) bool {
		return member == epoch.Owner || o.getAcknowledgedIndex(member, view.Partition, epoch.Number) >= uint64(view.AppliedIndex)
	}
	previous := findInLineage(o.predecessors, view.Partition, epoch.Number)
	if epoch.AcceptsLoss || len(filter(previous.GetMembers(), hasEntries)) < 2 || !hasEntries(previous.Owner) {
		o.simulation.fail("%s has committed %+v, which a seal of %v can miss", owner.name, view, previous)
	}
}

// checkNewMembers checks that each member that an activation adds has acknowledged the epoch.
func (o *observer) checkNewMembers(previous, info *wire.PartitionInfo) {
	for _, member := range info.Active.GetMembers() {
		if member != info.Active.Owner && !slices.Contains(previous.GetActive().GetMembers(), member) &&
			info.Active.Number == previous.GetTarget().GetNumber() &&
			o.getAcknowledgedIndex(member, routing.Partition(info.Partition), info.Active.Number) == 0 {
			o.simulation.fail("%v was activated without an acknowledgement from the new member %d", info, member)
		}
	}
}
