package datagram

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// journal/tickets.md has the reasons for these values.
const (
	// maxUnansweredCount bounds the calls in packets. The excess takes TCP, which has congestion control. Without a
	// connection the bound is maxBurstCount, so that a backlog costs no handshake. That of renewals is the sum.
	maxUnansweredCount = 128
	maxBurstCount      = 512
	// For largeValueDuration after a value of several packets, the bound for reads is maxLargeValueCount.
	maxLargeValueCount = 8
	largeValueDuration = 10 * time.Second
	// busyDuration is the time for which a window or a pause explains a silence.
	busyDuration = 10 * time.Second
	// maxIdleDuration replaces a session before the node's idleTimeout ends it.
	maxIdleDuration = idleTimeout * 3 / 4
	// previousSessionDuration is the time for which a replaced session still receives responses.
	previousSessionDuration = 10 * time.Second
	// After maxUnansweredSessionCount consecutive sessions that were reset before any response, as behind a NAT that keeps
	// no source port, a path uses TCP for joinSuspension. Each further one renews that.
	maxUnansweredSessionCount = 3
	joinSuspension            = time.Minute
)

var (
	errSessionEnded = errors.New("the node has restarted, or has ended the session")
	errPortClosed   = errors.New("connection refused")
)

// Path is a Client's state for the node at one address.
type Path struct {
	Address string
	// Value belongs to the ClientHost.
	Value any

	// session is nil unless requests travel in packets. previous only receives, until previousUntil.
	session, previous *clientSession
	previousUntil     time.Duration
	destination       netip.AddrPort
	// queued holds each lane's frames that wait for SealRequests or for a session. bufferpool lends them.
	queued [requestLaneCount]*[]byte
	// unanswered holds the call IDs for packets after the highest that has a response, so a loss does not shrink the window.
	// The last queuedCount are in queued.
	unanswered  fifo.Queue[uint64]
	queuedCount int
	// usedAt is the time of the last request for a packet, and silentSince that of the first since the last packet, or 0.
	usedAt, silentSince time.Duration
	// shortestTimeout is the time from silentSince at which the first caller gives up.
	shortestTimeout time.Duration
	// Until largeUntil, the calls in packets are at most largeCount.
	largeUntil time.Duration
	largeCount int
	// Until busyUntil, the node may keep any request but a ping for seconds.
	busyUntil time.Duration
	// hasSent is set once a request may have left.
	hasSent bool

	joinState
	connection  connectionState
	dialFailure dialFailure
	// needsConnection lasts from the evidence that UDP does not reach this node until the next accept.
	needsConnection bool
	// probeAt is the time before which silence causes no further probe.
	probeAt time.Duration
	// unansweredSessionCount counts the sessions that the node has reset since its last response.
	unansweredSessionCount int
	joinsSuspendedUntil    time.Duration
}

// suitsPacket reports whether request may travel in a packet. A parked request must not, because only its timeout would
// show a loss. Neither may one whose response can exceed maxResponseBytes, unless it can be repeated as it is.
func suitsPacket(request *api.Request) bool {
	switch request.Operation {
	case api.Operation_OPERATION_GET, api.Operation_OPERATION_PUT, api.Operation_OPERATION_DELETE,
		api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LEASE_RENEW, api.Operation_OPERATION_LEASE_RELEASE,
		api.Operation_OPERATION_LEASE_TRANSFER, api.Operation_OPERATION_LEASE_CLAIM,
		api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_LOCK_REFRESH, api.Operation_OPERATION_LOCK_CANCEL,
		api.Operation_OPERATION_PROBE, api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_ROUTES, api.Operation_OPERATION_PING:
		return true
	case api.Operation_OPERATION_TRANSACTION:
		return !request.IsWrite() || !slices.ContainsFunc(request.Transaction.GetOperations(), func(step *api.TransactionOperation) bool {
			return step.Operation == api.Operation_OPERATION_GET
		})
	default:
		return false
	}
}

// IsRepeatable reports whether request may be sent again as it is, after a response with needs_connection.
func IsRepeatable(request *api.Request) bool {
	return !request.IsWrite() || request.Operation == api.Operation_OPERATION_RESOLVE
}

// HasSession reports whether responses can arrive in packets.
func (p *Path) HasSession() bool { return p.session != nil || p.previous != nil }

func getLane(request *api.Request) lane {
	if request.Operation == api.Operation_OPERATION_PING || request.GetClass() == api.RequestClass_REQUEST_CLASS_RENEWAL {
		return laneRenewals
	}
	return laneCalls
}

// hasRoom reports whether the window of p permits request.
func (p *Path) hasRoom(request *api.Request, requestLane lane, now time.Duration) bool {
	maxCount := maxBurstCount
	if p.connection.exists {
		maxCount = maxUnansweredCount
	}
	switch operation := request.Operation; {
	case operation == api.Operation_OPERATION_PING:
		return !p.connection.isGreeted || p.connection.immediateCallID == 0 // It must not overtake the requests that it is about.
	case now < p.largeUntil && (operation == api.Operation_OPERATION_GET || operation == api.Operation_OPERATION_TRANSACTION),
		now < p.largeUntil && p.largeCount == 0 && (operation == api.Operation_OPERATION_ROUTES || operation == api.Operation_OPERATION_RESOLVE):
		return p.unanswered.Len() < p.largeCount
	case requestLane == laneCalls && p.connection.isBusy():
		return false
	case requestLane == laneRenewals:
		return p.unanswered.Len() < maxBurstCount+maxUnansweredCount
	default:
		return p.unanswered.Len() < maxCount
	}
}

