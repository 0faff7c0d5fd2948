// Package node is a storage node: a deterministic host.Process that joins the replication protocol,
// the key-value state, the write-ahead log and the controller's partition map.
package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// defaultHandoverTimeout is the default of Config.HandoverTimeout.
	defaultHandoverTimeout = 5 * time.Second
	// housekeepingInterval is the period of the work that needs no prompt reaction.
	housekeepingInterval = time.Second
	// A node visits its partitions at every tick, but skips one for each copiesPerTick that it holds.
	// maxSkippedTickCount keeps the visits well within leaseClockGrace.
	copiesPerTick       = 256
	maxSkippedTickCount = 4
)

// Node implements host.Process. It holds what exists once in a process: the registration, the partition map,
// the peers, the write-ahead log and the quotas. Its shards serve the partitions, and are suspended during its calls.
type Node struct {
	*environment
	shards     []*shard
	partitions *partitionSet
	// routedLayout repeats layout for getShard.
	routedLayout atomic.Uint32

	controller   controllerLink
	keyExchange  keyExchange
	registry     storedRegistry
	partitionMap partitionMap
	router       router
	peers        *peerSet
	log          *nodeLog
	resources    resourceState
	sessions     sessionChecker
	ledger       *admission.Ledger[replyAddress]

	recentVersions recentVersions

	// doubt is the controller's, as the node has last learned it.
	doubt          uint64
	incidentWindow incidentWindow

	isStopping       bool
	shutdown         shutdownState
	housekeepingAt   time.Duration
	skippedTickCount int

	// The remaining fields are reused from one message or request to the next.
	decoder        envelopeDecoder
	decodedRequest api.Request
	// adminRelayCount counts the unfinished calls of Config.RelayAdmin.
	adminRelayCount int
}

