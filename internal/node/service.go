package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fifo"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/kv"
)

// maxMaintenanceCount bounds the expiries that one partition appends in one Flush.
const maxMaintenanceCount = 256

// pendingResponse is a response that was decided when its request arrived, and may not be sent yet.
type pendingResponse struct {
	destination origin
	callID      uint64
	// index must have committed, and round must have been confirmed. round is 0 for a logged write.
	index    ids.LogIndex
	round    uint64
	size     int
	queuedAt time.Duration
}

// responseQueue holds encoded responses whose indexes and rounds do not fall.
type responseQueue struct {
	responses fifo.Queue[pendingResponse]
	payloads  fifo.Queue[byte]
}

// service is the state of an owner while it serves one epoch.
type service struct {
	partition *partition
	epoch     ids.Epoch
	evaluator *kv.Evaluator
	// confirming holds reads that depend on no uncommitted entry, so that they do not wait for a disk.
	confirming, committing responseQueue
	readLease              readLease
	hashSharedAt           time.Duration
	// visitReady is queueWoken, bound once.
	visitReady func(kv.Ticket, *api.Response, ids.LogIndex)
}

func (p *partition) startServing() {
	now := p.node.host.Now()
	p.applyCommitted(now)
	p.clock.extend(now)
	s := &service{partition: p, epoch: p.copy.GetState().Promised, evaluator: p.store.NewEvaluator(p.clock.read(now)), hashSharedAt: now}
	s.visitReady = s.queueWoken
	p.serving = s
	p.node.logger.Debug("serving", "partition", p.id, "epoch", s.epoch)
}

// StopServing implements replication.Listener. No response that was decided in the epoch is sent afterwards.
func (p *partition) StopServing() {
	s, n := p.serving, p.node
	if s == nil {
		// One map update activated the epoch and began the next.
		return
	}
	p.serving = nil
	redirect := func(c call) {
		c.partition, c.epoch = p.id, s.epoch
		if !n.hold(c, nil) {
			n.sendRedirect(c)
		}
	}
	for _, queue := range []*responseQueue{&s.committing, &s.confirming} {
		for _, pending := range queue.responses.Items() {
			c := call{source: pending.destination, callID: pending.callID, status: api.Status_STATUS_REDIRECT}
			if pending.round == 0 {
				c.status = api.Status_STATUS_IN_DOUBT
			}
			n.pendingCount, n.pendingBytes = n.pendingCount-1, n.pendingBytes-pending.size
			redirect(c)
		}
	}
	s.evaluator.Close(func(ticket kv.Ticket, version ids.Version) {
		redirect(call{source: decodeTicket(ticket), callID: ticket.CallID, status: api.Status_STATUS_REDIRECT, watchedVersion: version})
	})
}

// ticketNodeBits is the number of low bits of a ticket's Via that hold the node. The others hold its incarnation.
const ticketNodeBits = 24

func encodeTicket(source origin, callID uint64) kv.Ticket {
	return kv.Ticket{Connection: source.connection, Via: uint64(source.viaIncarnation)<<ticketNodeBits | uint64(source.via), CallID: callID}
}

func decodeTicket(ticket kv.Ticket) origin {
	return origin{ticket.Connection, ids.Node(ticket.Via & (1<<ticketNodeBits - 1)), ids.Incarnation(ticket.Via >> ticketNodeBits)}
}

// evaluate decides a request against the log's tail, and queues its response.
func (s *service) evaluate(source origin, request *api.Request) {
	p, n := s.partition, s.partition.node
	n.counters.countRequest(request.Operation)
	p.requestCount++
	p.markDirty()
	response := &n.response
	*response = api.Response{}
	decision := s.evaluator.Evaluate(request, response, encodeTicket(source, request.CallId), p.clock.read(n.host.Now()), n.mayGrow(p))
	switch {
	case decision.IsParked:
	case decision.Entry != nil:
		s.queueResponse(&s.committing, pendingResponse{destination: source, callID: request.CallId, index: p.copy.Propose(decision.Entry)}, response)
	default:
		s.queueRead(source, request.CallId, response, decision.WaitIndex)
	}
}

