// Package routes caches the routes of a client's cluster, and finds a working path to each owner.
//
// Package calls asks a Router for each attempt's route and target, and reports every response to it. The Router acts on
// calls only through the interfaces Calls and Waiters. Packages above this one do not change a pool.Peer's health.
package routes

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

// Config holds the settings of a Router.
type Config struct {
	// GetClusterID, if set, names the client's cluster. The client sends nothing while it returns an error.
	// Without it, or if it returns 0, the first node that answers with routes names the cluster.
	GetClusterID func() (uint64, error)
	// FailsFast ends calls with ErrUnavailable if the link to every endpoint fails before any of them has answered.
	FailsFast bool
	// SingleConnection sends every call to one endpoint, which relays it.
	SingleConnection bool
}

// Calls is what a Router needs of all calls. Each Route has a Waiters for its own.
type Calls interface {
	// NewRoute returns a Route of which only Waiters is set. parent is the route that it replaces by a split, or nil.
	NewRoute(parent *Route) *Route

	// ListUnrouted returns the routing hashes of the calls that wait for a lookup, and CountUnrouted their number.
	ListUnrouted() []uint64
	CountUnrouted() int
	// DispatchUnrouted follows the arrival of routes. FailUnrouted ends those calls with cause.
	DispatchUnrouted()
	FailUnrouted(cause error)

	// VisitTargets calls visit, which must not change any call, with the target of each attempt in flight.
	VisitTargets(visit func(*pool.Peer))
	// EndAttempts follows the end of the connection to target.
	EndAttempts(target *pool.Peer, mayHaveSent bool, cause error)
	// RelayAttempt ends the attempt with callID, if there is one, which has lacked a connection. The call then needs one.
	RelayAttempt(callID uint64, mayHaveSent bool, cause error)
	// RejectAttempt ends the attempt, if there is one, that the wrong server has answered with response.
	RejectAttempt(response *api.Response, cause error)
	// RememberProbe takes a PROBE of the Router, whose outcome shows that a path works.
	RememberProbe(probe Attempt)

	// PauseAll takes the pause that has come with the first routes.
	PauseAll(pause time.Duration)
	// StartResumption follows the end of an isolation. usualLatency is the mean of the answers before it.
	StartResumption(usualLatency time.Duration)
	// HandleSuccession follows the move to a successor of the cluster. If cause is not nil, the client had reached the
	// predecessor, and everything in progress must end with cause, with a call of Reset.
	HandleSuccession(cause error)
}

// Router holds the routes of one client. SetCalls and Reset must precede its first use.
type Router struct {
	scheduler *scheduler.Scheduler
	pool      *pool.Pool
	calls     Calls
	config    Config

	isSingleConnection bool
	cluster
}

// cluster is the state that Reset discards.
type cluster struct {
	layout routing.Layout
	// predecessors holds the IDs of the clusters that a restore has replaced by the client's.
	predecessors []uint64
	// table is nil until a node has answered.
	table  *routing.Table[*Route]
	lookup lookup
	// subscription waits for newer routes. refreshedAt and refreshCallID describe the last request of refreshRoutes.
	subscription  query
	refreshedAt   time.Duration
	refreshCallID uint64
	// routeRevision is the highest that has been acted on.
	routeRevision uint64
	monitor       monitor
	// endpoint is the target of all calls with Config.SingleConnection.
	endpoint *pool.Peer
	// endpointFoundAt is the time of the last endSearch.
	endpointFoundAt time.Duration
	// unusedCheckAt is the earliest time at which CloseUnusedConnections searches again.
	unusedCheckAt time.Duration
}

// New returns a Router, which sends nothing until the first StartLookup.
func New(scheduler *scheduler.Scheduler, peers *pool.Pool, config Config) *Router {
	r := &Router{scheduler: scheduler, pool: peers, config: config, isSingleConnection: config.SingleConnection}
	peers.OnAbandon = func(peer *pool.Peer, cause error) { r.endRequests(peer, true, cause) }
	return r
}

// SetCalls names the calls that r serves.
func (r *Router) SetCalls(calls Calls) { r.calls = calls }

// Reset forgets all routes and peers.
func (r *Router) Reset() {
	r.scheduler.StopTimer(&r.monitor.timer)
	for _, route := range r.List() {
		route.isReplaced = true
	}
	r.pool.Reset()
	r.cluster = cluster{endpoint: r.pool.Peers[0]}
	r.monitor.timer.Value = scheduler.Func(r.runMonitor)
}

// node is a Router's state for one peer.
type node struct {
	// probedAt is the time of the last probes through relays, and relayedAt that of the last answer through the peer's Relay.
	probedAt, relayedAt time.Duration
	// readsRejectedUntil is the time until which the node gets no read as a replica.
	readsRejectedUntil time.Duration
	// rejectionCount counts the node's consecutive rejections of queries, after which it gets none until avoidedUntil.
	rejectionCount int
	avoidedUntil   time.Duration
	// busyAt is the last time at which CloseUnusedConnections found that the node owes a response.
	busyAt        time.Duration
	idleDoublings int
	// Until unconnectableUntil, the node answers packets and accepts no connection. connectionRelay takes the calls that need one.
	unconnectableUntil time.Duration
	connectionRelay    *pool.Peer
}

func (r *Router) getNode(peer *pool.Peer) *node {
	known, isKnown := peer.RouteState.(*node)
	if !isKnown {
		known = &node{}
		peer.RouteState = known
	}
	return known
}
