package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// ValueFilter holds the fields of a GET that omit its value. The zero value omits none.
type ValueFilter struct {
	IsKeysOnly bool
	MaxBytes   uint32
}

// GetValueFilter returns that of request.
func GetValueFilter(request *api.Request) ValueFilter {
	return ValueFilter{request.KeysOnly, request.MaxValueBytes}
}

// Get overwrites response with the answer to a GET of key from the applied entries, without call_id and epoch.
// The response is valid until the next Apply.
func (s *Store) Get(key []byte, filter ValueFilter, response *api.Response) {
	s.FinishSplit()
	var record records.Record
	if _, encoded := s.table.Find(records.Key{Name: key}); encoded != nil {
		record.MustDecode(encoded)
	}
	*response = api.Response{CommitVersion: uint64(s.version)}
	s.answerGet(&record, filter, response)
}

func (e *Evaluator) get(request *api.Request, response *api.Response) {
	var current tailRecord
	e.lookUpLease(request.Key, request.Token, &current)
	e.store.answerGet(&current.Record, GetValueFilter(request), response)
	if request.WithLeaseTimes && current.isLease() {
		response.LeaseTimes = e.getLeaseTimes(&current, e.readWallTime())
	} else if request.WithLeaseTimes {
		response.Token, response.Holder = e.describeReservation(&current, response)
	}
	response.MayRepeatAppliedWrite = request.WithLeaseTimes && request.WriteFingerprint != 0 && e.hasAppliedContent(request)
}

// answerGet adds record, whose Version is 0 if the key is absent, to response.
func (s *Store) answerGet(record *records.Record, filter ValueFilter, response *api.Response) {
	if record.Version == 0 {
		response.Status = api.Status_STATUS_NOT_FOUND
		return
	}
	response.Version = uint64(record.Version)
	describeLease(record, response)
	switch {
	case filter.IsKeysOnly:
	case filter.MaxBytes != 0 && uint32(len(record.Value)) > filter.MaxBytes:
		response.OmittedValueBytes = uint32(len(record.Value))
	default:
		s.table.VerifyValue(record)
		response.Value = record.Value
	}
}

// describeFailure adds the state of the key name, or of its holder with token, to the response to a failed write.
func (e *Evaluator) describeFailure(name []byte, token uint64, response *api.Response) {
	if response.Status == api.Status_STATUS_QUOTA_EXCEEDED {
		response.Message = fmt.Sprintf("the write to key %q adds data, and the node is at its memory or disk quota", name)
	}
	if response.Status == api.Status_STATUS_CONDITION_FAILED || response.Status == api.Status_STATUS_LEASE_HELD {
		var current tailRecord
		e.lookUpLease(name, token, &current)
		response.Version = uint64(current.Version)
		describeLease(&current.Record, response)
		if response.Status == api.Status_STATUS_LEASE_HELD {
			e.describeReservation(&current, response)
		}
	}
}

// checkWrite tests the token and the conditions of a single-key write.
func checkWrite(request *api.Request, current *tailRecord) api.Status {
	tokenStatus := checkToken(request.Token, current)
	isConditionFalse := request.IfAbsent && current.exists() || request.IfVersion != 0 && request.IfVersion != uint64(current.Version)
	if isConditionFalse && tokenStatus != api.Status_STATUS_LEASE_LOST {
		return api.Status_STATUS_CONDITION_FAILED
	}
	return tokenStatus
}

// checkToken tests whether token permits a write to current. It is 0 if no lease is involved.
func checkToken(token uint64, current *tailRecord) api.Status {
	switch {
	case current.acceptsToken(token) && !current.isShared():
		return api.Status_STATUS_OK
	case token == 0:
		return api.Status_STATUS_LEASE_HELD
	default:
		return api.Status_STATUS_LEASE_LOST
	}
}

// getGrowth returns the number of bytes that storing value in place of current adds.
func getGrowth(current *tailRecord, value []byte) int {
	if !current.exists() {
		return len(current.Key.Name) + len(value)
	}
	return len(value) - len(current.Value)
}

// getPutGrowth is getGrowth for setValue, which can also change the session.
func getPutGrowth(current *tailRecord, value, sessionKey []byte) int {
	if current.isLease() {
		return getGrowth(current, value)
	}
	return getGrowth(current, value) + len(sessionKey) - len(current.SessionKey)
}

func (e *Evaluator) put(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	if status := checkWrite(request, current); status != api.Status_STATUS_OK {
		return status
	}
	switch {
	case e.isReserved(current):
		return api.Status_STATUS_LEASE_HELD
	case current.hasLaterSession(request.SessionKey, request.SessionToken):
		response.Message = supersededSessionMessage
		return api.Status_STATUS_LEASE_LOST
	case current.isHolder():
		response.Message = sharedPutMessage
		return api.Status_STATUS_CONDITION_FAILED
	case !e.mayGrow && getPutGrowth(current, request.Value, request.SessionKey) > 0:
		return api.Status_STATUS_QUOTA_EXCEEDED
	}
	setValue(current, request.Value, request.SessionKey, request.SessionToken)
	describeLease(&current.Record, response)
	e.write(&current.Record, api.EventType_EVENT_TYPE_PUT)
	return api.Status_STATUS_OK
}

const sharedPutMessage = "a shared key has no value of its own: a holder sets its value with a renewal"

// setValue changes record as a put does. A lease keeps its session, and a plain record gets that of the put, or none.
func setValue(record *tailRecord, value, sessionKey []byte, sessionToken uint64) {
	if record.Value = value; !record.isLease() {
		record.SessionKey, record.SessionToken = sessionKey, sessionToken
	}
}

func (e *Evaluator) delete(request *api.Request, current *tailRecord, _ *api.Response) api.Status {
	if status := checkWrite(request, current); status != api.Status_STATUS_OK {
		e.acknowledgeRevocation(request, current)
		return status
	}
	if !current.exists() {
		return api.Status_STATUS_NOT_FOUND
	}
	e.deleteRecord(current)
	return api.Status_STATUS_OK
}

// deleteRecord deletes a plain record, or releases a lease.
func (e *Evaluator) deleteRecord(current *tailRecord) {
	if current.isLease() {
		e.endLease(current, api.EventType_EVENT_TYPE_RELEASE)
	} else {
		e.write(&records.Record{Key: current.Key, IsRemoved: true}, api.EventType_EVENT_TYPE_DELETE)
	}
}
