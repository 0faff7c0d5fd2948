package kv

import (
	"encoding/binary"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A lock's queue is a circular doubly linked list of hidden records, which exists only while the key is held or reserved.
// Each ticket has a waiter record, with the holder, value and TTL of its future lease, and a link record.
// They are separate so that relinking neither copies a value nor restarts a TTL. See journal/lock-queue.md.

// sentinelTicket numbers the link whose next is the first waiter and whose previous is the last.
const sentinelTicket = 0

const (
	// maxHandoffBytes bounds the effects with which one request or expiry drops expired waiters.
	maxHandoffBytes = 1 << 20
	// removeWaiter writes at most waiterRemovalEffectCount effects, each of about the key and linkEffectBytes.
	waiterRemovalEffectCount = 4
	linkEffectBytes          = 48
)

type link struct{ previous, next uint64 }

func getWaiterKey(name []byte, ticket uint64) records.Key {
	return records.Key{Space: records.SpaceWaiter, Name: name, Number: ticket}
}

func isWaiter(key records.Key) bool {
	return key.Space == records.SpaceWaiter && !isReservation(key) && !isHolderKey(key)
}

func getLinkKey(name []byte, ticket uint64) records.Key {
	return records.Key{Space: records.SpaceLink, Name: name, Number: ticket}
}

// getLink returns the link of ticket. An absent sentinel is an empty queue.
func (e *Evaluator) getLink(name []byte, ticket uint64) link {
	var record tailRecord
	e.lookUp(getLinkKey(name, ticket), &record)
	reader := codec.NewReader(record.Value)
	return link{previous: reader.ReadUvarint(), next: reader.ReadUvarint()}
}

func (e *Evaluator) setLink(name []byte, ticket uint64, neighbors link) {
	if ticket == sentinelTicket && neighbors == (link{}) {
		e.remove(getLinkKey(name, ticket))
		return
	}
	var buffer [2 * binary.MaxVarintLen64]byte
	value := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], neighbors.previous), neighbors.next)
	e.write(&records.Record{Key: getLinkKey(name, ticket), Value: value}, api.EventType_EVENT_TYPE_UNSPECIFIED)
}

// joinLinks makes second the successor of first.
func (e *Evaluator) joinLinks(name []byte, first, second uint64) {
	if first == second {
		e.setLink(name, first, link{previous: first, next: first})
		return
	}
	e.setLink(name, first, link{previous: e.getLink(name, first).previous, next: second})
	e.setLink(name, second, link{previous: first, next: e.getLink(name, second).next})
}

// addWaiter appends a waiter for lease to its key's queue.
func (e *Evaluator) addWaiter(lease *records.Record) {
	name, waiter := lease.Key.Name, *lease
	waiter.Key = getWaiterKey(name, lease.Ticket)
	e.write(&waiter, api.EventType_EVENT_TYPE_UNSPECIFIED)
	e.joinLinks(name, e.getLink(name, sentinelTicket).previous, lease.Ticket)
	e.joinLinks(name, lease.Ticket, sentinelTicket)
}

func (e *Evaluator) removeWaiter(name []byte, ticket uint64) {
	neighbors := e.getLink(name, ticket)
	e.remove(getWaiterKey(name, ticket))
	e.remove(getLinkKey(name, ticket))
	e.joinLinks(name, neighbors.previous, neighbors.next)
}

func (e *Evaluator) hasWaiters(name []byte) bool {
	return e.getLink(name, sentinelTicket).next != sentinelTicket
}

// findWaiter returns the waiter with ticket. It does not exist if that ticket has been granted, or has ended.
func (e *Evaluator) findWaiter(name []byte, ticket uint64) (waiter tailRecord) {
	if ticket < holderNumberBase {
		e.lookUp(getWaiterKey(name, ticket), &waiter)
	}
	return waiter
}

// scheduleHandoff makes the entry's next handOffLocks grant the key name, if it has waiters.
func (e *Evaluator) scheduleHandoff(name []byte) {
	if e.hasWaiters(name) {
		e.freedLocks = append(e.freedLocks, name)
	}
}

// handOffLocks grants the locks that the entry has freed, at the next version. It follows a request's writes and its
// outcome, which share the request's version.
func (e *Evaluator) handOffLocks() {
	if len(e.freedLocks) == 0 {
		return
	}
	e.advanceVersion()
	firstBytes := len(e.entry)
	for _, name := range e.freedLocks {
		e.grantToWaiters(name, firstBytes)
	}
	clear(e.freedLocks)
	e.freedLocks = e.freedLocks[:0]
}

// isUnrenewedGrant reports whether record is a lease as a handoff wrote it. Its waiter does not hold it yet.
// A caller that found the key free has a token equal to its ticket, and a waiter's record has no token.
func isUnrenewedGrant(record *records.Record) bool {
	return record.Ticket != 0 && record.Ticket < record.Token && record.Token == uint64(record.Version)
}

