package node

import "github.com/epochkv/epochkv/api"

// mustYieldQueues reports whether the partition can answer nothing, while others may need the queues or the clients'
// windows that all share. It then takes no request. A redirect also makes the client look for a later owner.
func (o *ownerState) mustYieldQueues() bool {
	s := o.partition.shard
	return (s.admission.IsCrowded() || s.node.ledger.IsLimited()) && !o.partition.copy.HasQuorum()
}

// redirectUnlogged answers the waiting requests that have changed neither the log nor a watch.
func (o *ownerState) redirectUnlogged() {
	p := o.partition
	for _, queue := range []*responseQueue{&o.committing, &o.confirming} {
		if queue.unloggedCount == 0 {
			continue
		}
		var kept responseQueue
		for _, pending := range queue.responses.Items() {
			if pending.isUnlogged() {
				o.charge(&pending, -1)
				p.set.router.sendRedirect(call{
					source: pending.destination, callID: pending.callID, partition: p.id, epoch: o.epoch, status: api.Status_STATUS_REDIRECT,
				})
			} else {
				kept.responses.Push(pending)
				copy(kept.allocatePayload(pending.size), queue.getOldestPayload(pending.size))
			}
			queue.dropOldestPayload(pending.size)
		}
		*queue = kept
	}
}

func (r *pendingResponse) isUnlogged() bool { return r.round != 0 && !r.isWoken }
