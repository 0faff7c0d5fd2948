package kv

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
)

// leaseDelayCheckpointInterval bounds the part of a lease delay that a restart or a snapshot transfer repeats.
const leaseDelayCheckpointInterval = 5 * time.Second

// leaseDelay is the serving time for which a partition starts no TTL and no term, because it lacks writes under which
// a holder may still act. A restore or an accepted loss begins it. See docs/internals/backup.md.
type leaseDelay struct {
	// remainingMs is replicated.
	remainingMs uint64
	// countedFrom is the time at which this copy learned remainingMs.
	countedFrom time.Duration
	// isSuspended is replicated, and stops the time from an accepted loss until every session has been revoked.
	// The holder of a lost attached lease has no deadline before that. See spec/session.pml.
	isSuspended bool
}

// extend makes the delay last at least delayMs from now.
func (d *leaseDelay) extend(delayMs uint64, now time.Duration) {
	if delayMs > 0 {
		d.remainingMs, d.countedFrom = max(d.remainingMs, delayMs), now
	}
}

func (d *leaseDelay) shorten(remainingMs uint64, now time.Duration) {
	if remainingMs < d.remainingMs {
		d.remainingMs, d.countedFrom = remainingMs, now
	}
}

func (d *leaseDelay) start(now time.Duration) {
	if d.isSuspended {
		d.isSuspended, d.countedFrom = false, now
	}
}

func (d *leaseDelay) isActive() bool { return d.remainingMs != 0 || d.isSuspended }

// getRemainingTime is negative if the entry that ends the delay is overdue.
func (d *leaseDelay) getRemainingTime(now time.Duration) time.Duration {
	if d.isSuspended {
		now = d.countedFrom
	}
	return time.Duration(d.remainingMs)*time.Millisecond - (now - d.countedFrom)
}

// GetLeaseDelayMs returns the remaining lease delay. It is at least 1 until the entry that ends the delay is applied.
func (s *Store) GetLeaseDelayMs(now time.Duration) uint64 {
	if !s.leaseDelay.isActive() {
		return 0
	}
	return uint64(max(s.leaseDelay.getRemainingTime(now).Milliseconds(), 1))
}

// IsLeaseDelaySuspended reports whether the lease delay waits for START_LEASE_DELAY.
func (s *Store) IsLeaseDelaySuspended() bool { return s.leaseDelay.isSuspended }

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
	if leaseDelayMs != 0 && e.store.lossVersion != 0 && !request.IsRestore && e.rejectLateExtension(response) {
		return
	}
	e.tailVersion = max(e.tailVersion, after)
	e.entry = append(e.entry, EncodeVersionFloor(e.getNextVersion(), leaseDelayMs)...)
	e.pendingRetentionFloor, e.leaseDelayVersion = e.getNextVersion(), e.getNextVersion()
	response.Version = uint64(e.getNextVersion())
}

// rejectLateExtension rejects the extension of an accepted loss's delay unless that is certain to last until it applies.
func (e *Evaluator) rejectLateExtension(response *api.Response) (isRejected bool) {
	switch {
	case e.leaseDelayVersion > e.store.version:
		response.Status, response.Message = api.Status_STATUS_OVERLOADED, "a change of the lease delay is uncommitted"
	case !e.store.leaseDelay.isActive():
		response.Status, response.Message = api.Status_STATUS_CONDITION_FAILED, "the lease delay has ended, so leases may have been granted"
	}
	return response.Status != api.Status_STATUS_OK
}

// shortenLeaseDelay needs no outcome, because a repetition changes nothing.
func (e *Evaluator) shortenLeaseDelay(request *api.Request, _ *api.Response) {
	if request.GetLeaseDelayMs() < e.store.GetLeaseDelayMs(e.now) {
		e.reportIntervention(LeaseDelayShortened, request)
		e.writeLeaseDelay(request.GetLeaseDelayMs())
	}
}

// startLeaseDelay needs no outcome, because a repetition changes nothing.
func (e *Evaluator) startLeaseDelay(request *api.Request, response *api.Response) {
	switch {
	case !e.store.leaseDelay.isSuspended:
	case ids.Version(request.AfterVersion) < e.store.jumpVersion:
		response.Status = api.Status_STATUS_CONDITION_FAILED
		response.Message = fmt.Sprintf("a loss was accepted at version %d, after after_version %d", e.store.jumpVersion, request.AfterVersion)
	default:
		e.reportIntervention(LeaseDelayStarted, request)
		e.entry, e.leaseDelayVersion = append(e.entry, byte(effectStartLeaseDelay)), e.getNextVersion()
	}
}

func (e *Evaluator) writeLeaseDelay(remainingMs uint64) {
	e.entry = appendArgumentEffect(e.entry, effectLeaseDelay, remainingMs)
	e.leaseDelayVersion = e.getNextVersion()
}

// advanceLeaseDelay adds the end of the lease delay, or a checkpoint of it, to the entry if either is due.
func (e *Evaluator) advanceLeaseDelay() {
	delay := &e.store.leaseDelay
	if !delay.isActive() || delay.isSuspended || e.leaseDelayVersion > e.store.version {
		return
	}
	switch remaining := delay.getRemainingTime(e.now); {
	case remaining <= -e.expiryMargin:
		e.writeLeaseDelay(0)
	case remaining > 0 && e.now-delay.countedFrom >= leaseDelayCheckpointInterval:
		e.writeLeaseDelay(uint64(remaining.Milliseconds()) + 1)
	}
}

// defersNamespaceLeases reports whether the leases of namespaces must outlast their deadlines. Their ends would pass locks on
// without a write, and the missing writes can have renewed them.
func (e *Evaluator) defersNamespaceLeases() bool {
	delay := &e.store.leaseDelay
	return delay.isSuspended || delay.isActive() && delay.getRemainingTime(e.now) > -e.expiryMargin
}

// isHeldBack reports whether the lease delay rejects request. That includes renewals, and repetitions with a stored
// outcome: a lease that this partition still has can have ended in the missing writes, and have had a successor.
// It also includes a read of an etcd lock's queue, whose first key can be an earlier one of a caller that now only waits.
func (e *Evaluator) isHeldBack(request *api.Request) bool {
	if !e.store.leaseDelay.isActive() || request.IsRestore {
		return false
	}
	return request.StartsTTL() || request.StartsTerm || request.Operation == api.Operation_OPERATION_NAMESPACE_READ && mvcc.ReadsQueue(request.Value)
}

func (e *Evaluator) rejectDuringLeaseDelay(response *api.Response) {
	response.Status = api.Status_STATUS_OVERLOADED
	if e.store.leaseDelay.isSuspended {
		response.Message = "no lease is granted or renewed: the lease delay of an accepted loss waits for `epochkv session revoke-all`"
		return
	}
	response.Message = fmt.Sprintf("no lease is granted or renewed for another %d ms: the lease delay follows a restore or an accepted loss",
		e.store.GetLeaseDelayMs(e.now))
}
