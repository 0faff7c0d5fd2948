package kv

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A shared key is a semaphore or a read lock while it has holders. Its own record only counts them. Each holder is a
// hidden lease, which a request selects by its token. If it came from the queue, the link of its ticket has that token.
// Acquisitions share a key only if their permit counts are equal, and none passes a waiter. See journal/shared-locks.md.

const (
	// holderNumberBase, plus its token, numbers a holder. It exceeds every ticket.
	holderNumberBase = 1 << 63
	// One handoff takes no further waiter once it has taken maxSharedGrantCount, or those of its request have maxSharedGrantBytes.
	maxSharedGrantCount = 64
	maxSharedGrantBytes = 256 << 10
)

func getHolderKey(name []byte, token uint64) records.Key {
	return getWaiterKey(name, holderNumberBase|token)
}

func isHolderKey(key records.Key) bool {
	return key.Space == records.SpaceWaiter && key.Number >= holderNumberBase
}

func (r *tailRecord) isShared() bool      { return r.HolderCount != 0 }
func (r *tailRecord) isHolder() bool      { return isHolderKey(r.Key) }
func (r *tailRecord) isRevoked() bool     { return r.Marks&records.MarkRevoked != 0 }
func (r *tailRecord) hasFreePermit() bool { return r.HolderCount < r.PermitCount }

// canJoin reports whether an acquisition with permitCount can share the key whose state is current at once.
func (e *Evaluator) canJoin(current *tailRecord, permitCount uint32) bool {
	return current.hasFreePermit() && current.PermitCount == permitCount && !e.hasWaiters(current.Key.Name)
}

// findHolder returns the holder with token of the key whose state is current. It can be revoked.
func (e *Evaluator) findHolder(current *tailRecord, token uint64) (holder tailRecord) {
	if current.isShared() && token < holderNumberBase {
		e.lookUp(getHolderKey(current.Key.Name, token), &holder)
		holder.hasEndedToken = e.store.hasEndedToken(&holder.Record)
	}
	return holder
}

// lookUpLease is lookUp for a user's key. If that is shared, and token is that of a holder, it finds the holder.
func (e *Evaluator) lookUpLease(name []byte, token uint64, found *tailRecord) {
	e.lookUp(records.Key{Name: name}, found)
	if found.hasEndedToken = e.store.hasEndedToken(&found.Record); found.isShared() && token != 0 {
		if holder := e.findHolder(found, token); holder.exists() && !holder.isRevoked() {
			*found = holder
		}
	}
}

// findGrant returns the lease or the holder that was granted to ticket. current is the state of its key.
func (e *Evaluator) findGrant(current *tailRecord, ticket uint64) tailRecord {
	lease := *current
	if current.isShared() {
		// A caller that did not wait has a token equal to its ticket.
		if lease = e.findHolder(current, ticket); !lease.exists() {
			lease = e.findHolder(current, e.getLink(current.Key.Name, ticket).next)
		}
	}
	if lease.Ticket != ticket || e.store.hasEndedToken(&lease.Record) {
		return tailRecord{}
	}
	return lease
}

// addHolder counts lease in the record of its key, and gives it the key of a holder.
func (e *Evaluator) addHolder(lease *records.Record) {
	var shared tailRecord
	e.lookUp(lease.Key, &shared)
	shared.PermitCount, shared.HolderCount = lease.PermitCount, shared.HolderCount+1
	e.write(&shared.Record, api.EventType_EVENT_TYPE_PUT)
	lease.Key = getHolderKey(lease.Key.Name, lease.Token)
}

// removeHolder follows the removal of holder's own record. The last one removes the key, with event.
func (e *Evaluator) removeHolder(holder *tailRecord, event api.EventType) {
	name := holder.Key.Name
	if holder.Ticket != 0 && holder.Ticket != holder.Token {
		e.remove(getLinkKey(name, holder.Ticket))
	}
	var shared tailRecord
	e.lookUp(records.Key{Name: name}, &shared)
	if shared.HolderCount--; shared.isShared() {
		event = api.EventType_EVENT_TYPE_PUT
	}
	shared.IsRemoved = !shared.isShared()
	e.write(&shared.Record, event)
}

// resumeHandoff is scheduleHandoff for a shared key with a free permit, whose first waiter may have changed or been left over.
func (e *Evaluator) resumeHandoff(name []byte) {
	var current tailRecord
	if e.lookUp(records.Key{Name: name}, &current); current.hasFreePermit() {
		e.scheduleHandoff(name)
	}
}

// noteHolderRenewal precedes a holder's renewal, which does not change the version of its key.
func (e *Evaluator) noteHolderRenewal(request *api.Request, holder []byte) {
	if request.HasValue {
		e.addMark(markHolderWrite, request.Key)
		e.addMark(getJoinKind(holder), request.Key)
	}
	e.resumeHandoff(request.Key)
}

// addHolderEvents adds an ACQUIRE for each committed holder of the key name to the results, up to a page of them.
func (e *Evaluator) addHolderEvents(name []byte, response *api.Response) {
	var holder tailRecord
	for holder.slot = range e.store.table.Ascend(getHolderKey(name, 0)) {
		holder.MustDecode(e.store.table.Get(holder.slot))
		if holder.Key.Space != records.SpaceWaiter || string(holder.Key.Name) != string(name) {
			return
		}
		if e.results.events.usedCount == api.MaxLeaseHistoryLength {
			response.HasMore = true
			return
		}
		if !holder.isRevoked() {
			e.addCurrentLease(&holder)
		}
	}
}
