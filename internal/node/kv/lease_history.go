package kv

import (
	"encoding/binary"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

const (
	// eventRevoke is the stored type of a RELEASE with is_revocation.
	eventRevoke = 0x80 | api.EventType_EVENT_TYPE_RELEASE
	// The log of ended leases has 1/endedLeaseBudgetDivisor of the history budget, in addition to it.
	endedLeaseBudgetDivisor = 4
)

// logEndedLease logs the removal or the transfer of the encoded record old, if that is a lease. Its start time and its
// end time become the record's value.
func (s *Store) logEndedLease(event api.EventType, actor, old []byte, startTime records.StartTime) {
	var lease records.Record
	if lease.MustDecode(old); lease.TTLMs == 0 || lease.Key.Space != records.SpaceUser && !isHolderKey(lease.Key) {
		return
	}
	if event == api.EventType_EVENT_TYPE_ACQUIRE {
		event = api.EventType_EVENT_TYPE_RELEASE
	}
	lease.SetActor(actor)
	lease.Key, lease.Value, lease.Version, lease.IsRemoved = records.Key{Name: lease.Key.Name}, nil, s.version, true
	s.encoded = binary.AppendUvarint(lease.Encode(s.encoded[:0]), uint64(startTime))
	s.encoded = binary.AppendUvarint(s.encoded, uint64(s.entryTimeMs))
	s.history.endedLeases.add(storedEvent{version: s.version, kind: event, encoded: s.encoded}, 0)
}

// addEvent adds an event with a stored type to the results.
func (e *Evaluator) addEvent(storedType api.EventType, record *records.Record) *api.Event {
	event := e.results.events.take()
	event.Record = e.results.records.take()
	setEvent(event, storedType, record)
	return event
}

// setEvent makes event, which must have a Record, alias record.
func setEvent(event *api.Event, storedType api.EventType, record *records.Record) {
	if event.Type = storedType; storedType == eventRevoke {
		event.Type, event.IsRevocation = api.EventType_EVENT_TYPE_RELEASE, true
	}
	setResult(event.Record, record)
}

// findNewest returns the events of key, newest first. It stops once it has at least count.
func (l *eventLog) findNewest(key records.Key, count int) (found []storedEvent) {
	filter := blockFilter{log: l, name: key.Name}
	for index := l.blocks.Len() - 1; index >= 0 && len(found) < count; index-- {
		if !filter.mayMatch(index) {
			continue
		}
		newerCount := len(found)
		for rest := l.blocks.At(index).data; len(rest) > 0; {
			var event storedEvent
			if event, rest = decodeEvent(rest); key.Matches(event.encoded) {
				found = append(found, event)
			}
		}
		slices.Reverse(found[newerCount:])
	}
	return found
}

// answerLeaseHistory reads the committed state.
func (e *Evaluator) answerLeaseHistory(read *query, response *api.Response) (isFinal bool) {
	key, log := records.Key{Name: read.key}, &e.store.history.endedLeases
	ended := log.findNewest(key, api.MaxLeaseHistoryLength+1)
	response.HasMore = log.floor != 0 || len(ended) > api.MaxLeaseHistoryLength

	var lease tailRecord
	var encoded []byte
	lease.slot, encoded = e.store.table.Find(key)
	if encoded != nil {
		lease.MustDecode(encoded)
	}
	if lease.isLease() {
		e.addCurrentLease(&lease)
	} else if lease.isShared() {
		e.addHolderEvents(read.key, response)
	}
	for _, stored := range ended[:min(len(ended), api.MaxLeaseHistoryLength)] {
		lease.MustDecode(stored.encoded)
		fields := codec.NewReader(lease.Value)
		startTime, times := records.StartTime(fields.ReadUvarint()), e.results.leaseTimes.take()
		times.EndedAtMs = int64(fields.ReadUvarint())
		setAge(times, startTime, times.EndedAtMs)
		result := e.addEvent(stored.kind, &lease.Record).Record
		result.Value, result.LeaseTimes = nil, times
	}
	response.Events = e.results.events.getAll()
	return true
}

func (e *Evaluator) addCurrentLease(lease *tailRecord) {
	result := e.addEvent(api.EventType_EVENT_TYPE_ACQUIRE, &lease.Record).Record
	result.Value, result.LeaseTimes = nil, e.getLeaseTimes(lease, e.readWallTime())
}
