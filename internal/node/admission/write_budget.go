package admission

import (
	"math"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// maxCommitDelay is the wait for a commit beyond which a partition takes fewer writes.
	maxCommitDelay = 200 * time.Millisecond
	// maxRenewalCommitDelay replaces it for the renewals of a connection with under lightConnectionBytes in flight.
	// Rejections would only add packets, until the next renewals of the same leases arrive.
	maxRenewalCommitDelay = api.DefaultTTL / 4
	lightConnectionBytes  = 16 << 10
	// maxAcquisitionCommitDelay does that for a new client's acquisitions, and leaves the rest of the delay to renewals.
	maxAcquisitionCommitDelay = maxRenewalCommitDelay / 2
	minWindowBytes            = 64 << 10
	maxWindowBytes            = math.MaxInt32
)

// WriteBudget bounds a partition's uncommitted entries by what its members' disks commit within maxCommitDelay,
// and their rate by what a new copy can follow.
// A fixed bound would let a slow disk queue writes for longer than clients wait. See journal/real-process-faults.md.
type WriteBudget struct {
	// limitBytes is 0 until the first delay.
	limitBytes int
	throttle   writeThrottle
	// admitted holds the entries whose responses are pending.
	admitted rankedBytes
	// delay was the longest wait for a commit at adjustedAt.
	delay, adjustedAt time.Duration
	// resumedAt is the end of the node's last pause, whose length says nothing about the load.
	resumedAt time.Duration
}

// isContended reports whether the window is at least half full. Only then are writes ranked.
func (w *WriteBudget) isContended(uncommittedBytes int) bool {
	return w.limitBytes != 0 && uncommittedBytes >= w.limitBytes/2
}

// admitWrite returns ticket with the rank of request, or the reason to reject it.
func (w *WriteBudget) admitWrite(ticket Ticket, request *api.Request, isRenewal, isDeferrable, isContended bool) (Ticket, Reason) {
	account, byteCount := ticket.account, request.SizeVT()
	if isContended {
		ticket.rank = rankWrite(account.getIdentityUsage().getByteCount()+byteCount, account.getByteCount()+byteCount, isRenewal)
		mayWait := isRenewal && w.delay < maxRenewalCommitDelay || isFirstAcquisition(request) && w.delay < maxAcquisitionCommitDelay
		isExempt := mayWait && account.getByteCount()+byteCount < lightConnectionBytes
		if !isExempt && w.admitted.countCompeting(ticket.rank) >= w.limitBytes {
			return ticket, ReasonCommitDelay
		}
	}
	if w.throttle.roundBytes != 0 && (!isRenewal || isDeferrable) && !w.throttle.admit(account, byteCount) {
		return ticket, ReasonCatchUp
	}
	return ticket, ReasonNone
}

// GetRenewalPause returns the time before which a rejected renewal should not be repeated. It is 0 unless those of light
// connections are rejected too, whose retries would multiply the node's packets.
func (w *WriteBudget) GetRenewalPause() time.Duration {
	if w.delay < maxRenewalCommitDelay {
		return 0
	}
	return maxRenewalCommitDelay / 2
}

// adjust shrinks the window by a quarter while delay exceeds maxCommitDelay, and otherwise grows it by an eighth.
func (w *WriteBudget) adjust(now, delay time.Duration, uncommittedBytes int) {
	w.delay, w.adjustedAt = delay, now
	if delay <= maxCommitDelay {
		w.limitBytes = min(w.limitBytes+w.limitBytes/8, maxWindowBytes)
		return
	}
	if w.limitBytes == 0 || uncommittedBytes < w.limitBytes {
		w.limitBytes = uncommittedBytes
	}
	w.limitBytes = max(w.limitBytes-w.limitBytes/4, minWindowBytes)
}

// Replication is what a WriteBudget reads of the owner's copy. replication.Copy implements and documents it.
type Replication interface {
	HasQuorum() bool
	GetWriteLimit() int
	GetUncommittedBytes() int
}

// Advance adapts the budget once in each controlInterval.
// oldestQueuedAt is the start of the longest wait for a commit, or now if nothing waits.
func (w *WriteBudget) Advance(now, oldestQueuedAt time.Duration, replication Replication) {
	if now-w.adjustedAt < controlInterval {
		return
	}
	if now-w.adjustedAt >= 2*controlInterval {
		w.resumedAt = now
	}
	w.throttle.advance(replication.GetWriteLimit())
	if !replication.HasQuorum() {
		// Fewer writes would not shorten the wait.
		w.limitBytes, w.delay, w.adjustedAt = 0, 0, now
		return
	}
	w.adjust(now, now-max(oldestQueuedAt, w.resumedAt), replication.GetUncommittedBytes())
}
