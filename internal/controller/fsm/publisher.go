package fsm

import (
	"math"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxSharedRoutes bounds nodes times partitions, with which the cost of sending everyone the whole map grows.
	maxSharedRoutes = 1 << 17
)

// mapPublisher sends the partition map's changes to the nodes that they concern. A follower only answers queries.
type mapPublisher struct {
	*core
	messenger *messenger
	pendingUpdates
	// health is nil on a follower.
	health     *health.View
	recipients state.NodeTable[recipient]
}

// recipient is what the leader has sent to a node.
type recipient struct {
	// sentRevision is the revision of the last MapUpdate.
	sentRevision uint64
	isOutdated   bool
}

// pendingUpdates describes the MapUpdates that the leader sends in the next Flush.
type pendingUpdates struct {
	// outdated holds the receivers, unless isEveryNodeOutdated is set.
	outdated            []*state.Node
	isEveryNodeOutdated bool
	// hasNewRestorePhase and hasNewClusterVersion make the updates due even if the map is unchanged.
	hasNewRestorePhase, hasNewClusterVersion bool
}

// updateBuilder collects a MapUpdate without repeats.
type updateBuilder struct {
	state        *state.State
	update       *wire.MapUpdate
	hasNode      map[*state.Node]bool
	hasPartition map[*state.Partition]bool
}

func (m *mapPublisher) newUpdateBuilder(fromRevision uint64) *updateBuilder {
	return &updateBuilder{
		state: m.State,
		update: &wire.MapUpdate{
			FromRevision: fromRevision, Revision: m.Revision,
			ControllerAddresses: m.messenger.controllerAddresses, ClusterVersion: uint32(m.ClusterVersion), Restore: m.Restore,
		},
		hasNode: map[*state.Node]bool{}, hasPartition: map[*state.Partition]bool{},
	}
}

func (b *updateBuilder) addNode(n *state.Node) {
	if !b.hasNode[n] {
		b.hasNode[n] = true
		b.update.Nodes = append(b.update.Nodes, n.Info)
	}
}

func (b *updateBuilder) addPartition(p *state.Partition) {
	if b.hasPartition[p] {
		return
	}
	b.hasPartition[p] = true
	b.update.Partitions = append(b.update.Partitions, p.Info)
	for _, id := range replication.ListParticipants(p.Info) {
		b.addNode(b.state.GetNode(id))
	}
}

func (b *updateBuilder) addNodeIfChanged(n *state.Node) {
	if n.Info.Revision > b.update.FromRevision {
		b.addNode(n)
	}
}

// addAllChanges adds every changed partition, and every changed node that a route can name.
func (b *updateBuilder) addAllChanges() {
	for _, entry := range b.state.ListChangesAfter(b.update.FromRevision) {
		switch {
		case entry.IsOutdated():
		case entry.Partition != nil:
			b.addPartition(entry.Partition)
		case len(entry.Node.Partitions) > 0 || entry.Node.Info.IsRemoved:
			b.addNode(entry.Node)
		}
	}
}

// addOwnChanges adds the changed partitions in which n takes part, and its changed peers.
func (b *updateBuilder) addOwnChanges(n *state.Node) {
	for _, p := range n.Partitions {
		if p.Info.Revision > b.update.FromRevision {
			b.addPartition(p)
			continue
		}
		for _, ids := range [...][]uint32{p.Info.Active.GetMembers(), p.Info.Target.GetMembers(), p.Info.Learners} {
			for _, id := range ids {
				b.addNodeIfChanged(b.state.GetNode(id))
			}
		}
	}
}

// addDrainChanges adds the changed nodes that have ever been drained. Every node stores them, since one without copies has no peers.
func (b *updateBuilder) addDrainChanges() {
	for _, entry := range b.state.ListChangesAfter(b.update.FromRevision) {
		if entry.Node != nil && entry.Node.Info.DrainRevision != 0 {
			b.addNode(entry.Node)
		}
	}
}

// addReportedChanges adds the partitions, or their descendants, of which report shows outdated information.
func (b *updateBuilder) addReportedChanges(report *wire.Report) {
	var buffer [2]*state.Partition
	for _, copyReport := range report.GetCopies() {
		for _, p := range b.state.Partitions.AppendDescendants(buffer[:0], routing.Partition(copyReport.Partition)) {
			if p.Info.Revision > copyReport.InfoRevision {
				b.addPartition(p)
			}
		}
	}
}

func (m *mapPublisher) isMapShared() bool {
	partitionCount := max(int(m.Layout), m.Partitions.Len())
	return partitionCount <= m.policy.MaxSharedPartitions && partitionCount*len(m.Nodes) <= maxSharedRoutes
}

