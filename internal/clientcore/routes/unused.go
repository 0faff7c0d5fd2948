package routes

import (
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

const (
	// minUnusedDuration is the time without a response after which the connection to a node that is no owner is closed.
	minUnusedDuration = 2 * time.Second
	// ownerIdleTimeout is that time for an owner. It doubles, up to maxIdleDoublings times, whenever it has closed the
	// connection, so that a client with a long period keeps its connections.
	ownerIdleTimeout = 10 * time.Second
	maxIdleDoublings = 8
)

// CloseUnusedConnections closes the connections that owe no response and have been idle for their timeout. Otherwise
// each handover or scan would add connections, and a large fleet would take nodes to their limit.
func (r *Router) CloseUnusedConnections() {
	now := r.scheduler.Now()
	if now < r.unusedCheckAt || r.isSingleConnection {
		return
	}
	r.unusedCheckAt = now + minUnusedDuration
	if r.lookup.callID != 0 {
		r.getNode(r.lookup.target).busyAt = now
	}
	r.calls.VisitTargets(func(target *pool.Peer) { r.getNode(target).busyAt = now })
	for _, p := range r.pool.Peers {
		node := r.getNode(p)
		timeout, isOwner := minUnusedDuration, node.ownedRoute != nil && node.ownedRoute.Owner == p
		if isOwner {
			timeout = ownerIdleTimeout << node.idleDoublings
		}
		if !p.IsOpen() || node.busyAt == now || now-max(p.HeardAt, p.QueriedAt, p.ResponseDueAt) < timeout {
			continue
		}
		if isOwner {
			node.idleDoublings = min(node.idleDoublings+1, maxIdleDoublings)
		}
		r.pool.Disconnect(p)
	}
}
