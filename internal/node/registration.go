package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// waitLogInterval is the period of the warning that the node has not registered.
const waitLogInterval = 10 * time.Second

func (n *Node) sendRegistration(now time.Duration) {
	if l := &n.controller; now-l.waitLoggedAt >= waitLogInterval {
		l.waitLoggedAt = now
		n.logger.Warn("waiting to register; the controller must be bootstrapped, reachable and have a leader", "controllers", l.addresses)
	}
	if n.controller.isDue(now, 0) {
		n.sendToController(&wire.Envelope{Register: n.newRegister()})
	}
}

func (n *Node) newRegister() *wire.Register {
	return &wire.Register{
		Name: n.config.Name, Zone: n.config.Zone, Rack: n.config.Rack, Machine: n.config.Machine,
		HttpAddress: n.config.HTTPAddress, Nonce: n.getRegistrationNonce(), SupersededIncarnation: n.controller.challenge,
		MaxClusterVersion: uint32(ids.MaxClusterVersion), LoggedIncarnation: n.log.loggedIncarnation,
		Stored: n.registry.own, Doubt: n.controller.challengeDoubt,
	}
}

// getRegistrationNonce changes with the doubt in the challenges. So the node accepts no incarnation from a history that
// the controller has lost, once it has asked the present one for another.
func (n *Node) getRegistrationNonce() uint64 { return n.config.Nonce + n.controller.doubtChangeCount }

func (n *Node) handleBeforeRegistration(envelope *wire.Envelope) {
	clusterID, hint, reply := envelope.ClusterId, envelope.LeaderHint, envelope.RegisterReply
	isForeign := n.clusterID != 0 && clusterID != n.clusterID
	if !isForeign && n.clusterID != 0 && !n.registry.admitGeneration(envelope.GroupGeneration) {
		return
	}
	// A node with an empty data directory joins only the cluster that answers at its configured addresses.
	if hint != nil && (clusterID == n.clusterID || n.clusterID == 0 && !hint.IsUnsolicited) {
		n.controller.handleLeaderHint(hint)
	}
	if reply == nil || reply.Nonce != n.getRegistrationNonce() {
		return
	}
	switch {
	case isForeign:
		n.handleForeignController(envelope.ReplyAddress, clusterID)
	case reply.Error != "":
		n.stop(host.NewPermanentError("the controller rejected node %q: %s", n.config.Name, reply.Error))
	case reply.Incarnation == 0:
		n.controller.handleChallenge(reply)
	case ids.ClusterVersion(reply.ClusterVersion) < ids.MinClusterVersion: // Releases up to 0.3.0 send 0.
		n.stop(host.NewPermanentError("the cluster version is below %d, and the controller runs an earlier release: %s",
			ids.MinClusterVersion, ids.MigrationRemedy))
	default:
		n.registry.admitGeneration(envelope.GroupGeneration)
		n.completeRegistration(clusterID, reply)
	}
}

// handleForeignController stops the node once another cluster has answered for a majority of its configured addresses.
// Fewer answers may come from an outdated name. So may that of a sole address, after which the node is to be restarted.
func (n *Node) handleForeignController(address string, clusterID uint64) {
	l := &n.controller
	if slices.Contains(l.foreignMembers, address) {
		return
	}
	l.foreignMembers = append(l.foreignMembers, address)
	err := fmt.Errorf("the data directory belongs to cluster %016x, but the controller at %s runs cluster %016x",
		n.clusterID, l.target, clusterID)
	switch {
	case len(n.config.Controllers) == 1:
		n.stop(err)
	case 2*len(l.foreignMembers) > len(n.config.Controllers):
		n.stop(host.NewPermanentError("%v", err))
	default:
		n.logger.Warn("reached a controller of another cluster", "error", err)
	}
}

func (n *Node) completeRegistration(clusterID uint64, reply *wire.RegisterReply) {
	if n.clusterID == 0 {
		n.clusterID = clusterID
		n.setLayout(routing.Layout(reply.RootCount))
	}
	n.clusterVersion = max(n.clusterVersion, ids.ClusterVersion(reply.ClusterVersion))
	n.learnRestoreState(reply.Restore)
	n.self, n.incarnation = ids.Node(reply.Node), ids.Incarnation(reply.Incarnation)
	n.registry.setOwn(&wire.NodeInfo{
		Node: reply.Node, Revision: reply.Incarnation, Name: n.config.Name, Address: n.config.Address, Incarnation: reply.Incarnation,
	})
	for _, s := range n.shards {
		s.replication.Self, s.replication.Incarnation = n.self, n.incarnation
	}
	n.setDoubt(reply.Doubt)
	isProven := n.log.isProvenCurrent(reply.PreviousIncarnation)
	if isProven {
		n.counters.MarkerRestarts++
	}
	n.partitions.markRecovering(isProven, reply.Doubt)
	n.startStorage()
	for _, departure := range reply.Departures {
		if !n.partitions.isForeign(&wire.PartitionInfo{Active: departure.Successor}) {
			n.partitions.restoreDeparture(routing.Partition(departure.Partition), departure)
		}
	}
	now := n.host.Now()
	n.housekeepingAt, n.peers.detector.tickedAt = now, now
	n.controller.isAwaitingAnswer, n.controller.isReportDue, n.controller.heardAt = false, true, now
	n.logger.Info("registered",
		"incarnation", reply.Incarnation, "copy_count", n.partitions.countPartitions(), "is_marker_valid", isProven)
}

// startStorage logs the new incarnation. The marker names it only once this record is durable.
func (n *Node) startStorage() {
	n.writeCheckpoint()
	n.partitions.removeOrphans()
}

// GetClusterID implements host.Process.
func (n *Node) GetClusterID() uint64 { return n.clusterID }
