package node

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// storedRegistry is the part of the controller's registry that the node logs, for a controller that has lost it.
type storedRegistry struct {
	// own is nil until the node has registered with this data directory.
	own *wire.NodeInfo
	// others and groupGeneration are as in wire.StoredRegistry, and removedDigest is as in wire.Report.
	others                         map[ids.Node]*wire.NodeInfo
	groupGeneration, removedDigest uint64
	// isGroupNew is set from a rise of groupGeneration until a leader has answered.
	isGroupNew bool
	// loggedVersion is the cluster version in the last record, or 0.
	loggedVersion ids.ClusterVersion
	hasChanged    bool
	// isRequested is set if the next report must include the registry.
	isRequested bool
}

// loadRegistry restores the logged registry, which can be nil.
func (n *Node) loadRegistry(logged *wire.StoredRegistry) {
	r := &n.registry
	r.own, r.groupGeneration, r.loggedVersion = logged.GetOwn(), logged.GetGroupGeneration(), ids.ClusterVersion(logged.GetClusterVersion())
	for _, info := range logged.GetOthers() {
		r.addOther(info)
	}
}

// addOther stores the record of a peer, or of a node that was removed or drained. A removal is final, and a lower
// incarnation or an earlier drain is outdated.
func (r *storedRegistry) addOther(info *wire.NodeInfo) {
	id := ids.Node(info.Node)
	known := r.others[id]
	isOutdated := info.Incarnation < max(known.GetIncarnation(), 1) ||
		info.Incarnation == known.GetIncarnation() && info.DrainRevision < known.GetDrainRevision()
	learnsLoss := info.IsLost && !known.GetIsLost()
	if known == info || known.GetIsRemoved() && !learnsLoss || !info.IsRemoved && isOutdated {
		return
	}
	r.others[id] = info
	r.hasChanged = r.hasChanged || known == nil || known.Address != info.Address || known.DrainRevision != info.DrainRevision || info.IsRemoved
	if info.IsRemoved && !known.GetIsRemoved() {
		r.removedDigest += id.Hash()
	}
}

// learnDrain stores a change of this node's drain from info, its record.
func (r *storedRegistry) learnDrain(info *wire.NodeInfo) {
	if info.GetDrainRevision() > r.own.DrainRevision {
		r.own.IsDraining, r.own.IsRetiring, r.own.DrainRevision = info.IsDraining, info.IsRetiring, info.DrainRevision
		r.hasChanged = true
	}
}

// setOwn replaces the node's own record after a registration.
func (r *storedRegistry) setOwn(info *wire.NodeInfo) {
	previous := r.own
	r.own = info
	r.learnDrain(previous)
}

// admitGeneration returns false if generation is that of a group of the controller which another has replaced.
func (r *storedRegistry) admitGeneration(generation uint64) bool {
	if generation > r.groupGeneration {
		r.groupGeneration, r.hasChanged, r.isGroupNew = generation, true, true
	}
	return generation == r.groupGeneration
}

// collectPeers adds the nodes with which this one shares a partition.
func (n *Node) collectPeers() {
	for _, p := range n.peers.detector.shared {
		if p.info != nil {
			n.registry.addOther(p.info)
		}
	}
}

// getKnownClusterVersion includes the version that an earlier process has logged. Before the registration it is only
// that one, and so 0 for a data directory that needs the migration and holds no registry.
func (n *Node) getKnownClusterVersion() ids.ClusterVersion {
	if n.incarnation == 0 {
		return n.registry.loggedVersion
	}
	return max(n.clusterVersion, n.registry.loggedVersion)
}

// encodeRegistry returns nil if the data directory has no registry, and the node has not registered.
func (n *Node) encodeRegistry() *wire.StoredRegistry {
	r, version := &n.registry, n.getKnownClusterVersion()
	if version == 0 {
		return nil
	}
	encoded := &wire.StoredRegistry{Own: r.own, GroupGeneration: r.groupGeneration, ClusterVersion: uint32(version)}
	for _, id := range slices.Sorted(maps.Keys(r.others)) {
		encoded.Others = append(encoded.Others, r.others[id])
	}
	return encoded
}

// logRegistryIfChanged appends the registry, unless the disk has no room.
func (n *Node) logRegistryIfChanged() {
	r, version := &n.registry, n.getKnownClusterVersion()
	if version != 0 && (r.hasChanged || version > r.loggedVersion) && !n.resources.disk.isBlocking() {
		r.hasChanged, r.loggedVersion = false, version
		n.log.appendRecord(&wire.LogRecord{Registry: n.encodeRegistry()})
	}
}

// addRegistry completes report with what the controller compares with its registry, or has asked for.
func (n *Node) addRegistry(report *wire.Report) {
	r := &n.registry
	report.RemovedDigest, report.DrainRevision = r.removedDigest, r.own.DrainRevision
	for p := range n.partitions.iterateDeparted {
		report.DepartureDigest += xxh3.HashSeed(nil, uint64(p.id)) * p.copy.GetState().Records.Active.Number
	}
	if r.isRequested {
		r.isRequested = false
		for p := range n.partitions.iterateDeparted {
			records := p.copy.GetState().Records
			report.Departures = append(report.Departures,
				&wire.Departure{Partition: uint64(p.id), Successor: records.Active, ResetEpoch: records.ResetEpoch})
		}
		n.collectPeers()
		report.Registry, report.Register = n.encodeRegistry(), n.newRegister()
	}
}

// newClusterSummary returns nil if the data directory belongs to no cluster.
func (n *Node) newClusterSummary() *wire.ClusterSummary {
	if n.clusterID == 0 {
		return nil
	}
	return &wire.ClusterSummary{RootCount: uint32(n.layout), ClusterVersion: uint32(n.getKnownClusterVersion()), HasRestore: n.restore != nil}
}
