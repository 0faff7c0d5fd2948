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
	// The leader's doubles, up to maxTimeoutDoublings times. After one more timeout the node asks the others to relay.
	controllerTimeout   = 250 * time.Millisecond
	maxTimeoutDoublings = 2
	// relayDuration is the time after which it addresses the leader directly again.
	relayDuration = time.Minute
	// standbyInterval is the time between two messages to each follower. A server closes a link that is idle for a minute.
	standbyInterval = 20 * time.Second
	// routeQueryLimit is the least number of partitions that one query asks for if the first is unknown.
	routeQueryLimit = 64
	// staleRouteQueryLimit is the number that it asks for otherwise. A failure outdates the routes of many partitions at once.
	staleRouteQueryLimit = 16
)

// controllerLink tracks the controller's leader, and what the node has told and heard from it.
type controllerLink struct {
	// addresses are the configured ones, reached on host.ChannelDiscovery, until the controller has sent its own.
	addresses []string
	channel   host.Channel
	// foreignMembers holds the addresses of the members of another cluster that have answered a registration.
	foreignMembers []string
	// leader is the address in the last hint, and target the one to which reports go.
	leader, target string
	// relayPeer is the address of a node that follows the members in the order of attempts, or empty.
	relayPeer string
	// isDirect is set while the leader answers without a relay.
	isDirect bool
	// returnsToPeer is set while the leader is tried again in place of a relayPeer that has answered.
	returnsToPeer bool
	knownRevision uint64
	// challenge is the incarnation that the controller asked this start to supersede.
	challenge uint64
	// challengeDoubt is the doubt in the last challenge, and doubtChangeCount the number of its changes.
	challengeDoubt, doubtChangeCount uint64
	waitLoggedAt                     time.Duration
	standbyDueAt                     time.Duration

	sequence        uint64
	sentAt, heardAt time.Duration
	// isAwaitingAnswer is set from the first unanswered message, sent at awaitedSince, until an answer or timeoutAt.
	isAwaitingAnswer        bool
	awaitedSince, timeoutAt time.Duration
	isReportDue             bool
	// leaderTimeoutCount counts the leader's consecutive timeouts, of which the last was at leaderTimeoutAt.
	leaderTimeoutCount int
	leaderTimeoutAt    time.Duration
	// hasReportedStopping and hasSeenStopping track the request for a handover, and an answer that followed it.
	hasReportedStopping, hasSeenStopping bool

	// isMapShared is set while the controller sends the node the changes of all partitions.
	isMapShared     bool
	ownershipLimits *wire.OwnershipLimits
	queries         queryLimiter
	cpu             cpuUsage
	drops           dropMonitor
}

func newControllerLink(addresses []string) controllerLink {
	return controllerLink{
		addresses: addresses, channel: host.ChannelDiscovery, leader: addresses[0], target: addresses[0], isReportDue: true,
	}
}

// isDue reports whether a message must be sent at now, and picks another member if the last one stayed silent.
func (l *controllerLink) isDue(now time.Duration, copyCount int) bool {
	if l.needsRelay() && now-l.leaderTimeoutAt >= relayDuration {
		l.leaderTimeoutCount, l.isReportDue = maxTimeoutDoublings, true
		if l.target == l.relayPeer {
			l.target, l.isAwaitingAnswer, l.returnsToPeer = l.leader, false, true
		}
	}
	if l.isAwaitingAnswer && now >= l.timeoutAt {
		if l.target == l.leader {
			l.leaderTimeoutCount, l.leaderTimeoutAt = l.leaderTimeoutCount+1, now
		}
		l.isAwaitingAnswer, l.isReportDue = false, true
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
		l.isAwaitingAnswer, l.awaitedSince, l.timeoutAt = true, now, now+controllerTimeout
		if l.target == l.leader || l.needsRelay() {
			l.timeoutAt = now + controllerTimeout<<min(l.leaderTimeoutCount, maxTimeoutDoublings)
		}
	}
	l.sentAt, l.isReportDue = now, false
	return true
}

// isSilent reports whether the answer to a report is overdue.
func (l *controllerLink) isSilent(now time.Duration) bool {
	return now-l.heardAt >= reportInterval+controllerTimeout
}

func (l *controllerLink) tryNextMember() {
	index := slices.Index(l.addresses, l.target) + 1
	if l.relayPeer != "" && (index == len(l.addresses) || l.returnsToPeer) {
		l.target, l.returnsToPeer = l.relayPeer, false
	} else {
		l.target = l.addresses[index%len(l.addresses)]
	}
}

func (l *controllerLink) needsRelay() bool { return l.leaderTimeoutCount > maxTimeoutDoublings }

