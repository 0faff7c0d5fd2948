package kv

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// An owner cannot tell another caller's failed write from the later write of a caller that has given up, so each one
// overtakes an ordered write. To keep them from starving it, the owner defers the failures of its keys until its next
// attempt is due. A deferred write has no result yet, and so needs no mark. See journal/write-invariants.md.

const (
	// A deferral lasts for twice the time between two rejections, plus deferralMargin, and at most for maxDeferral.
	// That covers the usual delays of a retry loop, and half of the time for which a request may wait.
	deferralMargin = 20 * time.Millisecond
	maxDeferral    = 5 * time.Second
)

// rejection is the last rejection of an ordered write of one key that only failures had overtaken.
type rejection struct {
	// floor is the lowest seen_version of a write that has begun after the rejection.
	floor                     ids.Version
	rejectedAt, deferralEndAt time.Duration
}

// visitWrittenKeys calls visit with each key that request writes.
func visitWrittenKeys(request *api.Request, visit func(name []byte)) {
	if request.Transaction == nil {
		visit(request.Key)
	}
	for _, operation := range request.Transaction.GetOperations() {
		if operation.Operation != api.Operation_OPERATION_GET {
			visit(operation.Key)
		}
	}
}

// findLastFailure returns an upper bound on the version of the last markFailure of the keys that request writes.
func (e *Evaluator) findLastFailure(request *api.Request) (lastVersion ids.Version) {
	if request.Operation == api.Operation_OPERATION_FENCE_RESET || request.Operation == api.Operation_OPERATION_NAMESPACE_WRITE {
		return 0
	}
	visitWrittenKeys(request, func(name []byte) { lastVersion = max(lastVersion, e.marks.getVersion(markFailure, name)) })
	return lastVersion
}

// noteRejection follows the rejection of request, which only failures have overtaken. The second such rejection of a key
// starts a deferral.
func (e *Evaluator) noteRejection(request *api.Request, floor ids.Version) {
	if e.marks.makeRoom(e.now); e.marks.rejections == nil {
		e.marks.rejections = map[uint64]rejection{}
	}
	visitWrittenKeys(request, func(name []byte) {
		hash, next := xxh3.Hash(name), rejection{floor: floor, rejectedAt: e.now}
		switch last, isFound := e.marks.rejections[hash]; {
		case !isFound || e.now-last.rejectedAt > maxDeferral || e.hasChangedSince(name, last.floor):
		case ids.Version(request.SeenVersion) < last.floor:
			return // A duplicate, or a concurrent write, says nothing about a round trip.
		default:
			next.deferralEndAt = e.now + min(2*(e.now-last.rejectedAt)+deferralMargin, maxDeferral)
		}
		e.marks.rejections[hash] = next
	})
}

// hasChangedSince reports whether a write other than a failure or a tracked plain renewal may have followed version.
func (e *Evaluator) hasChangedSince(name []byte, version ids.Version) bool {
	return e.findLastWrite(name, 0, false, math.MaxUint64) > version
}

// deferFailure replaces response by STATUS_OVERLOADED, and returns true, if it is a failure without an effect that would
// overtake an ordered write during its deferral.
func (e *Evaluator) deferFailure(request *api.Request, response *api.Response) (isDeferred bool) {
	if len(e.marks.rejections) == 0 || !isMarkedFailure(response.Status) || len(e.entry) > 0 {
		return false
	}
	visitWrittenKeys(request, func(name []byte) {
		last := e.marks.rejections[xxh3.Hash(name)]
		isDeferred = isDeferred || e.now < last.deferralEndAt && !e.hasChangedSince(name, last.floor)
	})
	if isDeferred {
		*response = api.Response{Status: api.Status_STATUS_OVERLOADED, Message: "an ordered write of the key has priority"}
	}
	return isDeferred
}
