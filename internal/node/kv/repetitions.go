package kv

import (
	"bytes"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

// A proxy can repeat an HTTP or gRPC write that has no identity, and each copy then has its own request ID. So the success
// of such an anonymous write stores a second outcome, whose identity is its content, at the next version. A failure that
// finds one may be the repetition of that write, or another caller's equal write. See journal/repeated-writes.md.

// getContentOutcome returns that second outcome of request, without its version.
func getContentOutcome(request *api.Request, routingHash uint64) outcome {
	return newContentOutcome(request.Scope, validation.ComputeFingerprint(request), routingHash)
}

func newContentOutcome(scope, fingerprint, routingHash uint64) outcome {
	return outcome{tag: hashRequestID(&api.Request{Scope: scope, ClientId: fingerprint}), routingHash: routingHash}
}

// hasAppliedContent reports whether an anonymous write with the write_fingerprint of the GET request has applied lately.
func (e *Evaluator) hasAppliedContent(request *api.Request) bool {
	return e.findContentOutcome(newContentOutcome(request.Scope, request.WriteFingerprint, routing.HashKey(request.Key)), 0, e.tailVersion) != 0
}

// writeContentOutcome follows the writeOutcome of an anonymous write that has applied. It needs ids.ClusterVersion5.
func (e *Evaluator) writeContentOutcome(content outcome) {
	e.advanceVersion()
	e.writeOutcome(content, &api.Response{})
}

// findContentOutcome returns the latest version of content above after and up to through, or 0.
func (e *Evaluator) findContentOutcome(content outcome, after, through ids.Version) ids.Version {
	if version := e.pendingOutcomes.findLatest(content.getIdentity(), after, through); version != 0 {
		return version
	}
	return e.store.outcomes.findLatest(content.getIdentity(), after, through)
}

// repeatConditionalRenewal restarts the TTL, and returns true, if the false condition in response may be that of a repeated
// renewal. A holder that has lost the first answer sends it until the lease would expire. The renewal succeeds if the
// lease still has its value. It stores no outcome, because a further attempt can do the same.
func (e *Evaluator) repeatConditionalRenewal(request *api.Request, content outcome, response *api.Response) (isRepeated bool) {
	if request.Operation != api.Operation_OPERATION_LEASE_RENEW || response.Status != api.Status_STATUS_CONDITION_FAILED {
		return false
	}
	contentVersion := e.findContentOutcome(content, ids.Version(request.IfVersion), e.tailVersion)
	if contentVersion == 0 {
		return false
	}
	var lease tailRecord
	e.lookUpLease(request.Key, request.Token, &lease)
	replay := &api.Response{Token: request.Token}
	switch e.revalidateLease(request, replay); {
	case replay.Status != api.Status_STATUS_OK:
		*response = api.Response{Status: replay.Status, Message: replay.Message}
	case request.HasValue && !bytes.Equal(lease.Value, request.Value):
		response.MayRepeatAppliedWrite = true
	default:
		*response = api.Response{Version: uint64(contentVersion - 1)}
		describeLease(&lease.Record, response)
	}
	return true
}

// mayRepeatAppliedWrite reports whether a write with the content of request has applied, and can have caused its failure.
func (e *Evaluator) mayRepeatAppliedWrite(request *api.Request, content outcome, failure *api.Response) bool {
	// Each acquisition of one holder has the same content, so only that of a lease that still lasts counts.
	isAcquisition := isOnlyAcquisition(request)
	after, through := ids.Version(max(request.IfVersion, request.Token)), e.tailVersion
	for _, condition := range request.Transaction.GetConditions() {
		after = max(after, ids.Version(max(condition.Version, condition.Token)))
	}
	switch {
	case request.Operation == api.Operation_OPERATION_LEASE_RENEW && failure.Status == api.Status_STATUS_LEASE_LOST:
		return false // The holder must learn of its loss, and no effect of a renewal outlasts the lease.
	case !isAcquisition || failure.HolderCount != 0 && request.PermitCount != 0:
	case failure.Token == 0:
		return false
	case request.Operation == api.Operation_OPERATION_LEASE_CLAIM:
		after = ids.Version(failure.Token)
	default:
		after, through = ids.Version(failure.Token), ids.Version(failure.Token+1)
	}
	version := e.findContentOutcome(content, after, through)
	if version == 0 || request.PermitCount == 0 {
		return version != 0
	}
	var holder tailRecord
	e.lookUpLease(request.Key, uint64(version-1), &holder)
	return holder.isHolder()
}

// isOnlyAcquisition reports whether request has no other effect than new leases.
func isOnlyAcquisition(request *api.Request) bool {
	if request.Operation != api.Operation_OPERATION_TRANSACTION {
		return request.Operation == api.Operation_OPERATION_LEASE_ACQUIRE || request.Operation == api.Operation_OPERATION_LEASE_CLAIM
	}
	return !slices.ContainsFunc(request.Transaction.Operations, func(operation *api.TransactionOperation) bool {
		return !operation.IsAcquisition() && operation.Operation != api.Operation_OPERATION_GET
	})
}
