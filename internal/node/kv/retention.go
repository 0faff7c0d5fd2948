package kv

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A retained record is a hidden record that holds outcomes of writes with idempotency keys. After
// api.IdempotencyRetention it is written again, with a new version, for api.IdempotencyGracePeriod. Its removal raises the
// retention floor to that version. So a seen_version from before that second write either finds the record or is below
// the floor, however late its attempt arrives. See journal/bugs/late-attempt-applies-twice.md.

// isRetained reports whether the record with key and deadline is a retained record.
func isRetained(key records.Key, deadline time.Duration) bool {
	return key.Space == records.SpaceIdempotency || key.Space == records.SpaceLink && deadline != records.NoDeadline
}

// writeRetained writes a retained record.
func (e *Evaluator) writeRetained(record *records.Record) {
	record.TTLMs = uint32(api.IdempotencyRetention.Milliseconds())
	e.write(record, api.EventType_EVENT_TYPE_UNSPECIFIED)
}

// expireRetained handles a retained record whose deadline has passed. The outcome of a waiter lasts while it waits.
func (e *Evaluator) expireRetained(record *records.Record) {
	if record.TTLMs != uint32(api.IdempotencyRetention.Milliseconds()) {
		e.pendingRetentionFloor = max(e.pendingRetentionFloor, record.Version)
		e.remove(record.Key)
		return
	}
	var waiter tailRecord
	if record.Ticket != 0 {
		e.lookUp(getWaiterKey(record.Holder, record.Ticket), &waiter)
	}
	if !waiter.exists() {
		record.TTLMs = uint32(api.IdempotencyGracePeriod.Milliseconds())
	}
	e.writeKeepingValue(record, api.EventType_EVENT_TYPE_UNSPECIFIED)
}

// mayHaveDroppedOutcome reports whether another attempt of request, which has an idempotency key, may have stored an
// outcome that is gone.
func (e *Evaluator) mayHaveDroppedOutcome(request *api.Request) bool {
	seenVersion := ids.Version(request.SeenVersion)
	return seenVersion < max(e.store.retentionFloor, e.pendingRetentionFloor) || seenVersion > max(e.tailVersion, 1) ||
		isPlainRenewal(request) && seenVersion < e.getRecentRenewalFloor(request.Key, request.Token)
}

// rejectSeenVersion answers with a commit_version that mayHaveDroppedOutcome accepts.
func (e *Evaluator) rejectSeenVersion(request *api.Request, response *api.Response) {
	e.dependency = e.tailVersion
	response.Status, response.IsSeenVersionStale = api.Status_STATUS_OUTCOME_EXPIRED, true
	response.Message = fmt.Sprintf("idempotency key %q has no stored outcome, and one may have been dropped since seen_version %d",
		request.IdempotencyKey, request.SeenVersion)
}
