package routes

import (
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

const (
	// idleTimeout is the time without a response after which a connection is closed. It doubles, up to maxIdleDoublings
	// times, whenever it has closed the connection, so that a client with a long period keeps its connections.
	idleTimeout      = 10 * time.Second
	maxIdleDoublings = 8
)

// CloseUnusedConnections closes the connections that owe no response and have been idle for their timeout. Otherwise
// each handover or scan would add connections, and a large fleet would take nodes to their limit.
func (r *Router) CloseUnusedConnections() {
	now := r.scheduler.Now()
	if now < r.unusedCheckAt || r.isSingleConnection {
		return
	}
	r.unusedCheckAt = now + idleTimeout/5
	r.calls.VisitTargets(func(target *pool.Peer) { r.getNode(target).busyAt = now })
	for _, p := range r.pool.Peers {
		node := r.getNode(p)
		if p.IsOpen() && now-max(p.HeardAt, p.QueriedAt, node.busyAt) >= idleTimeout<<node.idleDoublings {
			node.idleDoublings = min(node.idleDoublings+1, maxIdleDoublings)
			r.pool.Disconnect(p)
		}
	}
}
