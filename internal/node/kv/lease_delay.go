package kv

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// leaseDelayCheckpointInterval bounds the part of a lease delay that a restart or a snapshot transfer repeats.
const leaseDelayCheckpointInterval = 5 * time.Second

// leaseDelay is the serving time for which a partition starts no TTL and no term, because it lacks writes under which
// a holder may still act. A restore or an accepted loss begins it. See docs/internals/backup.md.
type leaseDelay struct {
	// remainingMs is replicated. It is 0 if there is no delay.
	remainingMs uint64
	// countedFrom is the time at which this copy learned remainingMs.
	countedFrom time.Duration
}

// extend makes the delay last at least delayMs from now.
func (d *leaseDelay) extend(delayMs uint64, now time.Duration) {
	if delayMs > 0 {
		*d = leaseDelay{max(d.remainingMs, delayMs), now}
	}
}

func (d *leaseDelay) shorten(remainingMs uint64, now time.Duration) {
	if remainingMs < d.remainingMs {
		*d = leaseDelay{remainingMs, now}
	}
}

func (d *leaseDelay) isActive() bool { return d.remainingMs != 0 }

// getRemainingTime is negative if the entry that ends the delay is overdue.
func (d *leaseDelay) getRemainingTime(now time.Duration) time.Duration {
	return time.Duration(d.remainingMs)*time.Millisecond - (now - d.countedFrom)
}

// GetLeaseDelayMs returns the remaining lease delay. It is at least 1 until the entry that ends the delay is applied.
func (s *Store) GetLeaseDelayMs(now time.Duration) uint64 {
	if !s.leaseDelay.isActive() {
		return 0
	}
	return uint64(max(s.leaseDelay.getRemainingTime(now).Milliseconds(), 1))
}

// EncodeVersionFloor returns an entry that raises the version to floor if it is lower, and extends the lease delay to
// leaseDelayMs. It needs ids.ClusterVersion4.
func EncodeVersionFloor(floor ids.Version, leaseDelayMs uint64) []byte {
	return binary.AppendUvarint(EncodeVersionJump(floor, 0), leaseDelayMs)
}

// raiseVersion needs no outcome, because a repetition only raises what it has raised before.
func (e *Evaluator) raiseVersion(request *api.Request, response *api.Response) {
	after, leaseDelayMs := ids.Version(request.AfterVersion), request.GetLeaseDelayMs()
	if after <= e.tailVersion && leaseDelayMs == 0 {
		e.dependency = e.tailVersion
		response.Version = uint64(e.tailVersion)
		return
	}
	e.tailVersion = max(e.tailVersion, after)
	e.entry = append(e.entry, EncodeVersionFloor(e.getNextVersion(), leaseDelayMs)...)
	e.pendingRetentionFloor, e.leaseDelayVersion = e.getNextVersion(), e.getNextVersion()
	response.Version = uint64(e.getNextVersion())
}

// shortenLeaseDelay needs no outcome, because a repetition changes nothing.
func (e *Evaluator) shortenLeaseDelay(request *api.Request, _ *api.Response) {
	if request.GetLeaseDelayMs() < e.store.GetLeaseDelayMs(e.now) {
		e.reportIntervention(LeaseDelayShortened, request)
		e.writeLeaseDelay(request.GetLeaseDelayMs())
	}
}

func (e *Evaluator) writeLeaseDelay(remainingMs uint64) {
	e.entry = appendArgumentEffect(e.entry, effectLeaseDelay, remainingMs)
	e.leaseDelayVersion = e.getNextVersion()
}

// advanceLeaseDelay adds the end of the lease delay, or a checkpoint of it, to the entry if either is due.
func (e *Evaluator) advanceLeaseDelay() {
	delay := &e.store.leaseDelay
	if !delay.isActive() || e.leaseDelayVersion > e.store.version {
		return
	}
	switch remaining := delay.getRemainingTime(e.now); {
	case remaining <= -e.expiryMargin:
		e.writeLeaseDelay(0)
	case remaining > 0 && e.now-delay.countedFrom >= leaseDelayCheckpointInterval:
		e.writeLeaseDelay(uint64(remaining.Milliseconds()) + 1)
	}
}

// isHeldBack reports whether the lease delay rejects request. That includes renewals, and repetitions with a stored
// outcome: a lease that this partition still has can have ended in the missing writes, and have had a successor.
func (e *Evaluator) isHeldBack(request *api.Request) bool {
	return e.store.leaseDelay.isActive() && (request.StartsTTL() || request.StartsTerm) && !request.IsRestore
}

func (e *Evaluator) rejectDuringLeaseDelay(response *api.Response) {
	response.Status = api.Status_STATUS_OVERLOADED
	response.Message = fmt.Sprintf("no lease is granted or renewed for another %d ms: the lease delay follows a restore or an accepted loss",
		e.store.GetLeaseDelayMs(e.now))
}
