package node

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node/admission"
)

const (
	// A responseQueue is prefetched this far beyond its end, because a store to uncached memory
	// delays the next request.
	responsePrefetchCount = 4
	responsePrefetchBytes = 384
	// From minSeparatePayloadBytes on, a response has a buffer of its own, which the queue's growth does not copy.
	minSeparatePayloadBytes = 2 << 10
)

// pendingResponse is a response that was decided when its request arrived, and may not be sent yet.
type pendingResponse struct {
	destination replyAddress
	callID      uint64
	// index must have committed, and round must have been confirmed. round is 0 for a logged write.
	index    ids.LogIndex
	round    uint64
	size     int
	queuedAt time.Duration
	// ticket is charged for the response and for entryBytes.
	ticket     admission.Ticket
	entryBytes int32
	isWoken    bool
	// isWrite is also set for a repetition, which has no entry.
	isWrite bool
	// watchedVersion is the cursor of a woken WATCH before this response, for a REDIRECT that replaces it.
	watchedVersion ids.Version
}

// responseQueue holds encoded responses whose indexes and rounds do not fall.
type responseQueue struct {
	responses fifo.Queue[pendingResponse]
	// payloads holds the responses below minSeparatePayloadBytes, and separatePayloads the others.
	payloads         fifo.Queue[byte]
	separatePayloads fifo.Queue[*[]byte]
	// unloggedCount is the number of responses for which isUnlogged holds.
	unloggedCount int
	// relayedReadBytes is the sum of getRelayedReadBytes over the responses.
	relayedReadBytes int
}

// getRelayedReadBytes returns the size of a large unlogged response for a relay, and 0 for any other.
func (r *pendingResponse) getRelayedReadBytes() int {
	if r.destination.via == 0 || !r.isUnlogged() || r.size < minLargeRelayBytes {
		return 0
	}
	return r.size
}

// getOldestQueuedAt returns now for an empty queue.
func (q *responseQueue) getOldestQueuedAt(now time.Duration) time.Duration {
	if pending := q.responses.Items(); len(pending) > 0 {
		return pending[0].queuedAt
	}
	return now
}

func (q *responseQueue) allocatePayload(byteCount int) []byte {
	if byteCount < minSeparatePayloadBytes {
		return q.payloads.Extend(byteCount)
	}
	buffer := bufferpool.Take(byteCount)
	q.separatePayloads.Push(buffer)
	return (*buffer)[:byteCount]
}

// getOldestPayload takes the size of the oldest response. The result is valid until dropOldestPayload.
func (q *responseQueue) getOldestPayload(byteCount int) []byte {
	if byteCount < minSeparatePayloadBytes {
		return q.payloads.Items()[:byteCount]
	}
	return (**q.separatePayloads.At(0))[:byteCount]
}

func (q *responseQueue) dropOldestPayload(byteCount int) {
	if byteCount < minSeparatePayloadBytes {
		q.payloads.Drop(byteCount)
	} else {
		bufferpool.Release(q.separatePayloads.Pop())
	}
}

// queueRead holds an unlogged response until a replica has confirmed the epoch and waitIndex has committed.
func (o *ownerState) queueRead(pending pendingResponse, response *api.Response, waitIndex ids.LogIndex) {
	p := o.partition
	pending.round = p.shard.peers.getNextRound()
	if o.hasReadLease() {
		pending.round = p.copy.GetConfirmedRound()
	} else {
		p.copy.RequestConfirmation(pending.round)
	}
	if waitIndex > p.store.AppliedIndex() {
		pending.index = p.copy.Log().LastIndex()
		o.queueResponse(&o.committing, pending, response)
	} else {
		o.queueResponse(&o.confirming, pending, response)
	}
}

func (o *ownerState) queueResponse(queue *responseQueue, pending pendingResponse, response *api.Response) {
	s := o.partition.shard
	response.CallId, response.Epoch = pending.callID, uint64(o.epoch)
	pending.size, pending.queuedAt = response.SizeVT(), s.host.Now()
	if pending.size > api.MaxClientFrameBytes {
		response = o.replaceOversizedResponse(&pending)
	}
	encodeResponse(response, queue.allocatePayload(pending.size))
	queue.responses.Push(pending)
	queue.relayedReadBytes += pending.getRelayedReadBytes()
	if pending.isUnlogged() {
		queue.unloggedCount++
	}
	queue.payloads.PrefetchNext(responsePrefetchBytes)
	queue.responses.PrefetchNext(responsePrefetchCount)
	o.charge(&pending, 1)
	s.counters.countResponse(response.Status)
}

// replaceOversizedResponse returns the failure of a call whose response no client would accept, and updates pending.size.
// A write can have applied, so its outcome is unknown.
func (o *ownerState) replaceOversizedResponse(pending *pendingResponse) *api.Response {
	failure := &api.Response{
		CallId: pending.callID, Epoch: uint64(o.epoch), Status: api.Status_STATUS_TOO_LARGE,
		Message: fmt.Sprintf("the response has %d bytes, the limit is %d", pending.size, api.MaxClientFrameBytes),
	}
	if pending.isWrite {
		failure.Status = api.Status_STATUS_IN_DOUBT
	}
	pending.size = failure.SizeVT()
	return failure
}

// sendReady sends the responses at the head of queue whose index is applied and whose round is confirmed.
func (o *ownerState) sendReady(queue *responseQueue, now time.Duration) {
	p, s := o.partition, o.partition.shard
	appliedIndex, confirmedRound := p.store.AppliedIndex(), p.copy.GetConfirmedRound()
	count := 0
	for _, pending := range queue.responses.Items() {
		if pending.index > appliedIndex || pending.round > confirmedRound {
			break
		}
		s.responder.sendWithinWindow(&pending, queue.getOldestPayload(pending.size))
		queue.dropOldestPayload(pending.size)
		count++
		queue.relayedReadBytes -= pending.getRelayedReadBytes()
		o.charge(&pending, -1)
		if pending.isUnlogged() {
			queue.unloggedCount--
		}
		if pending.round == 0 {
			s.counters.WriteLatency.Add(now - pending.queuedAt)
		} else {
			s.counters.ReadLatency.Add(now - pending.queuedAt)
		}
	}
	if count > 0 && queue == &o.confirming {
		s.admission.ObserveRoundTrip(now, now-queue.responses.At(count-1).queuedAt, s.queueDelay)
	}
	queue.responses.Drop(count)
}

// charge adds pending to the usage of the node and of its account if sign is 1, and subtracts it if sign is -1.
func (o *ownerState) charge(pending *pendingResponse, sign int) {
	o.partition.shard.admission.Charge(pending.ticket, &o.budget, pending.size, int(pending.entryBytes), sign)
	if pending.isWoken {
		o.wokenBytes += sign * pending.size
	}
}

func (o *ownerState) countPending() int {
	return o.confirming.responses.Len() + o.committing.responses.Len()
}

func (o *ownerState) shrinkBuffers() {
	for _, queue := range []*responseQueue{&o.confirming, &o.committing} {
		queue.responses.Shrink()
		queue.payloads.Shrink()
		queue.separatePayloads.Shrink()
	}
}
