package fsm

import (
	"math"

	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxSharedPartitions is the default of Policy.MaxSharedPartitions. It also bounds a RouteQuery's answer.
	maxSharedPartitions = 2048
	// maxSharedRoutes bounds nodes times partitions, with which the cost of sending everyone the whole map grows.
	maxSharedRoutes = 1 << 17
)

// mapPublisher sends the partition map's changes to the nodes that they concern. A follower only answers queries.
type mapPublisher struct {
	*core
	messenger *messenger
	pendingUpdates
}

// pendingUpdates describes the MapUpdates that the leader sends in the next Flush.
type pendingUpdates struct {
	// outdated holds the receivers, unless isEveryNodeOutdated is set.
	outdated            []*node
	isEveryNodeOutdated bool
	// hasNewRestorePhase and hasNewClusterVersion make the updates due even if the map is unchanged.
	hasNewRestorePhase, hasNewClusterVersion bool
}

// updateBuilder collects a MapUpdate without repeats.
type updateBuilder struct {
	state        *state
	update       *wire.MapUpdate
	hasNode      map[*node]bool
	hasPartition map[*partition]bool
}

func (m *mapPublisher) newUpdateBuilder(fromRevision uint64) *updateBuilder {
	return &updateBuilder{
		state: &m.state,
		update: &wire.MapUpdate{
			FromRevision: fromRevision, Revision: m.revision,
			ControllerAddresses: m.messenger.controllerAddresses, ClusterVersion: uint32(m.clusterVersion), Restore: m.restore,
		},
		hasNode: map[*node]bool{}, hasPartition: map[*partition]bool{},
	}
}

func (b *updateBuilder) addNode(n *node) {
	if !b.hasNode[n] {
		b.hasNode[n] = true
		b.update.Nodes = append(b.update.Nodes, n.Info)
	}
}

func (b *updateBuilder) addPartition(p *partition) {
	if b.hasPartition[p] {
		return
	}
	b.hasPartition[p] = true
	b.update.Partitions = append(b.update.Partitions, p.Info)
	for _, id := range replication.ListParticipants(p.Info) {
		b.addNode(b.state.getNode(id))
	}
}

func (b *updateBuilder) addNodeIfChanged(n *node) {
	if n.Info.Revision > b.update.FromRevision {
		b.addNode(n)
	}
}

// addAllChanges adds every changed partition, and every changed node that a route can name.
func (b *updateBuilder) addAllChanges() {
	for _, entry := range b.state.listChangesAfter(b.update.FromRevision) {
		switch {
		case entry.isOutdated():
		case entry.partition != nil:
			b.addPartition(entry.partition)
		case len(entry.node.partitions) > 0 || entry.node.Info.IsRemoved:
			b.addNode(entry.node)
		}
	}
}

// addOwnChanges adds the changed partitions in which n takes part, and its changed peers.
func (b *updateBuilder) addOwnChanges(n *node) {
	for _, p := range n.partitions {
		if p.Info.Revision > b.update.FromRevision {
			b.addPartition(p)
			continue
		}
		for _, ids := range [...][]uint32{p.Info.Active.GetMembers(), p.Info.Target.GetMembers(), p.Info.Learners} {
			for _, id := range ids {
				b.addNodeIfChanged(b.state.getNode(id))
			}
		}
	}
}

// addReportedChanges adds the partitions, or their descendants, of which report shows outdated information.
func (b *updateBuilder) addReportedChanges(report *wire.Report) {
	var buffer [2]*partition
	for _, copyReport := range report.GetCopies() {
		for _, p := range b.state.partitions.AppendDescendants(buffer[:0], routing.Partition(copyReport.Partition)) {
			if p.Info.Revision > copyReport.InfoRevision {
				b.addPartition(p)
			}
		}
	}
}

func (m *mapPublisher) isMapShared() bool {
	partitionCount := max(int(m.layout), m.partitions.Len())
	return partitionCount <= m.policy.MaxSharedPartitions && partitionCount*len(m.nodes) <= maxSharedRoutes
}

// buildUpdate returns the changes after fromRevision that concern n.
func (m *mapPublisher) buildUpdate(n *node, fromRevision uint64) *wire.MapUpdate {
	builder := m.newUpdateBuilder(fromRevision)
	builder.addNodeIfChanged(n)
	if m.isMapShared() {
		builder.update.IsMapShared = true
		builder.addAllChanges()
	} else {
		builder.addOwnChanges(n)
	}
	builder.addReportedChanges(n.report)
	return builder.update
}

func (m *mapPublisher) sendUpdate(n *node, update *wire.MapUpdate) {
	n.sentRevision, update.Recipient = m.revision, n.Info.Node
	m.counters.MapUpdates++
	m.messenger.send(n.Info.Address, &wire.Envelope{MapUpdate: update})
}

// sendOwnRecord tells a superseded or removed process at address what the registry holds for n.
func (m *mapPublisher) sendOwnRecord(address string, n *node) {
	builder := m.newUpdateBuilder(0)
	builder.update.IsQueryReply = true
	builder.addNode(n)
	m.messenger.send(address, &wire.Envelope{MapUpdate: builder.update})
}

func (m *mapPublisher) markOutdated(n *node) {
	if !n.isOutdated {
		n.isOutdated = true
		m.outdated = append(m.outdated, n)
	}
}

func (m *mapPublisher) markParticipantsOutdated(p *partition) {
	if m.isMapShared() {
		m.isEveryNodeOutdated = true
		return
	}
	for _, id := range replication.ListParticipants(p.Info) {
		m.markOutdated(m.getNode(id))
	}
}

// pushUpdates sends the changes since the last Flush. A node that misses one gets it in reply to its next report.
func (m *mapPublisher) pushUpdates() {
	receivers := m.outdated
	if m.isEveryNodeOutdated {
		receivers = m.nodes
	}
	for _, n := range receivers {
		n.isOutdated = false
		if n.sentRevision == m.revision || n.Info.IsRemoved && n.Info.Revision <= n.sentRevision {
			continue
		}
		if update := m.buildUpdate(n, n.sentRevision); len(update.Nodes) > 0 || m.hasNewRestorePhase || m.hasNewClusterVersion {
			update.IsUnsolicited = true
			m.sendUpdate(n, update)
		}
	}
	m.pendingUpdates = pendingUpdates{outdated: m.outdated[:0]}
}

func (m *mapPublisher) answerRouteQuery(address string, query *wire.RouteQuery) {
	builder := m.newUpdateBuilder(0)
	builder.update.IsQueryReply = true
	hash := query.Hash
	for range min(max(query.Limit, 1), maxSharedPartitions) {
		id, p, exists := m.partitions.Find(hash)
		if !exists {
			break
		}
		builder.addPartition(p)
		if m.layout.Depth(id) > 0 {
			// A node that learns of one child drops the parent's route, and passes that on to its peers.
			for _, childID := range id.Parent().Children() {
				if child, exists := m.partitions.Get(childID); exists {
					builder.addPartition(child)
				}
			}
		}
		last := m.layout.Range(id).Last
		if last == math.MaxUint64 {
			break
		}
		hash = last + 1
	}
	m.messenger.send(address, &wire.Envelope{MapUpdate: builder.update})
}
