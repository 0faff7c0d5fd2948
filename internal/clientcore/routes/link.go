package routes

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// AcceptResponse checks the sender of response, and applies what the response shows about that node. route is that of
// the call whose current attempt it answers, or nil. The result is nil if no call may see the response.
func (r *Router) AcceptResponse(address string, response *api.Response, route *Route, now time.Duration) (sender *pool.Peer) {
	callID := response.CallId
	if sender = r.pool.FindSender(address, callID); sender == nil {
		return nil
	}
	if r.isForeign(sender, response) {
		r.handleForeignResponse(sender, response)
		return nil
	}
	// An outcome comes from the owner, whichever node has forwarded it.
	if route == nil || !failure.IsOutcome(response.Status) {
		if err := r.checkMember(sender, route); err != nil {
			r.rejectResponse(sender, response, err)
			r.LearnRoutes(response)
			return nil
		}
	}
	if r.pool.IsIsolated(now) {
		r.endIsolation(callID, now)
	}
	hasRecovered := r.pool.AcceptResponse(sender, now)
	if hasRecovered {
		if r.isSingleConnection && sender == r.endpoint && r.pool.ReconnectedAt == now {
			r.endSearch()
		}
		r.wake()
	}
	if r.pool.Budget.AddResponse(hasRecovered, now) {
		r.wake()
	}
	if response.IsFromBusyNode() {
		r.pool.RecordPause(response.GetPause(), now)
	}
	if response.RouteRevision > r.routeRevision {
		r.handleRouteRevision(sender, response)
	}
	return sender
}

// endIsolation follows the first response after an isolation. That explains the silence of all nodes, so their calls need
// neither a ping nor a newer route. If the response to callID has waited at its node, the client was only idle.
func (r *Router) endIsolation(callID uint64, now time.Duration) {
	r.pool.EndIsolation(now)
	if r.isSingleConnection || callID == r.subscription.callID && r.subscription.isWaiting {
		return
	}
	r.pool.ClearSuspicions()
	for _, route := range r.monitor.stalled {
		if !route.Owner.IsSuspected() && !route.isRedirecting {
			route.failingSince = 0
		}
	}
	r.calls.StartResumption(r.pool.Latency.GetMean())
	r.wake()
}

// HandleGreeting receives the identity of the server at address, before the connection's first response.
func (r *Router) HandleGreeting(address string, greeting *api.Greeting) {
	if sender := r.pool.FindPeer(address); sender != nil {
		sender.Greeting = greeting
		r.HandleDialProgress(address)
	}
}

// HandleDialProgress reports that the host at address has accepted the connection. As in RFC 8305, that ends the other
// dials of a client with one connection: when a network returns, each would cost a handshake.
func (r *Router) HandleDialProgress(address string) {
	accepted := r.pool.FindPeer(address)
	if accepted == nil || !accepted.IsDialing() {
		return
	}
	if r.pool.HandleDialProgress(address); !r.isSingleConnection || r.table == nil {
		return
	}
	if !r.endpoint.HasLink() || r.endpoint.IsDialing() {
		r.replaceEndpoint(accepted)
	} else if accepted == r.endpoint {
		r.endSearch()
	}
}

// HandleLinkFailure reports that the connection to address has failed, and that no further response comes from it.
// mayHaveSent is false only if no request has left on that connection, as when a dial is rejected.
func (r *Router) HandleLinkFailure(address string, mayHaveSent bool, cause error) {
	failed := r.pool.FindPeer(address)
	if failed == nil {
		return
	}
	hasAttempts := false
	r.calls.VisitTargets(func(target *pool.Peer) { hasAttempts = hasAttempts || target == failed })
	r.pool.MarkFailed(failed, hasAttempts, mayHaveSent, cause)
	r.endRequests(failed, mayHaveSent, cause)
	r.failDeniedCalls()
	if denial := pool.FindDenial(r.pool.Peers); denial != nil {
		r.calls.FailUnrouted(denial)
	} else if r.config.FailsFast && r.table == nil && pool.AreAllDown(r.pool.Peers) {
		r.calls.FailUnrouted(fmt.Errorf("%w: %w", failure.ErrUnavailable, cause))
	}
}

// failDeniedCalls ends the waiting calls whose partition has only members that reject the client or are down.
func (r *Router) failDeniedCalls() {
	for _, route := range slices.Clone(r.monitor.stalled) {
		if denial := pool.FindDenial(route.members); denial != nil {
			route.Waiters.FailBlocked(denial)
		}
	}
}

// endRequests ends the attempts and the queries that were in flight on the closed connection to peer, and schedules their retries.
func (r *Router) endRequests(peer *pool.Peer, mayHaveSent bool, cause error) {
	r.calls.EndAttempts(peer, mayHaveSent, cause)
	if r.lookup.target == peer {
		r.lookup.callID, r.lookup.lastError = 0, cause
	}
	if r.subscription.target == peer {
		r.subscription.callID = 0
	}
	r.wake()
}

// GetIsolationEnd returns the last time at which a response has ended the silence of all nodes, or 0.
func (r *Router) GetIsolationEnd() time.Duration { return r.pool.IsolationEndedAt }
