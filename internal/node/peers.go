package node

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// peer is the node's record of another node. Only Node's calls change the fields above mutex.
type peer struct {
	node        ids.Node
	info        *wire.NodeInfo
	incarnation ids.Incarnation
	// address is that of incarnation, from the controller or from the peer itself. It is empty if unknown.
	address                                                string
	isOverQuota, isStopping, lacksDiskSpace, isDiskStalled bool
	lacksController                                        bool
	// unavailablePartitions are those that the peer owns but cannot serve, as of its newest message.
	unavailablePartitions []uint64
	// relayedRound and relayedBulkRound are the highest rounds whose relayed requests have been handled, on each channel.
	relayedRound, relayedBulkRound uint64
	peerHealth

	// mutex guards the remaining fields among the shards.
	mutex sync.Mutex
	// receivedRound is the highest round received from the peer, and requestRate that message's requests_per_second.
	receivedRound, requestRate uint64
	// echoedRound is the highest round that the peer has echoed, at echoedAt.
	echoedRound      uint64
	echoedAt, sentAt time.Duration
	// needsPadding is set from a failure or replacement of the link's connection until the next message.
	needsPadding bool
	timer        roundTripTimer
	fetchWindow  fetchWindow
	// mainRelays is for host.ChannelMain, and the other two for host.ChannelBulk.
	mainRelays, largeRelays, otherRelays relayWindow
	// receivedBulkRound is receivedRound for host.ChannelBulk.
	receivedBulkRound uint64
}

// isStatusChangedBy is true if the header of message can change a field above mutex.
func (p *peer) isStatusChangedBy(message *wire.PeerMessage) bool {
	return ids.Incarnation(message.FromIncarnation) > p.incarnation || p.isReachable != p.isShared ||
		message.FromAddress != "" && message.FromAddress != p.address || !p.hasFlagsOf(message)
}

func (p *peer) hasFlagsOf(message *wire.PeerMessage) bool {
	return p.isOverQuota == message.IsOverQuota && p.isStopping == message.IsStopping && p.lacksDiskSpace == message.LacksDiskSpace &&
		p.isDiskStalled == message.IsDiskStalled && p.lacksController == message.LacksController &&
		slices.Equal(p.unavailablePartitions, message.UnavailablePartitions)
}

func (p *peer) isAddressable() bool { return p.address != "" && !p.info.GetIsRemoved() }

// mayBeReachable is false only for a peer that is monitored, and does not answer.
func (p *peer) mayBeReachable() bool { return p.isReachable || !p.isShared }

// peerSet holds the address, incarnation and status of each other node.
type peerSet struct {
	*environment
	byNode map[ids.Node]*peer
	// outboxes are those of Node's calls.
	outboxes *outboxSet
	detector failureDetector
	delays   delayMonitor
	// fillStatus sets the fields of a message that describe the sending node.
	fillStatus func(*wire.PeerMessage)
	// lastRound is the round of the latest message that any strand has sent.
	lastRound atomic.Uint64
}

func newPeerSet(e *environment, fillStatus func(*wire.PeerMessage), onReachabilityChange func()) *peerSet {
	s := &peerSet{environment: e, byNode: map[ids.Node]*peer{}, fillStatus: fillStatus}
	s.outboxes = s.newOutboxSet(e)
	s.detector = failureDetector{environment: e, outboxes: s.outboxes, onChange: onReachabilityChange}
	return s
}

func (s *peerSet) find(node ids.Node) *peer { return s.byNode[node] }

func (s *peerSet) get(node ids.Node) *peer {
	p := s.byNode[node]
	if p == nil {
		p = &peer{node: node}
		s.byNode[node] = p
	}
	return p
}

// update applies the controller's information about a peer.
func (s *peerSet) update(info *wire.NodeInfo) {
	p := s.get(ids.Node(info.Node))
	// A controller that has lost records can send a placeholder, which has no address, and can lack a removal.
	if p.info == nil || info.Revision > p.info.Revision && (info.IsRemoved || !p.info.IsRemoved && info.Address != "") {
		p.info = info
		if p.address == "" || ids.Incarnation(info.Incarnation) >= p.incarnation {
			p.address = info.Address
		}
		s.observeIncarnation(p, ids.Incarnation(info.Incarnation))
	}
}