func (l *controllerLink) handleLinkFailure(address string) {
	if address == l.target && !l.isAwaitingAnswer {
		l.tryNextMember()
		l.isReportDue = true
	}
}

func (l *controllerLink) setAddresses(addresses []string) {
	if len(addresses) == 0 {
		return
	}
	if l.channel == host.ChannelDiscovery && !slices.Contains(addresses, l.target) {
		l.leader, l.target = addresses[0], addresses[0] // The configured address was an alias.
	}
	l.addresses, l.channel = addresses, host.ChannelMain
}

func (l *controllerLink) handleChallenge(reply *wire.RegisterReply) {
	if reply.Doubt != l.challengeDoubt {
		l.challengeDoubt, l.doubtChangeCount = reply.Doubt, l.doubtChangeCount+1
	}
	l.challenge, l.isAwaitingAnswer, l.isReportDue = max(l.challenge, reply.Challenge), false, true
}

func (l *controllerLink) handleMapUpdate(update *wire.MapUpdate, now time.Duration) {
	l.setAddresses(update.ControllerAddresses)
	if update.IsQueryReply {
		return
	}
	if !update.IsUnsolicited {
		if l.isAwaitingAnswer && l.target == l.leader && now-l.awaitedSince < controllerTimeout {
			l.leaderTimeoutCount, l.relayPeer, l.returnsToPeer = 0, "", false
		}
		l.isAwaitingAnswer, l.ownershipLimits = false, update.OwnershipLimits.CloneVT()
	}
	l.heardAt, l.hasSeenStopping = now, l.hasReportedStopping
	l.isMapShared = update.IsMapShared
	if update.FromRevision <= l.knownRevision {
		l.knownRevision = max(l.knownRevision, update.Revision)
	} else {
		l.isReportDue = true
	}
}

func (l *controllerLink) handleLeaderHint(hint *wire.LeaderHint) {
	l.setAddresses(hint.ControllerAddresses)
	switch {
	case hint.LeaderAddress == "":
		l.timeoutAt = min(l.timeoutAt, l.awaitedSince+controllerTimeout)
		return
	case hint.LeaderAddress != l.leader:
		l.leader, l.leaderTimeoutCount = hint.LeaderAddress, 0
	case l.needsRelay():
		return
	}
	l.target, l.isAwaitingAnswer, l.isReportDue = l.leader, false, true
}

func (n *Node) sendToController(envelope *wire.Envelope) {
	envelope.AsksForRelay = n.controller.needsRelay()
	envelope.GroupGeneration, envelope.Summary = n.registry.groupGeneration, n.newClusterSummary()
	n.sendEnvelopeOn(n.controller.channel, n.controller.target, envelope)
}

// takeDueFollowers returns the followers once in each standbyInterval, while the leader answers.
func (l *controllerLink) takeDueFollowers(now time.Duration) []string {
	if now < l.standbyDueAt || !l.isDirect || l.isAwaitingAnswer || l.channel != host.ChannelMain {
		return nil
	}
	l.standbyDueAt = now + standbyInterval
	return slices.DeleteFunc(slices.Clone(l.addresses), func(address string) bool { return address == l.leader })
}

// keepStandbyLinks makes each follower answer with a hint, which keeps both directions connected. A zone can fail together
// with the leader, and the failover would otherwise wait for two dials and their handshakes, on the busiest links.
func (n *Node) keepStandbyLinks(now time.Duration) {
	for _, address := range n.controller.takeDueFollowers(now) {
		n.sendEnvelope(address, &wire.Envelope{GroupGeneration: n.registry.groupGeneration})
	}
}

// admitQuery returns the member that node self asks about partition id, or "" if it has just asked, or has asked too much.
// It selects the members round-robin: any can answer, and the leader is the busiest.
func (l *controllerLink) admitQuery(id routing.Partition, self ids.Node, now time.Duration) (address string) {
	if !l.queries.admit(id, now) {
		return ""
	}
	return l.addresses[(int(self)+l.queries.intervalCount)%len(l.addresses)]
}

// isFromController reports whether a registered node gets envelope only from the controller.
// A peer sends a MapUpdate only to a removed node, and without the controller's addresses.
func isFromController(envelope *wire.Envelope) bool {
	return len(envelope.MapUpdate.GetControllerAddresses()) > 0 || envelope.LeaderHint != nil || envelope.AsksForRegistry
}

// notifyReplacedGroup tells the members of an earlier group that there is a later one, if hint is their leader's search
// for its nodes. hint can be nil.
func (n *Node) notifyReplacedGroup(hint *wire.LeaderHint) {
	if hint.GetIsUnsolicited() {
		for _, address := range hint.ControllerAddresses {
			n.sendEnvelope(address, &wire.Envelope{GroupGeneration: n.registry.groupGeneration})
		}
	}
}
