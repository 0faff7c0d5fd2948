package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/wire"
)

// replicaReadTimeout bounds a replica's wait for a read index and its entries. After 250 ms a client suspects the node.
const replicaReadTimeout = 200 * time.Millisecond

// maxReadGrowthBytes is the amount by which a response may exceed its charge. A larger one is left to the owner.
const maxReadGrowthBytes = 1 << 10

// replicaRead is a GET that waits in a replica.
type replicaRead struct {
	source replyAddress
	callID uint64
	// The answer to a message with at least round sets readIndex.
	round     uint64
	readIndex ids.LogIndex
	queuedAt  time.Duration
	// ticket is charged chargedBytes, the size of the key and of its value when the read arrived.
	ticket                 admission.Ticket
	chargedBytes, keyBytes int
	filter                 kv.ValueFilter
}

// replicaReadQueue holds the reads that a replica has accepted for one epoch, oldest first.
type replicaReadQueue struct {
	partition *partition
	epoch     ids.Epoch
	owner     ids.Node
	reads     fifo.Queue[replicaRead]
	keys      fifo.Queue[byte]
	// The first indexedCount reads have their read index. For the last unrequestedCount, none has been requested.
	indexedCount, unrequestedCount int
	// budget stays empty, because a read has no entry.
	budget admission.WriteBudget
}

// canServeAsReplica reports whether the node may accept request without owning the partition.
// Only the owner's lease clock tells a lease's remaining time, and only the owner selects a holder by its token.
func (p *partition) canServeAsReplica(request *api.Request) bool {
	return request.AllowReplica && request.Operation == api.Operation_OPERATION_GET && !request.WithLeaseTimes && request.Token == 0 &&
		p.copy.CanServeReads(ids.Epoch(request.Epoch)) && !p.hasHashMismatch && !p.awaitsHashComparison &&
		p.isOwnerReachable() && !p.store.IsSplitting()
}

// queueReplicaRead queues or rejects a request for which canServeAsReplica holds.
func (p *partition) queueReplicaRead(source replyAddress, request *api.Request) {
	s, epoch := p.shard, ids.Epoch(request.Epoch)
	if p.replicaReads == nil || p.replicaReads.epoch != epoch {
		p.redirectReplicaReads()
		owner := ids.Node(s.partitionMap.getRoutedEpoch(p.info).Owner)
		p.replicaReads = &replicaReadQueue{partition: p, epoch: epoch, owner: owner}
	}
	q := p.replicaReads
	ticket, reason := s.admission.Admit(source, request, &admission.Partition{Budget: &q.budget, PendingCount: q.reads.Len()})
	if reason != admission.ReasonNone {
		s.sendRejection(source, request, reason, 0)
		return
	}
	s.counters.countRequest(request.Operation)
	p.store.Get(request.Key, kv.GetValueFilter(request), &s.response)
	read := replicaRead{
		source: source, callID: request.CallId, round: s.peers.getNextRound(), queuedAt: s.host.Now(), ticket: ticket,
		chargedBytes: len(request.Key) + len(s.response.Value), keyBytes: len(request.Key), filter: kv.GetValueFilter(request),
	}
	q.charge(&read, 1)
	q.reads.Push(read)
	copy(q.keys.Extend(len(request.Key)), request.Key)
	q.unrequestedCount++
	p.requestCount++
	p.markDirty()
}

func (q *replicaReadQueue) charge(read *replicaRead, sign int) {
	q.partition.shard.admission.Charge(read.ticket, &q.budget, read.chargedBytes, 0, sign)
}