// QueueRequest encodes request for a packet, which needs SealRequests. If it returns false instead, p has a connection,
// on which the caller must send request. Call IDs should ascend.
func (c *Client) QueueRequest(p *Path, request *api.Request, now time.Duration) (isQueued bool) {
	if request.ClusterId != 0 {
		c.clusterID = request.ClusterId
	}
	c.checkTicket(p, now)
	if c.ticket == nil || c.AvoidsPackets {
		c.useConnection(p, request, now)
		return false
	}
	size, requestLane := request.SizeVT(), getLane(request)
	if !suitsPacket(request) || frame.HeaderBytes+size > maxRequestBytes || !p.hasRoom(request, requestLane, now) {
		if c.rejectRequest(p, request.CallId, now) {
			return true
		}
		c.useConnection(p, request, now)
		p.connection.isLasting = p.connection.isLasting || request.Operation != api.Operation_OPERATION_PING
		return false
	}
	if p.session == nil && p.queuedCount == 0 && c.prefersConnection(p) {
		c.useConnection(p, request, now)
		c.sendJoinIfDue(p, now)
		return false
	}
	queued := &p.queued[requestLane]
	if *queued == nil {
		*queued = bufferpool.Take(frame.HeaderBytes + size)
	}
	*queued = bufferpool.Grow(*queued, frame.HeaderBytes+size)
	**queued = frame.AppendSizedMessage(**queued, request, size)
	p.unanswered.Push(request.CallId)
	p.queuedCount++
	c.expectPacket(p, request, now)
	switch s := p.session; {
	case s == nil:
		c.awaitJoin(p, now)
	case s.ticket != c.ticket || s.needsNewKey():
		c.sendJoinIfDue(p, now)
	}
	return true
}

// retireSession stops sending with the session of p. Queued requests wait for the next one.
func (c *Client) retireSession(p *Path, now time.Duration) {
	if p.session == nil {
		return
	}
	c.closeSession(p, &p.previous)
	p.previous, p.session, p.previousUntil = p.session, nil, now+previousSessionDuration
	c.isDue(p.previousUntil, now)
	if p.queuedCount > 0 {
		p.joinDeadline = now + joinTimeout
		c.isDue(now+minJoinInterval, now)
	}
}

// IsQueued reports whether the request with callID waits for a packet.
func (p *Path) IsQueued(callID uint64) bool {
	_, isQueued := slices.BinarySearch(p.unanswered.Items()[p.unanswered.Len()-p.queuedCount:], callID)
	return isQueued
}

// SealRequests turns the queued requests of p into output, if it has a session.
func (c *Client) SealRequests(p *Path) {
	if p.session == nil || p.queuedCount == 0 {
		return
	}
	output := c.getOutput()
	for queuedLane, frames := range p.queued {
		if frames != nil {
			output.data = p.session.appendFrames(output.data, kindRequests, lane(queuedLane), *frames)
			output.endRun(int(p.session.packetBytes), p.destination)
		}
	}
	p.hasSent = true
	p.releaseQueued()
}

func (p *Path) releaseQueued() {
	for _, frames := range p.queued {
		if frames != nil {
			bufferpool.Release(frames)
		}
	}
	p.queued, p.queuedCount = [requestLaneCount]*[]byte{}, 0
}

// ObserveResponse takes each response from a packet. If that has needs_connection, the core must not see it: the caller
// passes the request to QueueRequest again, if that IsRepeatable.
func (p *Path) ObserveResponse(response *api.Response, now time.Duration) {
	for p.unanswered.Len() > p.queuedCount && *p.unanswered.At(0) <= response.CallId {
		p.unanswered.Pop()
	}
	if response.IsFromBusyNode() {
		p.busyUntil = now + busyDuration
	}
	switch {
	case response.NeedsConnection:
		p.largeUntil, p.largeCount = now+largeValueDuration, 0
	case (len(response.Value) > maxRequestBytes || len(response.Records) > 0 && response.SizeVT() > maxRequestBytes) && now >= p.largeUntil:
		p.largeUntil, p.largeCount = now+largeValueDuration, maxLargeValueCount
	}
}

// Disconnect ends the session and the connection of p, and drops its queued requests. It keeps what is known of the path,
// and a probe that is to tell more.
func (c *Client) Disconnect(p *Path) {
	c.closeSession(p, &p.session)
	c.closeSession(p, &p.previous)
	if p.connection.purpose != purposeSilence || p.connection.hasRequests {
		c.closeConnection(p)
	}
	p.releaseQueued()
	p.unanswered.Truncate(0)
	p.joinState, p.hasSent = joinState{joinCount: p.joinCount, joinAt: p.joinsSuspendedUntil}, false
}

func (c *Client) fail(p *Path, cause error) {
	mayHaveSent := p.hasSent || p.connection.hasRequests
	c.Disconnect(p)
	c.host.ReportFailure(p, mayHaveSent, fmt.Errorf("session with %s: %w", p.Address, cause))
}
