package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/traffic"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// shard is a host.Strand that serves and replicates some of the node's partitions, in parallel with the other shards.
//
// In its own calls, a shard may read all that only Node's calls write. It may write only its own fields and partitions,
// and leaves all else to postToNode. Node's calls may use every shard. See journal/shards.md.
type shard struct {
	*environment
	index        int
	node         *Node
	partitionMap *partitionMap
	log          *logWriter
	peers        *outboxSet
	responder    responder
	replication  replication.Config
	admission    admission.Controller[replyAddress]

	// dirty holds the partitions that need work in the next Flush.
	dirty []*partition
	// nodeCalls holds the functions of postToNode. hasPostedMessage is set if one handles a peer message.
	nodeCalls        []func()
	hasPostedMessage bool
	// longestQueueDelay is that since the last publishPingState.
	longestQueueDelay time.Duration
	// queueDelay is that of the next request, and overloadDelay the longest under overload since the last tick.
	queueDelay, overloadDelay time.Duration
	// queueDelaySum is that of the queuedCount renewals and calls since the last tick.
	queueDelaySum time.Duration
	queuedCount   int

	leaseMonitor leaseMonitor
	traffic      traffic.Sampler
	applier      applier

	// The remaining fields are reused from one frame or log record to the next.
	decoder        envelopeDecoder
	decodedRequest api.Request
	response       api.Response
	record         wire.LogRecord
}

func newShard(n *Node, index int) *shard {
	s := &shard{index: index, node: n, partitionMap: &n.partitionMap, admission: n.ledger.NewController()}
	s.environment = n.addStrand(s)
	s.log, s.peers = n.log.addWriter(s.host), n.peers.newOutboxSet(s.environment)
	s.responder = responder{environment: s.environment, peers: s.peers}
	s.leaseMonitor = leaseMonitor{environment: s.environment, window: &n.incidentWindow}
	s.replication = replication.Config{
		Peers: s.peers, Background: catchUpCapacity{s.environment, n.log},
		MaxAppendBytes: s.tuning.AppendBytes, ActivationTimeout: s.tuning.ActivationTimeout,
		EncodeLossEntry: s.encodeLossEntry,
	}
	return s
}

// Flush implements host.Strand. It applies committed entries, sends the responses that have become safe,
// and then the dirty partitions' log records and peer messages.
func (s *shard) Flush() {
	now := s.host.Now()
	s.log.runDurableActions()
	s.prefetchCommitted()
	for _, p := range s.dirty {
		if !p.isRetired {
			p.flush(now)
		}
		p.isDirty = false
	}
	s.dirty = s.dirty[:0]
	s.admission.PublishPending()
	s.peers.sendAll()
	if save := s.getSave(); save != nil {
		save.writeDueChunk(now)
	}
}

// needsFlush reports whether Node's calls may have left work for Flush.
func (s *shard) needsFlush() bool {
	return len(s.dirty) > 0 || len(s.peers.queued) > 0 || s.getSave() != nil
}

// postToNode runs function in a later call of Node. That suspends all shards, so it is for rare events.
func (s *shard) postToNode(function func()) {
	s.nodeCalls = append(s.nodeCalls, function)
	s.node.host.RequestFlush()
}

// runPostedCalls runs the functions of postToNode, each shard's in order.
func (n *Node) runPostedCalls() {
	for _, s := range n.shards {
		calls := s.nodeCalls
		s.nodeCalls, s.hasPostedMessage = nil, false
		for _, function := range calls {
			if !n.isStopped.Load() {
				function()
			}
		}
	}
}