// flush answers the reads whose read index the copy has, and requests one for the new reads.
func (q *replicaReadQueue) flush(now time.Duration) {
	p := q.partition
	if !p.copy.CanServeReads(q.epoch) {
		p.redirectReplicaReads()
		return
	}
	for q.indexedCount > 0 {
		readIndex := q.reads.At(0).readIndex
		isCommitted := p.copy.CommitReadIndex(readIndex)
		if !isCommitted {
			break
		}
		if p.store.AppliedIndex() < readIndex {
			p.applyCommitted(now)
		}
		if p.shard.isStopped.Load() {
			return
		}
		q.answerOldest(now)
	}
	if q.unrequestedCount > 0 {
		outbox := p.shard.peers.GetOutbox(q.owner)
		outbox.ReadIndexRequests = append(outbox.ReadIndexRequests, uint64(p.id), uint64(q.epoch), uint64(q.unrequestedCount))
		q.unrequestedCount = 0
	}
}

func (q *replicaReadQueue) answerOldest(now time.Duration) {
	s, read := q.partition.shard, q.reads.At(0)
	q.partition.store.Get(q.keys.Items()[:read.keyBytes], read.filter, &s.response)
	s.response.CallId, s.response.Epoch = read.callID, uint64(q.epoch)
	if len(s.response.Value) > read.chargedBytes+maxReadGrowthBytes {
		s.counters.RedirectedReplicaReads++
		c := call{source: read.source, callID: read.callID, partition: q.partition.id, epoch: q.epoch, status: api.Status_STATUS_REDIRECT}
		s.postToNode(func() { s.node.router.sendRedirect(c) })
	} else {
		s.responder.sendResponse(read.source, &s.response)
		s.counters.ReplicaReads++
		s.counters.ReadLatency.Add(now - read.queuedAt)
	}
	q.charge(read, -1)
	q.keys.Drop(read.keyBytes)
	q.reads.Drop(1)
	q.indexedCount--
}

// setReadIndex takes the owner's answer to the message with round.
func (q *replicaReadQueue) setReadIndex(round uint64, index ids.LogIndex) {
	if index == 0 {
		q.partition.redirectReplicaReads()
		return
	}
	for ; q.indexedCount < q.reads.Len() && q.reads.At(q.indexedCount).round <= round; q.indexedCount++ {
		q.reads.At(q.indexedCount).readIndex = index
	}
}

// tick redirects the reads if the oldest has timed out, or the owner has failed.
func (q *replicaReadQueue) tick(now time.Duration) {
	if q.reads.Len() > 0 && (now-q.reads.At(0).queuedAt >= replicaReadTimeout || !q.partition.isOwnerReachable()) {
		q.partition.redirectReplicaReads()
	}
}

// redirectReplicaReads deletes the partition's replicaReadQueue, if it has one, and sends its clients to the owner.
func (p *partition) redirectReplicaReads() {
	q, s := p.replicaReads, p.shard
	if q == nil {
		return
	}
	p.replicaReads = nil
	var calls []call
	for _, read := range q.reads.Items() {
		q.charge(&read, -1)
		s.counters.RedirectedReplicaReads++
		calls = append(calls, call{
			source: read.source, callID: read.callID, partition: p.id, epoch: q.epoch, status: api.Status_STATUS_REDIRECT,
		})
	}
	s.postToNode(func() {
		for _, c := range calls {
			p.set.router.sendRedirect(c)
		}
	})
}

func (s *shard) handleReadIndexItems(from ids.Node, message *wire.PeerMessage) {
	for triples := message.ReadIndexRequests; len(triples) >= 3; triples = triples[3:] {
		if p := s.getPeerPartition(triples[0]); p != nil {
			index, outbox := p.copy.GetReadIndex(from, ids.Epoch(triples[1])), s.peers.GetOutbox(from)
			outbox.ReadIndexes = append(outbox.ReadIndexes, triples[0], triples[1], message.Round, uint64(index))
			if index != 0 && p.serving != nil {
				p.serving.spreader.countReplicaReads(from, triples[2])
			}
		}
	}
	for quadruples := message.ReadIndexes; len(quadruples) >= 4; quadruples = quadruples[4:] {
		p := s.getPeerPartition(quadruples[0])
		if p != nil && p.replicaReads != nil && p.replicaReads.epoch == ids.Epoch(quadruples[1]) {
			p.replicaReads.setReadIndex(quadruples[2], ids.LogIndex(quadruples[3]))
		}
	}
}
