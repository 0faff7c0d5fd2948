package leases

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// endReleased ends the handles whose leases request can free by their tokens. Its answer would come too late, because
// the next holder's can precede it.
func (x leaseIndex) endReleased(request *api.Request) (hasEnded bool) {
	visitReleases(request, func(key []byte, token uint64) {
		for _, lease := range x.findByToken(key, token) {
			if cmp.Or(request.ClusterId, lease.clusterID) == lease.clusterID {
				lease.endWith(failure.ErrLeaseReleased)
				lease.addOrphan(lease.ttl) // Until then the caller can repeat request, as for a lease without a session.
				hasEnded = true
			}
		}
	})
	return hasEnded
}

// visitReleases calls visit for each lease that request can free by its token.
func visitReleases(request *api.Request, visit func(key []byte, token uint64)) {
	if request.Token != 0 && api.IsRelease(request.Operation) {
		visit(request.Key, request.Token)
	}
	for _, operation := range request.Transaction.GetOperations() {
		if operation.Token != 0 && api.IsRelease(operation.Operation) {
			visit(operation.Key, operation.Token)
		}
	}
}

// observeAnswer ends the handles whose leases the owner's response to request shows as ended.
func (x leaseIndex) observeAnswer(request *api.Request, response *api.Response) {
	// The failure of a transaction can describe another key than the one by which it is resolved.
	if request.Operation == api.Operation_OPERATION_RESOLVE && response.Status != api.Status_STATUS_OK {
		return
	}
	switch response.Status {
	case api.Status_STATUS_OK:
		x.observeSuccess(request, response)
	case api.Status_STATUS_LEASE_LOST:
		x.endToken(request.Key, request.Token)
	case api.Status_STATUS_NOT_FOUND:
		// A write's failure can be a replay from before the lease began.
		if !request.IsWrite() {
			x.observeState(request.Key, response.CommitVersion, 0)
		}
	case api.Status_STATUS_LEASE_HELD:
		x.observeState(findHeldKey(request, response), response.Token, response.Token)
	case api.Status_STATUS_CONDITION_FAILED:
		key := request.Key
		if condition := findFailedCondition(request, response); condition != nil {
			key = condition.Key
		}
		for index, condition := range request.Transaction.GetConditions() {
			if slices.Contains(response.FailedTokenConditions, uint32(index)) {
				x.endToken(condition.Key, condition.Token)
			}
		}
		x.observeState(key, response.Version, response.Token)
	}
}

func (x leaseIndex) observeSuccess(request *api.Request, response *api.Response) {
	switch request.Operation {
	case api.Operation_OPERATION_GET, api.Operation_OPERATION_PUT, api.Operation_OPERATION_DELETE,
		api.Operation_OPERATION_LEASE_RELEASE, api.Operation_OPERATION_LEASE_REVOKE:
		x.observeState(request.Key, response.Version, response.Token)
	case api.Operation_OPERATION_TRANSACTION:
		x.observeTransaction(request.Transaction.GetOperations(), response)
	case api.Operation_OPERATION_LIST:
		for _, record := range response.Records {
			x.observeState(record.GetKey(), record.GetVersion(), record.GetToken())
		}
	case api.Operation_OPERATION_WATCH, api.Operation_OPERATION_LEASE_HISTORY:
		x.observeEvents(response.Events)
	default:
		// A token is the version at which its lease began.
		x.observeState(request.Key, response.Token, response.Token)
	}
	if isReplayOfEndedLease(response) {
		x.endToken(request.Key, response.Token)
	}
}

func (x leaseIndex) observeEvents(events []*api.Event) {
	for _, event := range events {
		record := event.GetRecord()
		if event.Type == api.EventType_EVENT_TYPE_RELEASE || event.Type == api.EventType_EVENT_TYPE_EXPIRE {
			x.endToken(record.GetKey(), record.GetToken())
		}
		x.observeState(record.GetKey(), record.GetVersion(), record.GetToken())
	}
}

func (x leaseIndex) observeTransaction(operations []*api.TransactionOperation, response *api.Response) {
	version := response.Version
	if version == 0 {
		version = response.CommitVersion // The transaction has only reads.
	}
	for index, record := range response.Records[:min(len(response.Records), len(operations))] {
		token := record.GetToken()
		if operations[index].Operation == api.Operation_OPERATION_PUT {
			token = operations[index].Token
		}
		x.observeState(operations[index].Key, version, token)
	}
}

// observeState ends the handles that began before version and lack token, which is that of key at version, or 0.
// It shows nothing about the holders of a shared key.
func (x leaseIndex) observeState(key []byte, version, token uint64) {
	if list := x[xxh3.Hash(key)]; list.first != nil && (token == 0 || token != list.soleToken) {
		endAllAsLost(appendMatches(nil, list.first, key, func(lease *Lease) bool { return lease.token < version && lease.token != token }))
	}
}

func (x leaseIndex) endToken(key []byte, token uint64) { endAllAsLost(x.findByToken(key, token)) }

func endAllAsLost(handles []*Lease) {
	for _, lease := range handles {
		lease.endAsLost()
	}
}

// isReplayOfEndedLease reports whether a success is the stored outcome of a write whose lease has ended since.
func isReplayOfEndedLease(success *api.Response) bool {
	return success.Version != 0 && success.Token != 0 && success.TtlMs == 0
}

// findFailedCondition returns the first false condition of a transaction, or nil.
func findFailedCondition(request *api.Request, response *api.Response) *api.Condition {
	conditions := request.Transaction.GetConditions()
	if response.Status != api.Status_STATUS_CONDITION_FAILED || uint64(response.FailedCondition) >= uint64(len(conditions)) {
		return nil
	}
	return conditions[response.FailedCondition]
}

// findHeldKey returns the key that a LEASE_HELD response describes, or nil if that is not known.
func findHeldKey(request *api.Request, response *api.Response) []byte {
	key, operations := request.Key, request.Transaction.GetOperations()
	if number := uint64(response.FailedOperationNumber); number != 0 && number <= uint64(len(operations)) {
		return operations[number-1].Key
	}
	// An owner of release 0.3.0 names no operation. It is one that writes without a token.
	for _, operation := range operations {
		if operation.Operation == api.Operation_OPERATION_GET || operation.Token != 0 {
			continue
		}
		if len(key) > 0 && !bytes.Equal(key, operation.Key) {
			return nil
		}
		key = operation.Key
	}
	return key
}
