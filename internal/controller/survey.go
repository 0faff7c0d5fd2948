package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// lossConfirmationTime is the time for which the peers must show a loss before a recovery forms a group.
	// It exceeds peerReplyLifetime, and lets each node that runs try this member.
	lossConfirmationTime = 2 * time.Second
	// peerReplyLifetime is the age at which a peer's reply no longer counts, and the time for which a request causes probes.
	peerReplyLifetime = time.Second
	// nodeMessageLifetime is the age at which a node's message no longer counts.
	nodeMessageLifetime = 10 * time.Second
)

// survey holds what a recovery needs to know of the configured peers and of the nodes.
type survey struct {
	// round is that of the probes, which are sent until probingUntil.
	round        uint64
	probingUntil time.Duration
	// peers is indexed by address. nodes holds the last message of each kind, so it does not grow with their number.
	peers map[string]surveyedPeer
	nodes map[nodeKind]time.Duration
	// lossSeenAt runs while each request has found that a new group is needed.
	lossSeenAt policy.Stopwatch
}

type surveyedPeer struct {
	reply   *wire.ProbeReply
	heardAt time.Duration
}

// nodeKind is what a node's message says about its cluster. A node of release 0.3.0 gives only the cluster ID.
type nodeKind struct {
	group                     groupID
	rootCount, clusterVersion uint32
	hasRestore                bool
}

func newSurvey() survey {
	return survey{peers: map[string]surveyedPeer{}, nodes: map[nodeKind]time.Duration{}}
}

func (s *survey) recordPeer(address string, reply *wire.ProbeReply, now time.Duration) {
	if s.round != 0 && reply.Round == s.round {
		s.peers[address] = surveyedPeer{reply, now}
	}
}

func (s *survey) recordNode(envelope *wire.Envelope, now time.Duration) {
	if summary := envelope.Summary; envelope.ClusterId != 0 && (envelope.Register != nil || envelope.Report != nil) {
		group := groupID{envelope.ClusterId, envelope.GroupGeneration}
		s.nodes[nodeKind{group, summary.GetRootCount(), summary.GetClusterVersion(), summary.GetHasRestore()}] = now
	}
}

// listNodes returns the kinds of the nodes that have recently sent a message, in no order.
func (s *survey) listNodes(now time.Duration) []nodeKind {
	maps.DeleteFunc(s.nodes, func(_ nodeKind, heardAt time.Duration) bool { return now-heardAt > nodeMessageLifetime })
	return slices.Collect(maps.Keys(s.nodes))
}

// extendSurvey follows each request for a recovery.
func (m *Member) extendSurvey() {
	s, now := &m.survey, m.host.Now()
	if now >= s.probingUntil {
		s.round = m.random.Uint64()
		s.lossSeenAt.Stop()
	}
	s.probingUntil = now + peerReplyLifetime
}

func (m *Member) tickSurvey() {
	if m.host.Now() >= m.survey.probingUntil {
		return
	}
	probe := &wire.Probe{Round: m.survey.round, IsRecovering: m.node == nil}
	for _, address := range m.config.listOtherAddresses() {
		m.send(address, host.ChannelDiscovery, &wire.ConsensusMessage{Probe: probe})
	}
}

// collectPeerReplies returns the recent replies by address, this member's own included, and the peers that have sent none.
func (m *Member) collectPeerReplies() (replies map[string]*wire.ProbeReply, silent []string) {
	replies = map[string]*wire.ProbeReply{m.config.Address: m.buildProbeReply(0)}
	for _, peer := range m.config.Peers {
		switch surveyed := m.survey.peers[peer.Address]; {
		case peer.Name == m.config.Name:
		case surveyed.reply.GetMembership().GetName() != peer.Name || m.host.Now()-surveyed.heardAt > peerReplyLifetime:
			silent = append(silent, peer.Name+" at "+peer.Address)
		default:
			replies[peer.Address] = surveyed.reply
		}
	}
	return replies, silent
}