// New recovers the node's copies from its disk. The node registers with the controller once it is ticked.
func New(config Config, h host.StrandHost) (*Node, error) {
	if len(config.Controllers) == 0 {
		return nil, fmt.Errorf("node %q has no controller address", config.Name)
	}
	n := assembleNode(config, h)
	if err := n.recoverCopies(); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// assembleNode connects the parts of a node. It touches no file.
func assembleNode(config Config, h host.StrandHost) *Node {
	e := &environment{nodeIdentity: &nodeIdentity{config: config, tuning: config.Tuning.withDefaults(), logger: config.Logger}, host: h}
	e.clusterVersion = ids.MinClusterVersion
	n := &Node{environment: e, controller: newControllerLink(config.Controllers), log: &nodeLog{}}
	n.registry.others = map[ids.Node]*wire.NodeInfo{}
	n.peers = newPeerSet(e, n.fillStatus, n.requestReport)
	n.partitions = newPartitionSet(n)
	n.router = router{
		responder:    responder{environment: e, peers: n.peers.outboxes},
		partitionMap: &n.partitionMap, controller: &n.controller, hasCopy: n.partitions.hasCopy,
	}
	n.sessions = sessionChecker{node: n, askedPartitions: map[routing.Partition]*askedPartition{}}
	n.log.nodeWriter = n.log.addWriter(h)
	n.ledger = admission.NewLedger[replyAddress](admission.Limits{
		Client: config.ClientLimits, MaxPendingCount: e.tuning.MaxPendingCount, MaxPendingBytes: e.tuning.MaxPendingBytes,
	})
	for index := range e.tuning.ShardCount {
		n.shards = append(n.shards, newShard(n, index))
	}
	n.log.environment = e.addStrand(n.log)
	return n
}

func (n *Node) setLayout(layout routing.Layout) {
	n.layout = layout
	n.partitionMap = newPartitionMap(layout)
	n.partitions.table = routing.NewTable[*partition](layout)
	n.routedLayout.Store(uint32(layout))
}

// HandleMessage implements host.Process. It leaves the items that name a partition to the shards.
func (n *Node) HandleMessage(payload []byte) error {
	// Only a peer message is used up within this call, so only it may refer to payload.
	message, err := n.decoder.decodePeerMessage(payload)
	envelope := &n.decoder.envelope
	if err == nil && message == nil {
		// CloneVT would not do: it shares strings.
		envelope.Reset()
		err = envelope.UnmarshalVT(payload)
	}
	if err != nil {
		return fmt.Errorf("decode envelope of %d bytes: %w", len(payload), err)
	}
	if !n.isRegistered() {
		n.handleBeforeRegistration(envelope)
		return nil
	}
	if err := n.checkClusterID(envelope); err != nil {
		return err
	}
	switch {
	case message != nil:
		return n.handleNodeItems(message)
	case isFromController(envelope) && !n.registry.admitGeneration(envelope.GroupGeneration):
		n.notifyReplacedGroup(envelope.LeaderHint)
	case envelope.AsksForRegistry:
		n.registry.isRequested, n.controller.isAwaitingAnswer = true, false
		n.requestReport()
	case envelope.MapUpdate != nil:
		return n.handleMapUpdate(envelope.MapUpdate)
	case envelope.LeaderHint != nil:
		n.controller.handleLeaderHint(envelope.LeaderHint)
	case envelope.PeerRouteQuery != nil && envelope.ReplyAddress != "":
		n.router.answerPeerQuery(envelope.ReplyAddress, envelope.PeerRouteQuery)
	case envelope.Report != nil && envelope.AsksForRelay:
		n.relayReport(envelope)
	case envelope.Relayed != nil:
		n.relayToPeer(envelope.Relayed)
	case envelope.AsksForRestore && envelope.ReplyAddress != "":
		n.sendEnvelope(envelope.ReplyAddress, &wire.Envelope{Restore: n.restore})
	case len(envelope.ClusterKeys) > 0:
		n.handlePeerKeys(envelope.ClusterKeys)
	case envelope.Restore != nil:
		n.learnRestoreState(envelope.Restore)
	case len(envelope.PeerRoute.GetPartitions()) > 0:
		return n.handlePeerRoute(envelope.PeerRoute)
	}
	return nil
}

// HandleLinkFailure implements host.Process.
func (n *Node) HandleLinkFailure(address string) {
	n.peers.detector.handleLinkFailure(address)
	n.controller.handleLinkFailure(address)
	n.answerLostRelays(address)
}

// Tick implements host.Process.
func (n *Node) Tick() {
	if !n.isRegistered() {
		return
	}
	now := n.host.Now()
	n.runPostedCalls()
	n.peers.detector.tick(now)
	requestCount := n.tickShards(now)
	isReportDue := n.peers.delays.tick(n.peers.detector.shared, requestCount, now)
	if isReportDue {
		n.requestReport()
	}
	n.catchUpRate.advance(&n.peers.delays, n.peers.detector.shared, now)
	n.skippedTickCount++
	if n.skippedTickCount > min(n.partitions.countPartitions()/copiesPerTick, maxSkippedTickCount) {
		n.skippedTickCount = 0
		n.tickPartitions(now)
		n.publishPingState(now)
		n.recentVersions.publish(n.partitions.partitionList, now)
	}
	n.answerLostRelays("")
	n.router.pingRelayedOwners(now)
	n.partitions.releaseHeld(now, false)
	n.router.releaseLookups(now)
	n.router.expireSubscriptions(now)
	n.sessions.tick(now)
	if n.isStopping && n.mayExit(now) {
		n.stop(nil)
	}
}

// tickShards advances their admission, and returns the number of requests that the node has received.
func (n *Node) tickShards(now time.Duration) (requestCount uint64) {
	queueDelaySum, queuedCount := time.Duration(0), 0
	for _, s := range n.shards {
		queueDelaySum, queuedCount = queueDelaySum+s.queueDelaySum, queuedCount+s.queuedCount
		s.queueDelaySum, s.queuedCount = 0, 0
		s.admission.Publish()
		if s.overloadDelay > 0 {
			n.peers.delays.observeOverload(s.overloadDelay, now)
			s.overloadDelay = 0
		}
		requestCount += s.counters.ReceivedRequests
	}
	n.ledger.Advance(now)
	// Single requests are late on any shared machine, however little background work runs.
	n.background.ObserveQueueDelay(queueDelaySum / time.Duration(max(queuedCount, 1)))
	n.background.Advance(now, n.ledger.IsOverloaded())
	return requestCount + n.counters.ReceivedRequests
}

// tickPartitions does the periodic work that visits every partition.
func (n *Node) tickPartitions(now time.Duration) {
	n.partitions.tickPartitions(now)
	if now-n.housekeepingAt >= housekeepingInterval {
		n.runHousekeeping(now)
	}
	usage := n.partitions.measureStorage()
	n.checkResources(now, usage)
	n.compactLog(now, usage)
	n.partitions.tickTransfers(now)
	n.partitions.tickScrubber(now)
}

func (n *Node) runHousekeeping(now time.Duration) {
	elapsed := now - n.housekeepingAt
	n.housekeepingAt = now
	n.router.offerLastChanges(now)
	if now >= n.announcement.expiresAt {
		n.announcement.suffix = nil
	}
	n.queryRestoreState(now)
	n.probeIdleDisk(now)
	n.collectPeers()
	n.partitions.holdOrRedirect(n.router.relays.takeExpiredCalls(now))
	n.incidentWindow.advance(now, n.logger)
	for _, s := range n.shards {
		s.admission.RemoveIdleAccounts(now)
		s.traffic.Rotate(now)
	}
	n.partitions.runHousekeeping(elapsed)
}

// Flush implements host.Process.
func (n *Node) Flush() {
	n.runPostedCalls()
	if n.isStopped.Load() {
		return
	}
	now := n.host.Now()
	if !n.isRegistered() {
		n.sendRegistration(now)
		return
	}
	n.logRegistryIfChanged()
	n.log.nodeWriter.runDurableActions()
	n.partitions.feed.StartAdditions(now, n.router.sendStreamUpdate)
	n.peers.outboxes.sendAll()
	for _, s := range n.shards {
		if s.needsFlush() {
			s.host.RequestFlush()
		}
	}
	n.sendReport(now)
}

// Close frees the node's memory and files, after the host has made its last call and finished its disk jobs.
func (n *Node) Close() {
	n.partitions.closePartitions()
	if n.log.Log != nil {
		n.log.Close()
	}
}