// buildUpdate returns the changes after fromRevision that concern n.
func (m *mapPublisher) buildUpdate(n *state.Node, fromRevision uint64) *wire.MapUpdate {
	builder := m.newUpdateBuilder(fromRevision)
	builder.addNodeIfChanged(n)
	if m.isMapShared() {
		builder.update.IsMapShared = true
		builder.addAllChanges()
	} else {
		builder.addOwnChanges(n)
	}
	builder.addDrainChanges()
	report := m.health.GetReport(n)
	// Below version 5, a node with a doubt shows a lost raise of the version, and keeps its doubt until that is repeated.
	if report != nil && report.Doubt != m.Doubt && m.ClusterVersion >= ids.ClusterVersion5 {
		builder.update.DoubtChange = &wire.DoubtChange{ReportedDoubt: report.Doubt, Doubt: m.Doubt}
	}
	builder.addReportedChanges(report)
	m.addSealedNodes(builder, n)
	return builder.update
}

// addSealedNodes adds the nodes whose replies n awaits as a new owner. Those of a pending move need not be participants.
func (m *mapPublisher) addSealedNodes(builder *updateBuilder, n *state.Node) {
	for _, p := range n.Partitions {
		if p.Info.Target.GetOwner() == n.Info.Node {
			for _, sealed := range m.health.ListSealedNodes(p) {
				builder.addNode(sealed)
			}
			// A member of a superseded target returns that epoch to a seal, but does not report it after a restart.
			for _, id := range p.TargetMembers {
				if !slices.Contains(p.Info.Target.Members, id) {
					builder.addNode(m.GetNode(id))
				}
			}
		}
	}
}

// addRemovedNodes adds those that update lacks. Every node stores them, in case the controller loses them.
func (m *mapPublisher) addRemovedNodes(update *wire.MapUpdate) {
	for _, n := range m.Nodes {
		if n.Info.IsRemoved && !slices.Contains(update.Nodes, n.Info) {
			update.Nodes = append(update.Nodes, n.Info)
		}
	}
}

func (m *mapPublisher) sendUpdate(n *state.Node, update *wire.MapUpdate) {
	m.recipients.Get(n).sentRevision, update.Recipient = m.Revision, n.Info.Node
	m.counters.MapUpdates++
	m.messenger.send(n.Info.Address, &wire.Envelope{MapUpdate: update})
}

// sendOwnRecord tells a superseded or removed process at address what the registry holds for n.
func (m *mapPublisher) sendOwnRecord(address string, n *state.Node) {
	builder := m.newUpdateBuilder(0)
	builder.update.IsQueryReply = true
	builder.addNode(n)
	m.messenger.send(address, &wire.Envelope{MapUpdate: builder.update})
}

func (m *mapPublisher) markOutdated(n *state.Node) {
	if !m.recipients.Get(n).isOutdated {
		m.recipients.Get(n).isOutdated = true
		m.outdated = append(m.outdated, n)
	}
}

func (m *mapPublisher) markParticipantsOutdated(p *state.Partition) {
	if m.isMapShared() {
		m.isEveryNodeOutdated = true
		return
	}
	for _, id := range replication.ListParticipants(p.Info) {
		m.markOutdated(m.GetNode(id))
	}
}

// pushUpdates sends the changes since the last Flush. A node that misses one gets it in reply to its next report.
func (m *mapPublisher) pushUpdates() {
	receivers := m.outdated
	if m.isEveryNodeOutdated {
		receivers = m.Nodes
	}
	for _, n := range receivers {
		m.recipients.Get(n).isOutdated = false
		if n.Info.Address == "" || m.recipients.Get(n).sentRevision == m.Revision || n.Info.IsRemoved &&
			n.Info.Revision <= m.recipients.Get(n).sentRevision {
			continue
		}
		if update := m.buildUpdate(n, m.recipients.Get(n).sentRevision); len(update.Nodes) > 0 ||
			m.hasNewRestorePhase || m.hasNewClusterVersion {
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
	for range min(max(query.Limit, 1), policy.MaxSharedPartitions) {
		id, p, exists := m.Partitions.Find(hash)
		if !exists {
			break
		}
		builder.addPartition(p)
		if m.Layout.Depth(id) > 0 {
			// A node that learns of one child drops the parent's route, and passes that on to its peers.
			for _, childID := range id.Parent().Children() {
				if child, exists := m.Partitions.Get(childID); exists {
					builder.addPartition(child)
				}
			}
		}
		last := m.Layout.Range(id).Last
		if last == math.MaxUint64 {
			break
		}
		hash = last + 1
	}
	m.messenger.send(address, &wire.Envelope{MapUpdate: builder.update})
}
