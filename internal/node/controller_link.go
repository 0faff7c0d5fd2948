package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	reportInterval = time.Second
	// While the node's state changes, reports are minReportGap apart, plus reportGapPerCopy for each copy that they list.
	minReportGap     = time.Millisecond
	reportGapPerCopy = 20 * time.Microsecond
	// unansweredReportGap is the least gap after a report that has no answer yet, so that a busy leader gets fewer.
	unansweredReportGap = 100 * time.Millisecond
	// controllerTimeout is the time without an answer after which the node tries another controller member.
	// It doubles, up to maxTimeoutDoublings times, whenever that member names the same leader.
	controllerTimeout   = 250 * time.Millisecond
	maxTimeoutDoublings = 2
	// relayDuration is the time for which the node then reports through that member, before it tries the leader again.
	relayDuration = time.Minute
	// routeQueryLimit is the least number of partitions that one query asks for if the first is unknown.
	routeQueryLimit = 64
)

// controllerLink tracks the controller's leader, and what the node has told and heard from it.
type controllerLink struct {
	addresses []string
	// leader is the address to which reports go.
	leader        string
	knownRevision uint64
	// challenge is the incarnation that the controller asked this start to supersede.
	challenge    uint64
	waitLoggedAt time.Duration

	sequence        uint64
	sentAt, heardAt time.Duration
	// isAwaitingAnswer is set from the first unanswered message, sent at awaitedSince.
	isAwaitingAnswer bool
	awaitedSince     time.Duration
	isReportDue      bool
	// silentLeader is the member that caused the last timeout.
	silentLeader     string
	timeoutDoublings int
	// relayedUntil is the end of the time in which leader is a follower that relays the messages.
	relayedUntil time.Duration
	// hasReportedStopping and hasSeenStopping track the request for a handover, and an answer that followed it.
	hasReportedStopping, hasSeenStopping bool

	// isMapShared is set while the controller sends the node the changes of all partitions.
	isMapShared bool
	queries     queryLimiter
}

func newControllerLink(addresses []string) controllerLink {
	return controllerLink{addresses: addresses, leader: addresses[0], isReportDue: true}
}

// isDue reports whether a message must be sent at now, and picks another member if the last one stayed silent.
func (l *controllerLink) isDue(now time.Duration, copyCount int) bool {
	if l.isAwaitingAnswer && now-l.awaitedSince >= controllerTimeout<<l.timeoutDoublings {
		l.silentLeader, l.isAwaitingAnswer, l.isReportDue = l.leader, false, true
		l.tryNextMember()
	}
	gap := minReportGap + time.Duration(copyCount)*reportGapPerCopy
	if l.isAwaitingAnswer {
		gap = max(gap, unansweredReportGap)
	}
	if elapsed := now - l.sentAt; elapsed < reportInterval && (!l.isReportDue || elapsed < gap) {
		return false
	}
	if !l.isAwaitingAnswer {
		l.isAwaitingAnswer, l.awaitedSince = true, now
	}
	l.sentAt, l.isReportDue = now, false
	return true
}

// isSilent reports whether the answer to a report is overdue.
func (l *controllerLink) isSilent(now time.Duration) bool {
	return now-l.heardAt >= reportInterval+controllerTimeout
}

func (l *controllerLink) tryNextMember() {
	l.leader = l.addresses[(slices.Index(l.addresses, l.leader)+1)%len(l.addresses)]
	l.relayedUntil = 0
}

func (l *controllerLink) handleLinkFailure(address string) {
	if address == l.leader && !l.isAwaitingAnswer {
		l.tryNextMember()
		l.isReportDue = true
	}
}

func (l *controllerLink) setAddresses(addresses []string) {
	if len(addresses) > 0 {
		l.addresses = addresses
	}
}

func (l *controllerLink) handleMapUpdate(update *wire.MapUpdate, now time.Duration) {
	l.setAddresses(update.ControllerAddresses)
	if update.IsQueryReply {
		return
	}
	if l.isAwaitingAnswer && now-l.awaitedSince < controllerTimeout {
		l.silentLeader, l.timeoutDoublings = "", 0
	}
	l.isAwaitingAnswer, l.heardAt, l.hasSeenStopping = false, now, l.hasReportedStopping
	l.isMapShared = update.IsMapShared
	if update.FromRevision <= l.knownRevision {
		l.knownRevision = max(l.knownRevision, update.Revision)
	} else {
		l.isReportDue = true
	}
}

func (l *controllerLink) handleLeaderHint(hint *wire.LeaderHint, now time.Duration) {
	l.setAddresses(hint.ControllerAddresses)
	if hint.LeaderAddress == "" {
		return
	}
	l.isAwaitingAnswer, l.isReportDue = false, true
	switch {
	case hint.LeaderAddress != l.silentLeader:
		l.timeoutDoublings = 0
	case l.timeoutDoublings < maxTimeoutDoublings:
		l.timeoutDoublings++
	case now >= l.relayedUntil:
		if l.leader == hint.LeaderAddress {
			l.tryNextMember()
		}
		l.relayedUntil = now + relayDuration
		return
	}
	l.leader, l.relayedUntil = hint.LeaderAddress, 0
}

func (n *Node) sendToController(envelope *wire.Envelope) {
	envelope.AsksForRelay = n.host.Now() < n.controller.relayedUntil
	n.sendEnvelope(n.controller.leader, envelope)
}

func (n *Node) sendEnvelope(address string, envelope *wire.Envelope) {
	envelope.ClusterId, envelope.ReplyAddress = n.clusterID, n.config.Address
	n.host.Send(address, host.ChannelMain, envelope)
}

// admitQuery returns the member that node self asks about root, or "" if it has just asked, or has asked too much.
// The members take turns: any can answer, and the leader is the busiest.
func (l *controllerLink) admitQuery(root routing.Partition, self ids.Node, now time.Duration) (address string) {
	if !l.queries.admit(root, now) {
		return ""
	}
	return l.addresses[(int(self)+l.queries.intervalCount)%len(l.addresses)]
}

// queryRoutes asks the controller about up to limit partitions from hash on, unless the node has just done so.
func (n *Node) queryRoutes(hash uint64, limit uint32) {
	address := n.controller.admitQuery(n.layout.Locate(hash, 0), n.replication.Self, n.host.Now())
	if address == "" {
		return
	}
	query := &wire.RouteQuery{Hash: hash, Limit: min(max(limit, routeQueryLimit), maxRouteCount)}
	if n.hasRoute(hash) {
		query.Limit = 1
	}
	n.sendEnvelope(address, &wire.Envelope{RouteQuery: query})
}
