package routes

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// HandleUndelivered ends the requests with callIDs, for which address has accepted no connection although it answers packets.
// That is no evidence against the node, so its other calls go on.
func (r *Router) HandleUndelivered(address string, callIDs []uint64, mayHaveSent bool, cause error, retryDelay time.Duration) {
	peer := r.pool.FindPeer(address)
	if peer == nil {
		return
	}
	r.getNode(peer).unconnectableUntil = r.scheduler.Now() + retryDelay
	for _, callID := range callIDs {
		r.calls.RelayAttempt(callID, mayHaveSent, cause)
		if r.lookup.callID == callID {
			r.lookup.callID, r.lookup.lastError = 0, cause
		}
	}
}

// SelectConnectable returns the node that gets a call that needs a connection: target, unless that accepts none and another
// node may. It keeps that relay for all partitions of target, because a stream lives at one node.
func (r *Router) SelectConnectable(route *Route, target *pool.Peer, now time.Duration) *pool.Peer {
	isConnectable := func(peer *pool.Peer) bool {
		return peer != nil && !peer.IsSuspected() && now >= r.getNode(peer).unconnectableUntil
	}
	if isConnectable(target) {
		return target
	}
	node := r.getNode(target)
	if !isConnectable(node.connectionRelay) {
		node.connectionRelay = pool.ChoosePeer(slices.Concat(route.members, r.pool.ListEndpoints()), isConnectable)
	}
	if node.connectionRelay == nil {
		return target
	}
	return node.connectionRelay
}
