package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

// evaluateWrite evaluates a write at most once, however many attempts it has.
func (e *Evaluator) evaluateWrite(request *api.Request, response *api.Response) {
	switch operation := getOperation(request.Operation); {
	case operation.writeIdempotently != nil:
		operation.writeIdempotently(e, request, response)
	case len(request.IdempotencyKey) > 0:
		e.evaluateWithIdempotencyKey(request, response)
	default:
		e.evaluateWithRequestID(request, response)
	}
}

// resolve evaluates a RESOLVE that has found no outcome. Storing its own stops every later attempt.
func (e *Evaluator) resolve(request *api.Request, response *api.Response) {
	response.Status = api.Status_STATUS_NEVER_APPLIED
	if len(request.IdempotencyKey) > 0 && e.mayResolveDroppedRenewal(request) {
		response.Status = api.Status_STATUS_OUTCOME_EXPIRED
		response.Message = "at the quota, the outcome of a renewal has been dropped since seen_version, and may have been that of this idempotency key"
	}
}

func (e *Evaluator) evaluateWithRequestID(request *api.Request, response *api.Response) {
	result := outcome{tag: hashRequestID(request), routingHash: routing.HashKey(validation.GetRoutedKey(request))}
	isFirstAttempt := !request.IsRetry && request.Operation != api.Operation_OPERATION_RESOLVE
	seenVersion := ids.Version(request.SeenVersion)
	var searchLimit ids.Version
	if !isFirstAttempt {
		searchLimit = e.getSearchLimit(request)
		result.tag |= outcomeIsIndexed
	}
	for _, table := range [...]*outcomeTable{&e.pendingOutcomes, &e.store.outcomes} {
		if stored, isFound := table.find(result.getIdentity(), seenVersion, searchLimit); isFound {
			e.replayOutcome(request, stored, table.getDetail(stored), response)
			return
		}
	}
	if seenVersion < e.store.evictionPoint || seenVersion > e.tailVersion {
		if !isFirstAttempt && e.replayAcquisition(request, response) {
			return
		}
		response.Status = api.Status_STATUS_OUTCOME_EXPIRED
		response.Message = fmt.Sprintf("seen_version %d is not between the eviction point %d and the partition's version %d",
			seenVersion, e.store.evictionPoint, e.store.version)
		return
	}
	if request.IsOrdered && e.rejectOvertakenWrite(request, response) {
		return
	}
	e.execute(request, response)
	if response.Status == api.Status_STATUS_OVERLOADED {
		return
	}
	isAnonymous := request.Sequence&api.AnonymousSequenceBit != 0 && request.Operation != api.Operation_OPERATION_RESOLVE && e.clusterVersion >= ids.ClusterVersion5
	if isAnonymous && response.Status != api.Status_STATUS_OK {
		content := getContentOutcome(request, result.routingHash)
		if e.repeatConditionalRenewal(request, content, response) {
			return
		}
		response.MayRepeatAppliedWrite = e.mayRepeatAppliedWrite(request, content, response)
	}
	if len(e.entry) > 0 || !isFirstAttempt || response.Status == api.Status_STATUS_OK {
		// Only the ticket tells a removed waiter from a released grant, and a claim's token is not its version.
		if request.Operation == api.Operation_OPERATION_LOCK_CANCEL && response.Ticket != 0 ||
			request.Operation == api.Operation_OPERATION_LEASE_CLAIM {
			result.tag |= outcomeHasDetail
		}
		if request.Operation == api.Operation_OPERATION_NAMESPACE_WRITE {
			result.tag |= outcomeHasDetail
		}
		e.writeOutcome(result, response)
	}
	if isAnonymous && response.Status == api.Status_STATUS_OK {
		e.writeContentOutcome(getContentOutcome(request, result.routingHash))
	}
}

// getSearchLimit returns a version above which the first attempt of request has stored no outcome.
func (e *Evaluator) getSearchLimit(request *api.Request) ids.Version {
	if getOperation(request.Operation).storesOutcomeWithKey {
		var current tailRecord
		if e.lookUp(records.Key{Name: request.Key}, &current); current.exists() && !current.isShared() {
			return current.Version
		}
	}
	return e.tailVersion
}

// writeOutcome completes result from response, and adds it to the entry and to the tail.
func (e *Evaluator) writeOutcome(result outcome, response *api.Response) {
	result.version = e.getNextVersion()
	result.tag |= uint64(response.Status)
	if response.Token == uint64(result.version) {
		result.tag |= outcomeHasToken
	}
	if response.Ticket == uint64(result.version) {
		result.tag |= outcomeHasTicket
	}
	var detail []byte
	if response.Status != api.Status_STATUS_OK || len(response.Records) > 0 || result.tag&outcomeHasDetail != 0 {
		result.tag |= outcomeHasDetail
		detail = marshalResponse(response)
	}
	e.entry = result.encode(append(e.entry, byte(effectOutcome)), detail)
	e.pendingOutcomes.add(result, detail)
}

func (e *Evaluator) replayOutcome(request *api.Request, stored outcome, detail []byte, response *api.Response) {
	e.dependency = max(e.dependency, stored.version)
	if stored.tag&outcomeHasDetail != 0 {
		unmarshalResponse(detail, response)
		return
	}
	response.Status, response.Version = api.Status(stored.tag&outcomeStatusMask), uint64(stored.version)
	if stored.tag&outcomeHasTicket != 0 {
		response.Ticket = response.Version
	}
	switch {
	case stored.tag&outcomeHasToken != 0:
		response.Token = response.Version
	case request.Operation == api.Operation_OPERATION_LEASE_RENEW || request.Operation == api.Operation_OPERATION_PUT:
		response.Token = request.Token
	case request.Operation == api.Operation_OPERATION_LOCK_REFRESH:
		response.Ticket = request.Ticket
	}
	if response.Token == 0 {
		return
	}
	var current tailRecord
	if e.lookUpLease(request.Key, response.Token, &current); current.Token == response.Token {
		describeLease(&current.Record, response)
	}
}

func marshalResponse(response *api.Response) []byte {
	data, err := response.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal response with status %v: %v", response.Status, err))
	}
	return data
}

func unmarshalResponse(data []byte, response *api.Response) {
	if err := response.UnmarshalVT(data); err != nil {
		panic(fmt.Sprintf("stored response of %d bytes is invalid: %v", len(data), err))
	}
}
