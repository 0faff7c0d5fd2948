package kv

import (
	"bytes"
	"cmp"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A transfer replaces a lease by one with a higher token in a single write, so the key is never absent. The new lease is
// offered until its holder claims it, and expires like any other, which passes the key to the first waiter.

const untransferableMessage = "only an exclusive lease that is no session can be transferred"

func (r *tailRecord) isTransferable() bool { return !r.isHolder() && r.Marks&records.MarkSession == 0 }

func (e *Evaluator) transfer(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	if status := checkWrite(request, current); status != api.Status_STATUS_OK {
		return status
	}
	if !current.isTransferable() {
		response.Message = untransferableMessage
		return api.Status_STATUS_CONDITION_FAILED
	}
	if !e.hasReserve() && len(request.Holder) > len(current.Holder) {
		return api.Status_STATUS_QUOTA_EXCEEDED
	}
	offer := newOffer(current, request.Holder, request.TtlMs)
	e.grant(&offer)
	return api.Status_STATUS_OK
}

// newOffer returns the lease of successor, without its token. It has the value of lease, and its TTL if ttlMs is 0.
func newOffer(lease *tailRecord, successor []byte, ttlMs uint32) records.Record {
	offered := records.Record{Key: lease.Key, Value: lease.Value, Holder: successor, TTLMs: cmp.Or(ttlMs, lease.TTLMs)}
	offered.Marks = records.MarkOffered
	return offered
}

// claim is the first renewal of an offered lease. Of several callers with one holder name, only the first succeeds.
func (e *Evaluator) claim(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	switch {
	case !current.exists():
		return api.Status_STATUS_NOT_FOUND
	case !current.isLease() && !current.isShared():
		return api.Status_STATUS_CONDITION_FAILED
	case current.Marks&records.MarkOffered == 0 || current.hasEndedToken || !bytes.Equal(current.Holder, request.Holder):
		return api.Status_STATUS_LEASE_HELD
	case !e.hasReserve() && len(request.SessionKey) > 0:
		return api.Status_STATUS_QUOTA_EXCEEDED
	}
	current.TTLMs = cmp.Or(request.TtlMs, current.TTLMs)
	current.Extension = records.Extension{SessionKey: request.SessionKey, SessionToken: request.SessionToken}
	e.recordAcquisition(request, &current.Record)
	describeLease(&current.Record, response)
	e.writeKeepingValue(&current.Record, api.EventType_EVENT_TYPE_RENEW)
	return api.Status_STATUS_OK
}