func (s *peerSet) observeIncarnation(p *peer, incarnation ids.Incarnation) {
	if incarnation <= p.incarnation {
		return
	}
	p.incarnation, p.receivedRound, p.receivedBulkRound, p.isOverQuota, p.isStopping = incarnation, 0, 0, false, false
	p.timer, p.requestRate, p.relayedRound, p.relayedBulkRound = roundTripTimer{}, 0, 0, 0
	if p.isShared {
		s.detector.startMonitoring(p)
	}
}

// setShared selects the peers with which the node exchanges heartbeats.
func (s *peerSet) setShared(nodes map[ids.Node]bool) {
	s.detector.retainPeers(nodes)
	for _, node := range slices.Sorted(maps.Keys(nodes)) {
		if node != s.self {
			s.detector.addPeer(s.get(node))
		}
	}
}

// observe records a message from p's latest incarnation.
func (s *outboxSet) observe(p *peer, message *wire.PeerMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := s.Now()
	if message.FromAddress != "" && message.FromAddress != p.address {
		p.address = strings.Clone(message.FromAddress)
	}
	if ids.Incarnation(message.ToIncarnation) == s.incarnation {
		s.detector.observeEcho(p, message.EchoedRound, now)
		roundTrip := p.timer.observeMessage(message, now)
		if roundTrip > 0 {
			s.counters.PeerRoundTrip.Add(roundTrip)
		}
		p.fetchWindow.observeEcho(message.EchoedRound)
		p.mainRelays.observeEcho(message.EchoedRound)
		p.largeRelays.observeEcho(message.EchoedBulkRound)
		p.otherRelays.observeEcho(message.EchoedBulkRound)
	}
	s.queueDueHeartbeat(p, now)
	if message.Round <= p.receivedRound {
		return
	}
	p.receivedRound, p.requestRate = message.Round, message.RequestsPerSecond
	if !p.hasFlagsOf(message) {
		p.isOverQuota, p.isStopping, p.lacksDiskSpace = message.IsOverQuota, message.IsStopping, message.LacksDiskSpace
		p.isDiskStalled, p.unavailablePartitions = message.IsDiskStalled, slices.Clone(message.UnavailablePartitions)
		p.lacksController = message.LacksController
	}
}

// Now implements replication.Peers.
func (s *outboxSet) Now() time.Duration { return s.host.Now() }

// IsReachable implements replication.Peers.
func (s *peerSet) IsReachable(node ids.Node) bool {
	p := s.byNode[node]
	return p != nil && p.isReachable
}

// IsRemoved implements replication.Peers.
func (s *peerSet) IsRemoved(node ids.Node) bool {
	p := s.byNode[node]
	return p != nil && p.info.GetIsRemoved()
}

// IsRemovalAdopted implements replication.Peers.
func (s *peerSet) IsRemovalAdopted(node ids.Node) bool {
	p := s.byNode[node]
	return p != nil && p.info.GetIsRemovalAdopted()
}

// GetIncarnation implements replication.Peers.
func (s *peerSet) GetIncarnation(node ids.Node) ids.Incarnation {
	if p := s.byNode[node]; p != nil {
		return p.incarnation
	}
	return 0
}

// isStayingPeer reports whether node is reachable and is not shutting down.
func (s *peerSet) isStayingPeer(node uint32) bool {
	p := s.byNode[ids.Node(node)]
	return p != nil && p.isReachable && !p.isStopping
}

// isUnavailableAt reports whether owner, which must be reachable, has announced that it cannot serve partition id.
func (s *peerSet) isUnavailableAt(owner ids.Node, id routing.Partition) bool {
	return slices.Contains(s.byNode[owner].unavailablePartitions, uint64(id))
}
