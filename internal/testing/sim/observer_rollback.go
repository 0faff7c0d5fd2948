package sim

import (
	"slices"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// isRolledBack is true once the controller has lost commands. Its records then contradict each other, so the checks
// of exclusions, provisional commits and activations, which need the latest record, end.
func (o *observer) isRolledBack() bool { return o.tracker != nil && o.tracker.IsRolledBack }

// noteRollback gives the observer its own table, because that of the tracker keeps lost records.
func (o *observer) noteRollback() {
	infos := o.partitions.List()
	o.tracker.IsRolledBack = true
	o.clearPartitions()
	for _, info := range infos {
		o.partitions.Set(routing.Partition(info.Partition), info)
	}
}

func (o *observer) clearPartitions() {
	o.partitions = routing.NewTable[*wire.PartitionInfo](routing.Layout(o.simulation.config.partitionCount))
}

// followPartition keeps the record with the highest revision.
func (o *observer) followPartition(info *wire.PartitionInfo) epochtrace.Revision {
	id := routing.Partition(info.Partition)
	_, known, _ := o.partitions.FindCovering(id)
	if info.Revision <= known.GetRevision() || !o.partitions.Set(id, info.CloneVT()) {
		return epochtrace.Revision{}
	}
	o.simulation.log("map: %v", info)
	return epochtrace.Revision{Info: info, IsLatest: true, Previous: known}
}

// checkSoleServer checks that no other process has served the epoch of view, for its partition or an ancestor.
func (o *observer) checkSoleServer(p *process, view node.CopyView) {
	for id := view.Partition; id > 0; id = id.Parent() {
		if other := o.servers[partitionKey{id, uint64(view.Promised)}]; other != nil && other != p {
			o.simulation.fail("%s serves epoch %d of partition %d, which %s has served", p.machine.name, view.Promised, id, other.machine.name)
		}
	}
}

func (o *observer) notePublishedEpochs(info *wire.PartitionInfo) {
	id := routing.Partition(info.Partition)
	o.isActivated[partitionKey{id, info.Active.GetNumber()}] = true
	for _, epoch := range []*wire.EpochInfo{info.Active, info.Target} {
		if key := (partitionKey{id, epoch.GetNumber()}); epoch != nil && !slices.ContainsFunc(o.publishedEpochs[key], epoch.EqualVT) {
			o.publishedEpochs[key] = append(o.publishedEpochs[key], epoch)
		}
	}
}

// hasPublishedEpoch reports whether isSelected accepts a content of the epoch with number, of id or of an ancestor.
func (o *observer) hasPublishedEpoch(id routing.Partition, number uint64, isSelected func(*wire.EpochInfo) bool) bool {
	return id > 0 && (slices.ContainsFunc(o.publishedEpochs[partitionKey{id, number}], isSelected) || o.hasPublishedEpoch(id.Parent(), number, isSelected))
}

// checkServiceAfterRollback is checkServer and checkCommit for an epoch that can have several contents.
func (o *observer) checkServiceAfterRollback(owner *machine, view node.CopyView) {
	number := uint64(view.Promised)
	if !view.IsProvisional && !o.isActivated[partitionKey{view.Partition, number}] {
		o.simulation.fail("%s serves %+v, whose epoch was never activated", owner.name, view)
	}
	if !o.hasPublishedEpoch(view.Partition, number, func(epoch *wire.EpochInfo) bool {
		return o.nodes[epoch.Owner] == owner && o.isAcknowledged(view, epoch)
	}) {
		o.simulation.fail("%s has committed %+v, which no current replica of an epoch with that owner has acknowledged", owner.name, view)
	}
}

// reloadMap replaces the observed map by the leader's. Lost commands can have left records that no process has.
func (s *simulation) reloadMap() {
	s.waitUntil(settleTimeout, "a leader with a complete map", func() bool {
		leader := s.findLeader()
		if leader == nil {
			return false
		}
		s.observer.clearPartitions()
		query := &wire.Envelope{
			ClusterId: leader.process.member.GetStats().ClusterID, ReplyAddress: s.nodes[0].address,
			RouteQuery: &wire.RouteQuery{Limit: 1 << 10},
		}
		p := leader.process
		p.run(p.newFrameInput(encodeMessage(query), p.program.HandleMessage))
		return s.isMapComplete()
	})
}
