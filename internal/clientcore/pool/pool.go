// Package pool keeps a client's connections: their health, their pings and timeouts, and the schedule of dials.
// It knows neither routes nor calls.
package pool

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// Network sends the requests of a Pool. No method blocks or calls the client.
type Network interface {
	// Send encodes request before it returns, and queues it for the node at address.
	// Requests and responses can be lost, delayed and reordered, but not duplicated.
	Send(address string, request *api.Request)
	// Disconnect closes the connection to address, if there is one. The client gets no further greeting, response or
	// link failure from it, but its requests may still arrive. The next Send resolves and dials address again.
	Disconnect(address string)
}

// Config holds the settings of a Pool.
type Config struct {
	// Endpoints lists the addresses of one or more nodes.
	Endpoints []string
}

// Pool holds the peers of one client. Reset must precede its first use.
type Pool struct {
	// OnAbandon ends the requests that were in flight on a connection that Abandon has closed.
	OnAbandon func(peer *Peer, cause error)
	// ClusterID is that of the client's cluster, or 0 until package routes knows it.
	ClusterID uint64
	// LastCallID is the highest call ID that has been used.
	LastCallID uint64
	// Budget is charged for each query. A sender that can wait asks it first.
	Budget *budget.Budget

	scheduler *scheduler.Scheduler
	network   Network
	config    Config
	cluster
}

// cluster is the state that Reset discards.
type cluster struct {
	// Peers lists the endpoints, then the members of known routes.
	Peers []*Peer
	// Latency covers the answers of all nodes.
	Latency TimeoutEstimator
	// ReconnectedAt is the last time at which a response has ended a silence of UnreachableDelay, of one node or of all.
	ReconnectedAt time.Duration
	// IsolationEndedAt is the last such time for all nodes. Requests that were due earlier are lost, and not queued.
	IsolationEndedAt time.Duration

	peers map[string]*Peer
	// lastSender saves a lookup in peers for each further response of a batch.
	lastSender *Peer
	// firstCallID is the lowest call ID that was sent with this state.
	firstCallID uint64
	// pause is the last that a node has asked for. It lengthens all timeouts until pauseExpiresAt.
	pause, pauseExpiresAt time.Duration
	// lastReporter is the last node that has reported its request delay, or nil.
	lastReporter *Peer
	// isolatedSince is the time of the first suspicion since the last response of any node, or 0.
	isolatedSince time.Duration
	dials         dialSchedule
	// pingQueue lists the silent nodes whose pings are due, oldest first.
	pingQueue []*Peer
}

// New returns a Pool.
func New(scheduler *scheduler.Scheduler, network Network, budget *budget.Budget, config Config) *Pool {
	config.Endpoints = orderEndpoints(config.Endpoints)
	return &Pool{Budget: budget, scheduler: scheduler, network: network, config: config}
}

// Reset replaces all peers by new ones for the endpoints, starting at a random one. Responses to earlier requests are
// ignored from then on.
func (p *Pool) Reset() {
	p.cluster = cluster{firstCallID: p.LastCallID + 1, peers: map[string]*Peer{}}
	endpoints := p.config.Endpoints
	firstIndex := p.scheduler.Random.IntN(len(endpoints))
	for offset := range endpoints {
		p.GetPeer(endpoints[(firstIndex+offset)%len(endpoints)])
	}
}

// GetPeer returns the peer with address, which it adds if necessary.
func (p *Pool) GetPeer(address string) *Peer {
	known := p.peers[address]
	if known == nil {
		known = &Peer{Address: address}
		p.peers[address] = known
		p.Peers = append(p.Peers, known)
	}
	return known
}

// FindPeer returns the peer with address, or nil.
func (p *Pool) FindPeer(address string) *Peer { return p.peers[address] }

// FindSender returns the peer with address, or nil if it is unknown or the request with callID precedes the last Reset.
func (p *Pool) FindSender(address string, callID uint64) *Peer {
	if p.lastSender == nil || p.lastSender.Address != address {
		p.lastSender = p.peers[address]
	}
	if callID < p.firstCallID {
		return nil
	}
	return p.lastSender
}
