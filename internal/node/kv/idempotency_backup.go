package kv

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

func (e *Evaluator) listIdempotencyKeys(read *query, response *api.Response) {
	previous := records.Key{Space: records.SpaceIdempotency, Name: read.startAfter, Number: read.startAfterHash}
	table, results, pageBytes := e.store.table, &e.results.records, 0
	for slot := range table.Ascend(previous) {
		key := records.DecodeKey(table.Get(slot))
		if key.Space != previous.Space {
			break
		}
		if key.Compare(previous) == 0 {
			continue
		}
		if response.HasMore = results.usedCount >= read.limit || pageBytes >= maxPageBytes; response.HasMore {
			break
		}
		result := results.take()
		result.Key, result.IdempotencyHash = key.Name, new(key.Number)
		pageBytes += result.SizeVT()
	}
	response.Records = results.getAll()
}

// restoreIdempotencyKey makes a repetition unknown, because the versions and tokens of the original outcome are void.
// It needs no outcome of its own, since repeating it changes nothing.
func (e *Evaluator) restoreIdempotencyKey(request *api.Request, response *api.Response) {
	key := records.Key{Space: records.SpaceIdempotency, Name: request.Key, Number: request.IdempotencyHash}
	var stored tailRecord
	e.lookUp(key, &stored)
	switch {
	case stored.exists():
	case !e.hasReserve():
		response.Status = api.Status_STATUS_QUOTA_EXCEEDED
		e.describeFailure(request.Key, 0, response)
	default:
		outcome := marshalResponse(&api.Response{Status: api.Status_STATUS_OUTCOME_EXPIRED})
		e.writeRetained(&records.Record{Key: key, Value: outcome})
	}
}
