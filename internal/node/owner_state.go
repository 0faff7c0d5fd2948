package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/kv"
)

const (
	// maxWokenBytes bounds one partition's unsent responses to parked requests, so that many watchers of a large value
	// are answered in batches.
	maxWokenBytes = 2 << 20
	// maxIterationWokenBytes bounds those that one Flush produces, so that the first are sent while the next are produced.
	maxIterationWokenBytes = 64 << 10
)

// ownerState is the state of an owner while it serves one epoch.
type ownerState struct {
	partition *partition
	epoch     ids.Epoch
	evaluator *kv.Evaluator
	// confirming holds reads that depend on no uncommitted entry, so that they do not wait for a disk.
	confirming, committing responseQueue
	readLease              readLease
	spreader               readSpreader
	budget                 admission.WriteBudget
	hashSharedAt           time.Duration
	wokenBytes             int
	maintenance            maintenance
	exports                []*snapshotExport
	exportCount            int
	// feedRound is the last round whose confirmation the feed awaits, or 0. It has been told of notifiedRound.
	feedRound, notifiedRound uint64
	// visitReady is queueWoken, bound once.
	visitReady func(kv.CallRef, *api.Response, ids.LogIndex, ids.Version)
}

func (p *partition) startServingIfDue() (hasStarted bool) {
	if p.serving != nil || !p.copy.IsServing() || p.store.IsSplitting() || p.awaitsHashConfirmation() {
		return false
	}
	p.startServing()
	return true
}

// awaitsHashConfirmation reports whether the node would serve if a replica matched the state that it has loaded from its disk.
func (p *partition) awaitsHashConfirmation() bool {
	return p.awaitsHashComparison && p.shard.clusterVersion >= ids.ClusterVersion5 &&
		p.copy.IsServing() && !p.store.IsSplitting() && !p.copy.IsHashConfirmed()
}

func (p *partition) startServing() {
	now := p.shard.host.Now()
	p.applyCommitted(now)
	p.clock.extend(now)
	o := &ownerState{
		partition: p, epoch: p.copy.GetState().Promised,
		evaluator: p.store.NewEvaluator(p.clock.read(now)), hashSharedAt: now,
	}
	o.visitReady, o.spreader = o.queueWoken, newReadSpreader(p.copy.GetMembers(), p.shard.self)
	o.evaluator.SetExpiryMargin(leaseClockGrace)
	o.evaluator.SetLeaseMonitor(&p.shard.leaseMonitor)
	o.evaluator.JoinFeed(&p.set.feed, p.id, o)
	// An owner compares no hash, so nothing else would clear a mismatch. If it has diverged, its replicas report that.
	p.serving, p.hasHashMismatch, p.awaitsHashComparison = o, false, false
	p.shard.logger.Debug("serving", "partition", p.id, "epoch", o.epoch)
	if s := p.shard; p.copy.IsServingProvisionally() {
		s.partitionMap.markProvisional(p.id, uint64(o.epoch))
		s.counters.ProvisionalEpochs++
		s.logger.Warn("serving provisionally, because the controller has not activated the epoch",
			"partition", p.id, "epoch", o.epoch)
	}
}

// stopServing is called by the copy when it loses its epoch.
// No response that was decided in the epoch is sent afterwards.
func (p *partition) stopServing() {
	o, s := p.serving, p.shard
	if o == nil {
		// One map update activated the epoch and began the next.
		return
	}
	p.serving = nil
	o.endMaintenance()
	for len(o.exports) > 0 {
		o.exports[0].close()
	}
	var calls []call
	redirect := func(c call) {
		c.partition, c.epoch = p.id, o.epoch
		calls = append(calls, c)
	}
	for _, queue := range []*responseQueue{&o.committing, &o.confirming} {
		for _, pending := range queue.responses.Items() {
			c := call{source: pending.destination, callID: pending.callID, status: api.Status_STATUS_REDIRECT, watchedVersion: pending.watchedVersion}
			if pending.round == 0 {
				c.status = api.Status_STATUS_IN_DOUBT
			}
			o.charge(&pending, -1)
			redirect(c)
		}
	}
	o.evaluator.Close(func(callRef kv.CallRef, version ids.Version) {
		s.releaseParkedCall(callRef)
		redirect(call{source: getReplyAddress(callRef), callID: callRef.CallID, status: api.Status_STATUS_REDIRECT, watchedVersion: version})
	})
	s.postToNode(func() { p.set.holdOrRedirect(calls) })
}

