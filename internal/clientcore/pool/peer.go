package pool

import (
	"errors"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// Peer is the state of one node's address.
type Peer struct {
	Address string
	connection
	// Latency covers the answers that come from the address, and WriteLatency the writes that the node owns.
	Latency, WriteLatency TimeoutEstimator
	// IsMember is true once a route has named the address. Any other address may stand for several nodes.
	IsMember bool
	// Relay is the node through which this one has answered while it was suspected, or nil.
	Relay *Peer

	// Load, RouteState and LeaseState hold the state that flow control, routes and leases keep for the node, or are nil.
	Load                   Load
	RouteState, LeaseState any
}

// Load is what flow control knows about a node.
type Load interface {
	// GetPause returns the longest pause that the node has last asked for, or 0.
	GetPause() time.Duration
	// IsPaused reports whether such a pause still lasts.
	IsPaused(now time.Duration) bool
	// NeedsAnswer reports whether the next read must go to this node, because its answer tells the next pause.
	NeedsAnswer() bool
	// HandleRecovery follows the first response of a suspected node, or the outcome of a query.
	HandleRecovery(now time.Duration)
}

// GetPause is Load.GetPause, or 0 without a Load.
func (p *Peer) GetPause() time.Duration {
	if p.Load == nil {
		return 0
	}
	return p.Load.GetPause()
}

// AreAllDown reports whether the connections to all peers have failed.
func AreAllDown(peers []*Peer) bool {
	return !slices.ContainsFunc(peers, func(peer *Peer) bool { return !peer.IsDown() })
}

// FindDenial returns a failure to authenticate, which retries will not repair, if one of peers has had it and none is up.
// One node's bad certificate is thus handled like that node's failure.
func FindDenial(peers []*Peer) error {
	if !AreAllDown(peers) {
		return nil
	}
	for _, peer := range peers {
		if errors.Is(peer.LastError, failure.ErrPermissionDenied) {
			return peer.LastError
		}
	}
	return nil
}

// ChoosePeer returns the first accepted peer, starting at index rotation, or nil.
func ChoosePeer(peers []*Peer, rotation int, isAccepted func(*Peer) bool) *Peer {
	for offset := range peers {
		if candidate := peers[(rotation+offset)%len(peers)]; isAccepted(candidate) {
			return candidate
		}
	}
	return nil
}
