package routes

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// pinCluster sets the client's cluster from Config.GetClusterID, unless it has one. No request may precede its success.
func (r *Router) pinCluster() error {
	if r.pool.ClusterID != 0 || r.config.GetClusterID == nil {
		return nil
	}
	clusterID, err := r.config.GetClusterID()
	if err == nil {
		r.pool.ClusterID = clusterID
	}
	return err
}

// CheckCluster returns an error if expectedID is set and differs from the ID of the cluster that serves the client.
func (r *Router) CheckCluster(expectedID uint64) error {
	if expectedID == 0 || expectedID == r.pool.ClusterID || r.table == nil {
		return nil
	}
	return r.newWrongClusterError(expectedID)
}

func (r *Router) newWrongClusterError(expectedID uint64) error {
	return fmt.Errorf("%w: the endpoints serve cluster %016x, expected %016x", failure.ErrWrongCluster, r.pool.ClusterID, expectedID)
}

// isForeign reports whether the sender's greeting or response, which can be nil, shows another cluster than the client's.
func (r *Router) isForeign(sender *pool.Peer, response *api.Response) bool {
	senderID := cmp.Or(response.GetClusterId(), sender.Greeting.GetClusterId())
	return response.GetStatus() == api.Status_STATUS_WRONG_CLUSTER || senderID != r.pool.ClusterID && senderID != 0 && r.pool.ClusterID != 0
}

// handleForeignResponse follows the sender's cluster if a restore has declared it the successor of the client's.
// Any other cluster's server is only a bad address.
func (r *Router) handleForeignResponse(sender *pool.Peer, response *api.Response) {
	if response.ClusterId != 0 && slices.Contains(response.PredecessorClusterIds, r.pool.ClusterID) {
		r.calls.RejectAttempt(response, nil)
		r.followSuccessor(sender.Address, response.ClusterId)
		return
	}
	reached := "another cluster"
	if senderID := cmp.Or(response.ClusterId, sender.Greeting.GetClusterId()); senderID != 0 {
		reached = fmt.Sprintf("cluster %016x", senderID)
	}
	r.rejectResponse(sender, response,
		fmt.Errorf("%w: %s is in %s, expected cluster %016x", failure.ErrWrongCluster, sender.Address, reached, r.pool.ClusterID))
}

// followSuccessor moves the client to the cluster successorID, which has a node at address.
// Without routes the client has sent no call, so nothing ends.
func (r *Router) followSuccessor(address string, successorID uint64) {
	cause := fmt.Errorf("%w: a restore has replaced cluster %016x by %016x", failure.ErrWrongCluster, r.pool.ClusterID, successorID)
	r.pool.ClusterID = successorID
	if r.table == nil {
		r.calls.HandleSuccession(nil)
		r.restartLookup()
		return
	}
	for _, p := range r.pool.Peers {
		r.pool.Disconnect(p)
	}
	r.calls.HandleSuccession(cause)
	r.pool.GetPeer(address)
}

// checkMember returns an error if sender is another server than the member that the route named has at that address.
// If named is nil, the response answers a query, and must not release the calls that wait for the member.
func (r *Router) checkMember(sender *pool.Peer, named *Route) error {
	if named == nil {
		index := slices.IndexFunc(r.monitor.stalled, func(route *Route) bool { return route.Owner == sender })
		if index < 0 || !sender.IsDown() || r.isSingleConnection {
			return nil
		}
		named = r.monitor.stalled[index]
	}
	reached, index := sender.Greeting.GetMemberName(), slices.Index(named.members, sender)
	if reached == "" || index < 0 {
		return nil
	}
	if expected := named.memberNames[index]; expected != "" && expected != reached {
		return fmt.Errorf("%s is the address of %q, expected %q", sender.Address, reached, expected)
	}
	return nil
}

// rejectResponse fails the connection on which the wrong server has sent response.
func (r *Router) rejectResponse(sender *pool.Peer, response *api.Response, cause error) {
	r.calls.RejectAttempt(response, cause)
	r.pool.Disconnect(sender)
	r.HandleLinkFailure(sender.Address, true, cause)
}
