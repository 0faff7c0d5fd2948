package kv

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// LeaseIncident is an event that an operator should be able to see.
type LeaseIncident uint8

// The incidents.
const (
	LeaseExpired LeaseIncident = iota
	LeaseRevoked
	// LeaseRenewedLate is a renewal with less than 1/lateRenewalDivisor of the TTL remaining.
	LeaseRenewedLate
	// FenceReset and the following come with a record that has only a key and an actor.
	FenceReset
	LeaseDelayShortened
	LeaseDelayStarted
	// LeaseIncidentCount is the number of kinds of incident.
	LeaseIncidentCount
)

const lateRenewalDivisor = 4

// LeaseMonitor connects an Evaluator with the diagnostics of its node. No decision depends on it.
type LeaseMonitor interface {
	ReadWallClock() time.Time
	// ObserveIncident is called when the entry is appended, before it commits. It must not retain lease.
	ObserveIncident(incident LeaseIncident, lease *records.Record, remaining time.Duration)
}

// SetLeaseMonitor makes the evaluator report incidents, and record the times at which leases start and end.
func (e *Evaluator) SetLeaseMonitor(monitor LeaseMonitor) { e.monitor = monitor }

func (e *Evaluator) reportIncident(incident LeaseIncident, lease *tailRecord) {
	if e.monitor != nil {
		record := lease.Record // The copy keeps lease on its caller's stack.
		e.monitor.ObserveIncident(incident, &record, e.getRemainingTTL(lease))
	}
}

func (e *Evaluator) reportIntervention(incident LeaseIncident, request *api.Request) {
	subject := tailRecord{Record: records.Record{Key: records.Key{Name: request.Key}}}
	subject.SetActor([]byte(request.Actor))
	e.reportIncident(incident, &subject)
}

// getRemainingTTL returns the whole TTL for a pending lease, and for an attached one.
func (e *Evaluator) getRemainingTTL(lease *tailRecord) time.Duration {
	if isAttached(&lease.Record) {
		return lease.getTTL()
	}
	return max(min(e.store.table.GetDeadline(lease.slot)-e.now, lease.getTTL()), 0)
}

// IsRecentlyRenewed reports whether the key name, or its holder with token, is a lease that has used under a sixteenth of its TTL.
func (e *Evaluator) IsRecentlyRenewed(name []byte, token uint64, now time.Duration) bool {
	e.beginCall(now)
	var lease tailRecord
	e.lookUpLease(name, token, &lease)
	return lease.isLease() && !isUnrenewedGrant(&lease.Record) && e.getRemainingTTL(&lease) > lease.getTTL()-lease.getTTL()/16
}

func (e *Evaluator) isRenewalLate(lease *tailRecord) bool {
	return e.getRemainingTTL(lease) < lease.getTTL()/lateRenewalDivisor && !isUnrenewedGrant(&lease.Record) && lease.SessionToken == 0
}

// writeWallTime sets the time of the entry's further effects.
func (e *Evaluator) writeWallTime() {
	if e.monitor != nil && !e.hasWallTime {
		e.entry = appendArgumentEffect(e.entry, effectWallTime, uint64(e.readWallTime()))
		e.hasWallTime = true
	}
}

// readWallTime returns the Unix time in milliseconds, or 0 without a monitor.
func (e *Evaluator) readWallTime() int64 {
	if e.monitor == nil {
		return 0
	}
	return max(e.monitor.ReadWallClock().UnixMilli(), 0)
}

// getLeaseTimes describes a lease at the Unix time nowMs.
func (e *Evaluator) getLeaseTimes(lease *tailRecord, nowMs int64) *api.LeaseTimes {
	slot := lease.slot
	if slot == records.NoSlot {
		slot = e.store.findLease(lease.Key, lease.Token)
	}
	times := e.results.leaseTimes.take()
	if !isAttached(&lease.Record) {
		times.RemainingMs = uint32(e.getRemainingTTL(lease).Milliseconds())
	}
	setAge(times, e.store.table.GetStartTime(slot), nowMs)
	return times
}

// findLease returns the slot of the lease with key and token, or records.NoSlot.
func (s *Store) findLease(key records.Key, token uint64) records.Slot {
	slot, encoded := s.table.Find(key)
	if encoded == nil || uint64(records.GetVersion(encoded)) < token {
		return records.NoSlot
	}
	return slot
}

func setAge(times *api.LeaseTimes, startTime records.StartTime, endMs int64) {
	if startTime != 0 {
		times.AcquiredAtMs = time.Unix(int64(startTime), 0).UnixMilli()
		times.AgeMs = max(endMs-times.AcquiredAtMs, 0)
	}
}
