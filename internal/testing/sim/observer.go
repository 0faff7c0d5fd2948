package sim

import (
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// partitionKey identifies an epoch or a log index of a partition.
type partitionKey struct {
	partition routing.Partition
	number    uint64
}

// observer reads all messages and copies, and checks the invariants that no client can see.
type observer struct {
	simulation *simulation
	// tracker is nil before the bootstrap. partitions is its table.
	tracker    *epochtrace.Tracker
	partitions *routing.Table[*wire.PartitionInfo]
	nodes      map[uint32]*machine
	// activeEpochs holds the highest epoch that was activated for a partition or any of its descendants.
	// servedEpochs holds the highest that was served, provisionally or not.
	activeEpochs, servedEpochs map[routing.Partition]uint64
	// skipsInvariants turns off the checks of the nodes' messages and copies.
	skipsInvariants bool
	// beginCount counts the epochs that were begun.
	beginCount int
	// onStep, if set, is called when a machine sends a message that marks a step. It must only schedule events.
	onStep func(reached epochtrace.Step, from, to *machine)
	// onMessage, if set, is called for each message that a machine sends.
	onMessage func(to *machine, envelope *wire.Envelope)

	// predecessors holds the epoch that was active when each epoch began.
	predecessors map[partitionKey]*wire.EpochInfo
	// publishedEpochs holds each content of an epoch. Only a rollback of the controller gives one number several owners.
	publishedEpochs map[partitionKey][]*wire.EpochInfo
	servers         map[partitionKey]*process
	stateHashes     map[partitionKey]uint64
	isActivated     map[partitionKey]bool
	// registrations maps an incarnation of a node to the nonce for which it was issued.
	registrations map[[2]uint64]uint64
	peers         map[*machine]*peerRecord
	views         []node.CopyView
}

func newObserver(s *simulation) *observer {
	return &observer{
		simulation: s, nodes: map[uint32]*machine{}, activeEpochs: map[routing.Partition]uint64{},
		peers: map[*machine]*peerRecord{}, servedEpochs: map[routing.Partition]uint64{}, predecessors: map[partitionKey]*wire.EpochInfo{},
		isActivated: map[partitionKey]bool{}, publishedEpochs: map[partitionKey][]*wire.EpochInfo{},
		servers: map[partitionKey]*process{}, stateHashes: map[partitionKey]uint64{}, registrations: map[[2]uint64]uint64{},
	}
}

// loadOrStore stores value under key unless the key is present, and returns the stored value.
func loadOrStore[K comparable, V any](values map[K]V, key K, value V) V {
	if known, isKnown := values[key]; isKnown {
		return known
	}
	values[key] = value
	return value
}

// raiseInLineage raises the values of id and of its ancestors to epoch.
func raiseInLineage(epochs map[routing.Partition]uint64, id routing.Partition, epoch uint64) {
	for ; id > 0; id = id.Parent() {
		epochs[id] = max(epochs[id], epoch)
	}
}

func (o *observer) observeMessage(from, to *machine, envelope *wire.Envelope) {
	if o.simulation.trace != nil && envelope.Consensus == nil {
		o.simulation.log("%s => %s: %.400v", from.name, to.name, envelope)
	}
	if o.onMessage != nil {
		o.onMessage(to, envelope)
	}
	notify := func(steps []epochtrace.Step) {
		for _, reached := range steps {
			if o.onStep != nil {
				o.onStep(reached, from, to)
			}
		}
	}
	if envelope.Peer != nil && !o.skipsInvariants {
		o.checkPeerMessage(from, envelope.Peer)
	}
	notify(epochtrace.ListMessageSteps(envelope))
	if reply := envelope.RegisterReply; reply.GetIncarnation() != 0 {
		nonce := loadOrStore(o.registrations, [2]uint64{uint64(reply.Node), reply.Incarnation}, reply.Nonce)
		o.simulation.require(nonce == reply.Nonce, "incarnation %d of %s was issued twice", reply.Incarnation, to.name)
		o.simulation.require(loadOrStore(o.nodes, reply.Node, to) == to, "node number %d was issued twice", reply.Node)
	}
	for _, info := range envelope.MapUpdate.GetNodes() {
		loadOrStore(o.nodes, info.Node, o.simulation.machinesByAddress[info.Address])
	}
	for _, info := range envelope.MapUpdate.GetPartitions() {
		notify(o.observePartition(info).ListSteps())
	}
}

func (o *observer) observePartition(info *wire.PartitionInfo) epochtrace.Revision {
	s, id := o.simulation, routing.Partition(info.Partition)
	revision, err := o.tracker.Observe(info)
	s.require(err == nil, "%v", err)
	if revision.Info != nil {
		o.notePublishedEpochs(revision.Info)
	}
	if o.tracker.IsRolledBack {
		return o.followPartition(info)
	}
	info = revision.Info
	if info == nil {
		return revision
	}
	s.log("map: %v", info)
	if info.Target != nil {
		o.predecessors[partitionKey{id, info.Target.Number}] = info.Active
	}
	raiseInLineage(o.activeEpochs, id, info.Active.GetNumber())
	if revision.IsLatest && !o.skipsInvariants {
		o.checkNewMembers(revision.Previous, info)
		o.checkActivation(revision.Previous, info)
	}
	if revision.BeginsEpoch() {
		o.beginCount++
	}
	return revision
}

// checkCopies checks that copies at one index have one state, and that only an epoch's owner ever serves it.
func (o *observer) checkCopies(p *process) {
	s := o.simulation
	o.views = p.node.AppendCopyViews(o.views[:0])
	for index, view := range o.views {
		if index < len(p.checkedViews) && view == p.checkedViews[index] {
			continue
		}
		if view.IsServing {
			loadOrStore(o.servers, partitionKey{view.Partition, uint64(view.Promised)}, p)
			raiseInLineage(o.servedEpochs, view.Partition, uint64(view.Promised))
		}
		if o.skipsInvariants {
			continue
		}
		o.noteCurrentCopy(p.machine, view)
		if view.IsSplitting {
			s.require(!view.IsServing, "%s serves partition %d without its records", p.machine.name, view.Partition)
			continue
		}
		if hash := loadOrStore(o.stateHashes, partitionKey{view.Partition, uint64(view.AppliedIndex)}, view.StateHash); hash != view.StateHash {
			s.fail("%s has state hash %x at index %d of partition %d, expected %x", p.machine.name, view.StateHash, view.AppliedIndex, view.Partition, hash)
		}
		if view.IsServing && o.tracker.IsRolledBack {
			o.checkSoleServer(p, view)
			o.checkServiceAfterRollback(p.machine, view)
		} else if view.IsServing {
			epoch := o.tracker.FindEpoch(view.Partition, uint64(view.Promised))
			o.checkServer(p, view, epoch)
			o.checkCommit(p.machine, view, epoch)
			if view.IsProvisional {
				o.checkProvisionalCommit(p.machine, view, epoch)
			}
		}
	}
	if !o.skipsInvariants && len(o.views) < len(p.checkedViews) {
		o.checkDeletions(p)
	}
	o.views, p.checkedViews = p.checkedViews, o.views
}

func (o *observer) checkServer(p *process, view node.CopyView, epoch *wire.EpochInfo) {
	id := view.Partition
	key := partitionKey{id, uint64(view.Promised)}
	if o.servers[key] != p || o.nodes[epoch.GetOwner()] != p.machine || !o.isActivated[key] && !view.IsProvisional {
		o.simulation.fail("%s serves epoch %d of partition %d, which is %v, was first served by %s, and has active epoch %d",
			p.machine.name, key.number, id, epoch, o.servers[key].machine.name, o.activeEpochs[id])
	}
}
