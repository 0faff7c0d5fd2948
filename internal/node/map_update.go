package node

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

func (n *Node) handleMapUpdate(update *wire.MapUpdate) error {
	isForAnotherNode := update.Recipient != 0 && ids.Node(update.Recipient) != n.self
	if isForAnotherNode || ids.Incarnation(update.Revision) < n.incarnation {
		return nil
	}
	for _, info := range update.Partitions {
		if err := n.validateInfo(info); err != nil {
			return err
		}
	}
	n.clusterVersion = max(n.clusterVersion, ids.ClusterVersion(update.ClusterVersion))
	n.applyDoubtChange(update.DoubtChange)
	n.learnRestoreState(update.Restore)
	n.mergeClusterKeys(update.ClusterKeys)
	n.controller.handleMapUpdate(update, n.host.Now())
	if update.RequestsDiskProbe {
		n.probeDisk(update.Revision)
	}
	for _, info := range update.Nodes {
		if ids.Node(info.Node) != n.self {
			if n.peers.update(info); info.IsRemoved || info.DrainRevision != 0 {
				n.registry.addOther(info)
			}
			continue
		}
		n.router.ownInfo = info
		n.registry.learnDrain(info)
		if !n.checkOwnRegistration(info) {
			return nil
		}
	}
	var changes []*wire.PartitionInfo
	var owners formerOwners
	mayChangePeers := false
	for _, info := range update.Partitions {
		if n.partitions.isForeign(info) {
			continue
		}
		id := routing.Partition(info.Partition)
		n.partitionMap.trackLostSplits(info, n.partitions.table.IsSplit(id))
		if known, _ := n.partitionMap.Get(id); n.isNewer(info, known) && n.partitionMap.Set(id, info) {
			changes = append(changes, info)
			mayChangePeers = mayChangePeers || !n.partitions.hasSameParticipants(info)
			n.partitions.reconcile(info)
			owners.addChange(known, info)
		}
	}
	if len(changes) > 0 {
		n.router.lastChanges = changes
		n.partitionMap.dropEndedProvisionalEpochs()
		if mayChangePeers { // listParticipants visits every copy, and balancing causes many updates a second.
			n.peers.setShared(n.partitions.listParticipants())
			n.collectPeers()
		}
		n.partitions.releaseHeld(n.host.Now(), true)
		n.router.releaseLookups(n.host.Now())
		n.router.wakeSubscriptions(changes)
		n.announceVacatedNodes(owners)
	}
	return nil
}

// isNewer reports whether info replaces known, which can be nil. A controller that has lost an activation sends the
// earlier epoch again. Only a former member takes that record, so that it reports what it has stored.
func (e *environment) isNewer(info, known *wire.PartitionInfo) bool {
	isRolledBack := info.Active.GetNumber() < known.GetActive().GetNumber()
	return info.Revision > known.GetRevision() && (!isRolledBack || e.isParticipant(info) && !e.isParticipant(known))
}

// hasSameParticipants reports whether the node has the partition of info, with the participants that info names.
func (s *partitionSet) hasSameParticipants(info *wire.PartitionInfo) bool {
	p, _ := s.table.Get(routing.Partition(info.Partition))
	return p != nil && p.info != nil && slices.Equal(listDistinctParticipants(p.info), listDistinctParticipants(info))
}

func (n *Node) validateInfo(info *wire.PartitionInfo) error {
	if !n.layout.IsValid(routing.Partition(info.Partition)) {
		return fmt.Errorf("partition %d does not exist in a cluster that started with %d partitions", info.Partition, n.layout)
	}
	for _, epoch := range []*wire.EpochInfo{info.Active, info.Target} {
		if epoch != nil && (len(epoch.Members) != 3 || !slices.Contains(epoch.Members, epoch.Owner)) {
			return fmt.Errorf("epoch %d of partition %d has owner %d and members %v", epoch.Number, info.Partition, epoch.Owner, epoch.Members)
		}
	}
	return nil
}

// checkOwnRegistration stops the node, and returns false, if it was removed or another process has registered with its ID.
func (e *environment) checkOwnRegistration(info *wire.NodeInfo) bool {
	switch latest := ids.Incarnation(info.Incarnation); {
	case info.IsRemoved:
		e.stop(host.NewPermanentError("node %q was removed from the cluster; start it with a new ID and an empty data directory", e.config.Name))
	case info.IsSecondhand:
		e.checkPeersAccount(latest)
	case latest > e.incarnation:
		e.stop(host.NewPermanentError("another process has registered as node %q: incarnation %d supersedes %d",
			e.config.Name, latest, e.incarnation))
	}
	return !e.isStopped.Load()
}

// checkPeersAccount stops the node, and returns false, if a peer knows a later incarnation of it. The error permits a restart:
// that can be an earlier process, whose registration the controller has lost. If a second process runs, the controller then stops that one for good.
func (e *environment) checkPeersAccount(latest ids.Incarnation) bool {
	if latest > e.incarnation {
		e.stop(fmt.Errorf("a peer knows incarnation %d of node %q, which supersedes %d: start the node again", latest, e.config.Name, e.incarnation))
	}
	return !e.isStopped.Load()
}

// handlePeerRoute treats route like a delayed answer that the controller sent at its lowest revision.
func (n *Node) handlePeerRoute(route *wire.PeerRoute) error {
	info := route.Partitions[0]
	update := &wire.MapUpdate{IsQueryReply: true, Revision: info.Revision, Partitions: route.Partitions, Nodes: route.Nodes}
	for _, other := range route.Partitions {
		update.Revision = min(update.Revision, other.Revision)
	}
	for _, node := range route.Nodes {
		node.IsSecondhand = node.IsSecondhand || ids.Node(node.Node) == n.self
	}
	if err := n.handleMapUpdate(update); err != nil {
		return err
	}
	id := routing.Partition(info.Partition)
	if known, _ := n.partitionMap.Get(id); route.IsTargetServing && info.Target != nil && known.GetTarget().GetNumber() == info.Target.Number {
		n.partitionMap.markProvisional(id, info.Target.Number)
		n.partitions.releaseHeld(n.host.Now(), true)
	}
	return nil
}
