package pool

import (
	"errors"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// Peer is the state of one node's address.
type Peer struct {
	Address string
	connection
	Latency TimeoutEstimator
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
	// HandlePing takes the node's answer to a PING.
	HandlePing(response *api.Response)
	// IsLimited reports whether the node has last sent a window, so that requests may wait long in its queues.
	IsLimited() bool
}

// IsBusy is Load.IsLimited, or false without a Load.
func (p *Peer) IsBusy() bool { return p.Load != nil && p.Load.IsLimited() }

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

// ChoosePeer returns the first accepted peer, or nil.
func ChoosePeer(peers []*Peer, isAccepted func(*Peer) bool) *Peer {
	if index := slices.IndexFunc(peers, isAccepted); index >= 0 {
		return peers[index]
	}
	return nil
}
