package pool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

const (
	// assumedRequestDelay is the request delay of a node that has rejected the ping.
	assumedRequestDelay = time.Second
	// For requestDelayLifetime, a node's request delay defers its pings, by at most maxPingDeferral.
	maxPingDeferral      = 8 * time.Second
	requestDelayLifetime = 10 * time.Second
	// busyPingInterval spaces the pings of a node that limits its clients, all of which have overdue requests.
	busyPingInterval = 2 * time.Second
	// renewalDeferralDivisor leaves a renewal most of its time for a failover, whatever delay a node has reported.
	renewalDeferralDivisor = 3
	// maxDelayMargin bounds the margin on a request delay, so that a lost renewal can pass a long queue a second time.
	maxDelayMargin = 2 * time.Second
	// maxPendingPingCount bounds the unanswered pings that are remembered.
	maxPendingPingCount = 8
)

type sentPing struct {
	callID uint64
	sentAt time.Duration
}

// pings is what a client knows from its pings of one node.
type pings struct {
	pending  []sentPing
	pingedAt time.Duration
	// silentSince is the time of the first ping since the node's last response, or 0.
	silentSince time.Duration
	// answeredPingAt is the send time of the last ping with an answer, and requestDelay is from that answer.
	answeredPingAt, requestDelay time.Duration
	// answeredInTimeAt is the time of the last outcome that was not overdue.
	answeredInTimeAt time.Duration
}

// ExpectResponse records that a request whose call has ended, or whose response is overdue, was due at dueAt.
func (p *Peer) ExpectResponse(dueAt time.Duration) {
	if dueAt >= p.HeardAt && (p.responseDueAt == 0 || dueAt < p.responseDueAt) {
		p.responseDueAt = dueAt
	}
}

// Monitor pings peer while it is suspected or owes a response, and suspects it if a ping has timed out. dueAt is the due
// time of its oldest unanswered request, or scheduler.NoDeadline. renewalDeadline is that of a renewal that waits for
// the response, or 0. It returns the time of the next call that is needed.
func (p *Pool) Monitor(peer *Peer, dueAt, renewalDeadline time.Duration) (nextAt time.Duration) {
	now, timeout := p.scheduler.Now(), p.getPingTimeout(peer)
	if !peer.IsSuspected() && peer.silentSince != 0 {
		if now < peer.silentSince+timeout {
			return peer.silentSince + timeout
		}
		p.suspect(peer, healthSilent, fmt.Errorf("%s is silent", peer.Address))
		peer.RetryAt = peer.pingedAt + p.getOverdueDelay(peer)
	}
	if peer.IsSuspected() {
		if peer.SuspectedAt == 0 {
			// The connection failed while it was idle. The node has probably restarted and handed its partitions over,
			// so another node gets the time to say so.
			peer.SuspectedAt, peer.RetryAt = now, max(peer.RetryAt, now+MinRetryInterval)
		}
		if now >= peer.RetryAt {
			if peer.health == healthSilent {
				return p.pingSilentNode(peer, now)
			}
			p.Ping(peer)
		}
		return peer.RetryAt
	}
	if dueAt = min(dueAt, cmp.Or(peer.responseDueAt, scheduler.NoDeadline)); dueAt == scheduler.NoDeadline {
		return scheduler.NoDeadline
	}
	delay := p.getOverdueDelay(peer) + min(p.GetExpectedDelay(peer), maxPingDeferral)
	// A light client's last window can be from a short stall long ago, so it does not defer a renewal's first ping.
	if peer.IsBusy() && (renewalDeadline == 0 || peer.pingedAt > dueAt) {
		delay = max(delay, busyPingInterval, min(2*peer.GetRequestDelay(now), 4*busyPingInterval))
	}
	since := max(dueAt, peer.pingedAt)
	if renewalDeadline != 0 {
		delay = min(delay, GetMaxRenewalDeferral(renewalDeadline-since))
	}
	if pingAt := since + delay; now < pingAt {
		return pingAt
	}
	if p.Budget.IsCongested(now) { // All responses are then overdue.
		if pingAt := p.Budget.GetQueryTime(budget.QueryPing); now < pingAt {
			return pingAt
		}
	}
	p.Ping(peer)
	return now + timeout
}

// GetMaxRenewalDeferral returns the longest time for which load may explain the silence of a node, if a renewal that
// waits for it has remainingTime.
func GetMaxRenewalDeferral(remainingTime time.Duration) time.Duration {
	return max(busyPingInterval, remainingTime/renewalDeferralDivisor)
}

// GetExpectedDelay returns the recent request delay of peer. A busy node would otherwise get a ping for each request.
// Nodes are usually busy together, so that of the last one to report counts too. Both end when peer answers in time,
// except that its own lasts for its length: a node can answer renewals in time while other calls queue.
func (p *Pool) GetExpectedDelay(peer *Peer) (delay time.Duration) {
	now, promptAt := p.scheduler.Now(), peer.answeredInTimeAt
	if now-peer.answeredPingAt < requestDelayLifetime && promptAt < peer.answeredPingAt+peer.requestDelay {
		delay = peer.requestDelay
	}
	if last := p.lastReporter; last != nil && now-last.answeredPingAt < requestDelayLifetime && promptAt < last.answeredPingAt {
		delay = max(delay, last.requestDelay)
	}
	return delay
}

// Ping sends a PING. Any response of peer, also a rejection, then shows that it is up.
func (p *Pool) Ping(peer *Peer) {
	now, request := p.scheduler.Now(), &api.Request{Operation: api.Operation_OPERATION_PING, ClusterId: p.ClusterID}
	p.SendQuery(peer, request)
	peer.pingedAt, peer.silentSince = now, cmp.Or(peer.silentSince, now)
	peer.pending = append(peer.pending[max(len(peer.pending)+1-maxPendingPingCount, 0):], sentPing{request.CallId, now})
}

// HandlePingAnswer takes a response of sender that belongs to no call, and reports whether it answers a ping.
func (p *Pool) HandlePingAnswer(sender *Peer, response *api.Response) (isPingAnswer bool) {
	index := slices.IndexFunc(sender.pending, func(ping sentPing) bool { return ping.callID == response.CallId })
	if index < 0 {
		return false
	}
	sender.answeredPingAt, sender.requestDelay = max(sender.answeredPingAt, sender.pending[index].sentAt), assumedRequestDelay
	if response.Status == api.Status_STATUS_OK {
		sender.requestDelay = time.Duration(response.RequestDelayMs) * time.Millisecond
		p.lastReporter = sender
	}
	if sentAt := sender.pending[index].sentAt; sentAt >= sender.openedAt { // A handshake is no round trip.
		p.addSample(sender, sentAt, p.scheduler.Now())
	}
	sender.pending = slices.Delete(sender.pending, index, index+1)
	if sender.Load != nil {
		sender.Load.HandlePing(response)
	}
	return true
}

// GetRequestDelay returns the time for which the node has kept requests, according to a recent answer to a ping, or 0.
func (p *Peer) GetRequestDelay(now time.Duration) time.Duration {
	if now-p.answeredPingAt >= requestDelayLifetime+2*p.requestDelay {
		return 0
	}
	return p.requestDelay
}

// IsLost reports whether a ping shows that the node no longer has the request whose response was due at dueAt.
func (p *Peer) IsLost(dueAt time.Duration) bool {
	return p.answeredPingAt-dueAt >= max(MinOverdueDelay, p.requestDelay+min(p.requestDelay, maxDelayMargin))
}
