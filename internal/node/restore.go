package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/wire"
)

// learnRestoreState merges state, which can be nil, into the node's own. It logs each change, because a controller that has
// lost a majority of its disks could otherwise reopen the restore, or continue it with another backup.
func (n *Node) learnRestoreState(state *wire.RestoreState) {
	var isChanged bool
	n.restore, isChanged = wire.MergeRestoreStates(n.restore, state)
	if isChanged && n.incarnation != 0 { // A registration writes its own checkpoint.
		n.writeCheckpoint()
	}
}

// queryRestoreState asks the peers for the phase of an incomplete restore, if the controller is silent.
func (n *Node) queryRestoreState(now time.Duration) {
	if n.restore == nil || n.restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE || !n.controller.isSilent(now) {
		return
	}
	for _, p := range n.peers.detector.shared {
		if p.isReachable && p.isAddressable() {
			n.sendEnvelope(p.address, &wire.Envelope{AsksForRestore: true})
		}
	}
}

// checkRestorePhase returns STATUS_OK if the restore's state lets an owner evaluate request, and otherwise the rejection.
func (e *environment) checkRestorePhase(request *api.Request) (status api.Status, message string) {
	switch phase := e.restore.Phase; {
	case phase == wire.RestorePhase_RESTORE_PHASE_AWAITED:
		if !request.IsRestore && !isRetryProtocolRequest(request) {
			return api.Status_STATUS_OVERLOADED, "the cluster serves no client until its restore completes"
		}
		// The checksum must precede the records in the log. A controller of release 0.4.0 does not announce it at once.
		if request.IsRestore && len(e.restore.BackupChecksum) == 0 && e.clusterVersion >= ids.ClusterVersion5 {
			return api.Status_STATUS_OVERLOADED, "the node has not learned the checksum of the backup yet"
		}
	case request.IsRestore:
		// A delayed or concurrent restore would bring back a key that a client has deleted.
		return api.Status_STATUS_INVALID, "the cluster's restore has already completed"
	case phase == wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY && (request.StartsTTL() || request.StartsTerm):
		return api.Status_STATUS_OVERLOADED, "no lease is granted during the lease delay that follows a restore"
	}
	return api.Status_STATUS_OK, ""
}

// isRetryProtocolRequest reports whether request is one that a client adds to its writes, the restore's included.
// It reads and changes no key.
func isRetryProtocolRequest(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_RESOLVE ||
		request.Operation == api.Operation_OPERATION_PROBE && len(request.Key) == 0 && !request.IsPrefix
}

// GetPredecessorClusterIDs lists the clusters that a restore has replaced by the node's. The caller must not modify it.
func (n *Node) GetPredecessorClusterIDs() []uint64 { return n.listPredecessors() }

func (e *environment) listPredecessors() []uint64 {
	if e.restore.GetPhase() == wire.RestorePhase_RESTORE_PHASE_AWAITED {
		return nil
	}
	return e.restore.GetPredecessorClusterIds()
}

// encodeLossEntry returns the first entry of an epoch that accepts loss.
func (e *environment) encodeLossEntry(epoch *wire.EpochInfo) []byte {
	if epoch.VersionFloor == 0 { // A controller of release 0.3.0 has begun the epoch.
		return kv.EncodeVersionJump(ids.Version(epoch.KnownVersion), 1<<40)
	}
	return kv.EncodeAcceptedLoss(ids.Version(epoch.VersionFloor), epoch.LeaseDelayMs, e.clusterVersion)
}
