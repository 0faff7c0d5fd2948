package kv

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A revocation ends a token at once, but the holder can rely on its lease until its deadline. So the lease is replaced
// by a reservation: a hidden record with the lease's token, ticket and holder, and its remaining TTL. While it exists,
// the key is absent, can be neither granted nor created, and keeps its queue.
// See journal/revocation.md.

// getReservationKey uses the only ticket that no waiter has.
func getReservationKey(name []byte) records.Key { return getWaiterKey(name, sentinelTicket) }

func isReservation(key records.Key) bool {
	return key.Space == records.SpaceWaiter && key.Number == sentinelTicket
}

// findReservation returns the reservation of the key whose state is current. It does not exist if the key does.
func (e *Evaluator) findReservation(current *tailRecord) (reservation tailRecord) {
	if !current.exists() {
		e.lookUp(getReservationKey(current.Key.Name), &reservation)
	}
	return reservation
}

func (e *Evaluator) isReserved(current *tailRecord) bool {
	reservation := e.findReservation(current)
	return reservation.exists()
}

func (e *Evaluator) revoke(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	if current.isShared() && request.Token == 0 {
		response.Message = "a shared key has several holders: give the token of the one to revoke"
		return api.Status_STATUS_CONDITION_FAILED
	}
	if !current.exists() || current.isShared() {
		return e.revokeReservation(request, current)
	}
	switch {
	case !current.isLease() || request.IfVersion != 0 && request.IfVersion != uint64(current.Version):
		return api.Status_STATUS_CONDITION_FAILED
	case request.Token != 0 && request.Token != current.Token:
		return api.Status_STATUS_LEASE_LOST
	case isAttached(&current.Record) && !request.IsImmediate:
		response.Message = fmt.Sprintf("the lease is attached to session %.200q, so its holder would not notice: "+
			"revoke that session, or state that the holder is dead", current.SessionKey)
		return api.Status_STATUS_CONDITION_FAILED
	}
	current.SetActor([]byte(request.Actor))
	e.reportIncident(LeaseRevoked, current)
	if request.IsImmediate || e.isExpired(current) {
		e.endLease(current, eventRevoke)
		return api.Status_STATUS_OK
	}
	remainingMs := uint32((e.getRemainingTTL(current) + time.Millisecond - 1).Milliseconds())
	if current.isHolder() {
		current.TTLMs, current.Marks, current.SessionKey, current.SessionToken = max(remainingMs, 1), current.Marks|records.MarkRevoked, nil, 0
		e.write(&current.Record, api.EventType_EVENT_TYPE_UNSPECIFIED)
		return api.Status_STATUS_OK
	}
	e.removeLease(current, eventRevoke)
	e.write(&records.Record{
		Key: getReservationKey(current.Key.Name), TTLMs: max(remainingMs, 1),
		Token: current.Token, Ticket: current.Ticket, Holder: current.Holder,
	}, api.EventType_EVENT_TYPE_UNSPECIFIED)
	return api.Status_STATUS_OK
}

// revokeReservation evaluates the revocation of a lease that has ended. An immediate one ends the wait of an earlier one.
func (e *Evaluator) revokeReservation(request *api.Request, current *tailRecord) api.Status {
	reservation := e.findRevoked(request, current)
	switch {
	case current.isShared() && (!request.IsImmediate || !reservation.exists()):
		return api.Status_STATUS_LEASE_LOST
	case !request.IsImmediate || !reservation.exists() || request.IfVersion != 0:
		return api.Status_STATUS_NOT_FOUND
	case request.Token != 0 && request.Token != reservation.Token:
		return api.Status_STATUS_LEASE_LOST
	}
	e.endReservation(&reservation, api.EventType_EVENT_TYPE_RELEASE)
	return api.Status_STATUS_OK
}

// findRevoked returns the reservation of the key whose state is current, or the revoked holder that request names.
func (e *Evaluator) findRevoked(request *api.Request, current *tailRecord) tailRecord {
	if !current.isShared() {
		return e.findReservation(current)
	}
	if request.Ticket != 0 {
		return e.findGrant(current, request.Ticket)
	}
	return e.findHolder(current, request.Token)
}

// acknowledgeRevocation ends the key's reservation if request gives up that lease, by its token or its ticket.
// The request still fails, because the lease had ended before.
func (e *Evaluator) acknowledgeRevocation(request *api.Request, current *tailRecord) {
	reservation := e.findRevoked(request, current)
	isNamed := request.Token == reservation.Token || request.Ticket != 0 && request.Ticket == reservation.Ticket
	if reservation.exists() && isNamed && request.IfVersion == 0 {
		e.endReservation(&reservation, api.EventType_EVENT_TYPE_RELEASE)
	}
}

// endReservation is endLease for a reservation.
func (e *Evaluator) endReservation(reservation *tailRecord, event api.EventType) {
	if reservation.isHolder() {
		e.endLease(reservation, eventRevoke)
		return
	}
	e.removeReservation(reservation, event)
	e.scheduleHandoff(reservation.Key.Name)
}

// removeReservation also removes the absent key again, with event, which tells watchers that they can acquire it.
func (e *Evaluator) removeReservation(reservation *tailRecord, event api.EventType) {
	removal := reservation.Record
	removal.Key, removal.IsRemoved = records.Key{Name: reservation.Key.Name}, true
	e.write(&removal, event)
	e.remove(reservation.Key)
}

// describeReservation explains in response why the absent key of current is not free, if it has a reservation.
// It returns the revoked token and its holder, or zeros.
func (e *Evaluator) describeReservation(current *tailRecord, response *api.Response) (token uint64, holder []byte) {
	reservation := e.findReservation(current)
	if reservation.exists() {
		response.Message = fmt.Sprintf("the lease of holder %.200q is revoked, and the key is free in %v or when that holder releases it",
			reservation.Holder, e.getRemainingTTL(&reservation).Round(time.Millisecond))
	}
	return reservation.Token, reservation.Holder
}