func newCallRef(source replyAddress, request *api.Request) kv.CallRef {
	return kv.CallRef{
		Connection: source.connection, Via: source.via, ViaIncarnation: source.viaIncarnation,
		CallID: request.CallId, Scope: request.Scope, Weight: admission.GetWaitingWeight(request),
	}
}

// releaseParkedCall ends the charge for a parked request, and returns the ticket for its response.
func (s *shard) releaseParkedCall(callRef kv.CallRef) admission.Ticket {
	return s.admission.Unpark(getReplyAddress(callRef), callRef.Scope, callRef.Weight)
}

func getReplyAddress(callRef kv.CallRef) replyAddress {
	return replyAddress{callRef.Connection, callRef.Via, callRef.ViaIncarnation}
}

// evaluate decides a request against the log's tail, and queues its response.
func (o *ownerState) evaluate(source replyAddress, ticket admission.Ticket, request *api.Request) {
	p, s := o.partition, o.partition.shard
	s.counters.countRequest(request.Operation)
	if request.Operation == api.Operation_OPERATION_STREAM {
		o.changeStream(source, ticket, request)
		return
	}
	if request.Operation == api.Operation_OPERATION_TRAFFIC {
		s.answerTraffic(p, source, request)
		return
	}
	p.requestCount++
	p.markDirty()
	response := &s.response
	*response = api.Response{}
	callRef := newCallRef(source, request)
	pending := pendingResponse{destination: source, callID: request.CallId, ticket: ticket, isWrite: request.IsWrite()}
	if request.ListKind == api.ListKind_LIST_KIND_SNAPSHOT {
		o.answerExport(request, response)
		s.addCredits(source, request, response)
		o.queueRead(pending, response, 0)
		return
	}
	o.updateEvaluator()
	decision := o.evaluator.Evaluate(request, response, callRef, p.clock.read(s.host.Now()), s.node.mayGrow(p.info))
	s.addCredits(source, request, response)
	switch {
	case decision.IsParked:
		ticket.Park(callRef.Weight)
	case decision.Entry != nil:
		pending.index, pending.entryBytes = p.copy.Propose(decision.Entry), int32(len(decision.Entry))
		o.queueResponse(&o.committing, pending, response)
	default:
		if request.Operation == api.Operation_OPERATION_GET {
			response.ReadReplicas = o.spreader.mask
			if pending.destination.via != 0 && o.confirming.relayedReadBytes+o.committing.relayedReadBytes >= maxQueuedRelayBytes &&
				response.SizeVT() >= minLargeRelayBytes {
				response = &api.Response{Status: api.Status_STATUS_OVERLOADED, Message: relayWindowMessage}
			}
		}
		o.queueRead(pending, response, decision.WaitIndex)
	}
}

// updateEvaluator passes on the node's state that limits the evaluator's next entry.
func (o *ownerState) updateEvaluator() {
	s := o.partition.shard
	o.evaluator.SetClusterVersion(s.clusterVersion)
	o.evaluator.SetResultLimits(s.node.resources.resultLimits)
}

func (o *ownerState) queueWoken(callRef kv.CallRef, response *api.Response, waitIndex ids.LogIndex, watchedVersion ids.Version) {
	ticket := o.partition.shard.releaseParkedCall(callRef)
	pending := pendingResponse{destination: getReplyAddress(callRef), callID: callRef.CallID, ticket: ticket, isWoken: true, watchedVersion: watchedVersion}
	o.queueRead(pending, response, waitIndex)
}

// advance sends the responses that have become safe, and appends the expiries that are due.
func (o *ownerState) advance(now time.Duration) {
	p, s := o.partition, o.partition.shard
	o.sendReady(&o.confirming, now)
	o.sendReady(&o.committing, now)
	o.advanceFeed()
	for _, x := range o.exports {
		x.submitJobs()
	}
	o.budget.Advance(now, o.committing.getOldestQueuedAt(now), p.copy)
	leaseTime := p.clock.read(now)
	o.proposeMaintenance(now, leaseTime)
	budgetBytes := min(maxIterationWokenBytes, maxWokenBytes-o.wokenBytes, s.tuning.MaxPendingBytes/2-s.admission.GetNodePendingBytes())
	o.evaluator.TakeReady(leaseTime, budgetBytes, o.visitReady)
	if now-o.hashSharedAt >= s.tuning.HashInterval {
		o.hashSharedAt = now
		p.copy.RepeatStateHash()
	}
	p.copy.OfferStateHash(p.store.AppliedIndex(), p.store.StateHash())
}