// grantToWaiters gives the key name to its first live waiter if it is free, and drops the expired ones before that.
// prepareHandoffs has bounded their number. It then admits further waiters that can share the key, until the handoffs of
// all keys, which start at firstBytes of the entry, are full. The first grant's renewal resumes the handoff.
func (e *Evaluator) grantToWaiters(name []byte, firstBytes int) {
	countedFromBytes := len(e.entry) // The other keys' handoffs do not delay the first grant, since nothing would resume it.
	for stepCount := 0; ; stepCount++ {
		var current, waiter tailRecord
		e.lookUp(records.Key{Name: name}, &current)
		ticket := e.getLink(name, sentinelTicket).next
		isFull := stepCount >= maxSharedGrantCount || len(e.entry)-countedFromBytes >= maxSharedGrantBytes
		if ticket == sentinelTicket || current.exists() && (isFull || !current.hasFreePermit()) {
			return
		}
		if e.lookUp(getWaiterKey(name, ticket), &waiter); !e.isExpired(&waiter) {
			if current.exists() && current.PermitCount != waiter.PermitCount {
				return
			}
			waiter.Key = records.Key{Name: name}
			e.grant(&waiter.Record)
			countedFromBytes = firstBytes
		}
		e.removeWaiter(name, ticket)
		if waiter.isHolder() {
			e.setLink(name, ticket, link{next: waiter.Token})
			e.advanceVersion() // The next holder needs another token.
		}
	}
}

// prepareHandoffs reports whether the entry has room to drop the expired waiters that precede the first live one in the
// queues of names. Otherwise it drops maxHandoffBytes of them, and the caller must not end the leases yet.
func (e *Evaluator) prepareHandoffs(names ...[]byte) (isReady bool) {
	var expired []records.Key
	removalBytes := 0
	for _, name := range names {
		for ticket := e.getLink(name, sentinelTicket).next; ticket != sentinelTicket; ticket = e.getLink(name, ticket).next {
			var waiter tailRecord
			if e.lookUp(getWaiterKey(name, ticket), &waiter); !e.isExpired(&waiter) {
				break
			}
			if removalBytes += waiterRemovalEffectCount * (len(name) + linkEffectBytes); removalBytes > maxHandoffBytes {
				for _, key := range expired {
					e.removeWaiter(key.Name, key.Number)
				}
				return false
			}
			expired = append(expired, waiter.Key)
		}
	}
	return true
}

func (e *Evaluator) prepareKeyHandoff(request *api.Request) (isReady bool) {
	return e.prepareHandoffs(request.Key)
}

func (e *Evaluator) prepareTransactionHandoffs(request *api.Request) (isReady bool) {
	var names [][]byte
	for _, operation := range request.Transaction.Operations {
		// A transaction deletes a key with a token at most once.
		if operation.Operation == api.Operation_OPERATION_DELETE && operation.Token != 0 {
			names = append(names, operation.Key)
		}
	}
	return e.prepareHandoffs(names...)
}

// getHandoffBytes returns an upper bound on the size of the first lease that grantToWaiters would store.
func (e *Evaluator) getHandoffBytes(name []byte) int {
	handoffBytes := 0
	for ticket := e.getLink(name, sentinelTicket).next; ticket != sentinelTicket; ticket = e.getLink(name, ticket).next {
		var waiter tailRecord
		e.lookUp(getWaiterKey(name, ticket), &waiter)
		handoffBytes = max(handoffBytes, getRecordBytes(&waiter.Record))
		if !e.isExpired(&waiter) {
			break
		}
	}
	return handoffBytes
}

// refreshTicket restarts the TTL of a waiter. For a ticket that has been granted, it succeeds without an effect.
func (e *Evaluator) refreshTicket(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	if lease := e.findGrant(current, request.Ticket); !lease.exists() || lease.isRevoked() {
		waiter := e.findWaiter(request.Key, request.Ticket)
		if !waiter.exists() {
			return api.Status_STATUS_LEASE_LOST
		}
		e.writeKeepingValue(&waiter.Record, api.EventType_EVENT_TYPE_UNSPECIFIED)
		e.resumeHandoff(request.Key)
	}
	response.Ticket = request.Ticket
	return api.Status_STATUS_OK
}

// cancelTicket returns the ticket only if it has had no grant.
func (e *Evaluator) cancelTicket(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	if lease := e.findGrant(current, request.Ticket); lease.exists() && !lease.isRevoked() {
		e.endLease(&lease, api.EventType_EVENT_TYPE_RELEASE)
		return api.Status_STATUS_OK
	}
	if waiter := e.findWaiter(request.Key, request.Ticket); !waiter.exists() {
		e.acknowledgeRevocation(request, current)
		return api.Status_STATUS_LEASE_LOST
	}
	e.removeWaiter(request.Key, request.Ticket)
	e.resumeHandoff(request.Key)
	response.Ticket = request.Ticket
	return api.Status_STATUS_OK
}

// answerLockWait sets response to the state of a ticket, and reports whether that state is final.
func (e *Evaluator) answerLockWait(query *query, response *api.Response) (isFinal bool) {
	response.Ticket = query.lockTicket
	var current tailRecord
	e.lookUp(records.Key{Name: query.key}, &current)
	if lease := e.findGrant(&current, query.lockTicket); lease.exists() && !lease.isRevoked() {
		response.Version = uint64(lease.Version)
		describeLease(&lease.Record, response)
		return true
	}
	if waiter := e.findWaiter(query.key, query.lockTicket); !waiter.exists() {
		response.Status = api.Status_STATUS_LEASE_LOST
		return true
	}
	return false
}
