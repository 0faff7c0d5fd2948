package sim

import (
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// checksAgainstMap is false once the controller has lost commands, since its messages then contradict each other.
func (o *observer) checksAgainstMap() bool { return !o.skipsInvariants && !o.isRolledBack() }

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