// mayGrow reports whether every member of p is within its quotas.
func (n *Node) mayGrow(p *partition) bool {
	return !n.isOverQuota && (!n.storage.hasPeerOverQuota || !slices.ContainsFunc(p.info.Active.Members, func(member uint32) bool {
		peer := n.peers.find(ids.Node(member))
		return peer != nil && peer.isOverQuota
	}))
}

func (s *service) queueWoken(ticket kv.Ticket, response *api.Response, waitIndex ids.LogIndex) {
	s.queueRead(decodeTicket(ticket), ticket.CallID, response, waitIndex)
}

// queueRead holds an unlogged response until a replica has confirmed the epoch and waitIndex has committed.
func (s *service) queueRead(destination origin, callID uint64, response *api.Response, waitIndex ids.LogIndex) {
	p := s.partition
	pending := pendingResponse{destination: destination, callID: callID, round: p.node.peers.nextRound}
	if s.hasReadLease() {
		pending.round = p.copy.GetConfirmedRound()
	} else {
		p.copy.RequestConfirmation(pending.round)
	}
	if waitIndex > p.store.AppliedIndex() {
		pending.index = p.copy.Log().LastIndex()
		s.queueResponse(&s.committing, pending, response)
	} else {
		s.queueResponse(&s.confirming, pending, response)
	}
}

func (s *service) queueResponse(queue *responseQueue, pending pendingResponse, response *api.Response) {
	n := s.partition.node
	response.CallId, response.Epoch = pending.callID, uint64(s.epoch)
	pending.size, pending.queuedAt = response.SizeVT(), n.host.Now()
	if pending.size > api.MaxClientFrameBytes {
		panic(fmt.Sprintf("response of %d bytes to call %d exceeds the frame limit", pending.size, pending.callID))
	}
	encodeResponse(response, queue.payloads.Extend(pending.size))
	queue.responses.Push(pending)
	n.pendingCount, n.pendingBytes = n.pendingCount+1, n.pendingBytes+pending.size
	n.counters.countResponse(response.Status)
}

func (s *service) countPending() int {
	return s.confirming.responses.Len() + s.committing.responses.Len()
}

// advance sends the responses that have become safe, and appends the expiries that are due.
func (s *service) advance(now time.Duration) {
	p := s.partition
	s.sendReady(&s.confirming, now)
	s.sendReady(&s.committing, now)
	leaseTime := p.clock.read(now)
	for range maxMaintenanceCount {
		entry := s.evaluator.NextMaintenanceEntry(leaseTime)
		if entry == nil {
			break
		}
		p.copy.Propose(entry)
	}
	s.evaluator.TakeReady(leaseTime, s.visitReady)
	if now-s.hashSharedAt >= p.node.tuning.HashInterval {
		s.hashSharedAt = now
		p.copy.ShareStateHash(p.store.AppliedIndex(), p.store.StateHash())
	}
}

func (s *service) sendReady(queue *responseQueue, now time.Duration) {
	p, n := s.partition, s.partition.node
	appliedIndex, confirmedRound := p.store.AppliedIndex(), p.copy.GetConfirmedRound()
	payloads, count, size := queue.payloads.Items(), 0, 0
	for _, pending := range queue.responses.Items() {
		if pending.index > appliedIndex || pending.round > confirmedRound {
			break
		}
		n.sendPayload(pending.destination, payloads[size:size+pending.size])
		count, size = count+1, size+pending.size
		if pending.round == 0 {
			n.counters.WriteLatency.add(now - pending.queuedAt)
		} else {
			n.counters.ReadLatency.add(now - pending.queuedAt)
		}
	}
	queue.responses.Drop(count)
	queue.payloads.Drop(size)
	n.pendingCount, n.pendingBytes = n.pendingCount-count, n.pendingBytes-size
}

func (s *service) shrinkBuffers() {
	for _, queue := range []*responseQueue{&s.confirming, &s.committing} {
		queue.responses.Shrink()
		queue.payloads.Shrink()
	}
}
