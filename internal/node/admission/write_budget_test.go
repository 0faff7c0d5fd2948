package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// offerWrites keeps the window full for duration, on a disk that commits bytesPerSecond, and returns the longest delay of the last second.
func offerWrites(w *WriteBudget, bytesPerSecond int, duration time.Duration) (longest time.Duration) {
	const offeredBytes = 64 << 20
	for elapsed := time.Duration(0); elapsed < duration; elapsed += controlInterval {
		queuedBytes := offeredBytes
		if w.limitBytes != 0 {
			queuedBytes = min(queuedBytes, w.limitBytes)
		}
		delay := time.Duration(queuedBytes) * time.Second / time.Duration(bytesPerSecond)
		if elapsed >= duration-time.Second {
			longest = max(longest, delay)
		}
		w.adjust(elapsed, delay, queuedBytes)
	}
	return longest
}

func TestWriteWindowFollowsDiskThroughput(t *testing.T) {
	var w WriteBudget
	for _, bytesPerSecond := range []int{2 << 20, 100 << 20, 1 << 20} {
		if delay := offerWrites(&w, bytesPerSecond, 6*time.Second); delay < maxCommitDelay/2 || delay > 2*maxCommitDelay {
			t.Errorf("at %d bytes a second the longest delay is %v, expected about %v", bytesPerSecond, delay, maxCommitDelay)
		}
	}
}

// countAdmittedRenewals offers renewals of 1 KiB from sourceCount connections to a partition whose commits take delay.
func countAdmittedRenewals(ledger *Ledger[int], delay time.Duration, sourceCount int) (count int) {
	const renewalBytes = 1 << 10
	c, partition := ledger.NewController(), Partition{Budget: &WriteBudget{}, UncommittedBytes: minWindowBytes}
	partition.Budget.adjust(0, delay, minWindowBytes)
	for index := range 1000 {
		renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Value: make([]byte, renewalBytes)}
		if ticket, reason := c.Admit(index%sourceCount, renewal, &partition); reason == ReasonNone {
			c.Charge(ticket, partition.Budget, 0, renewalBytes, 1)
			count++
		}
	}
	return count
}

func TestRenewalsOfLightConnectionsWaitForCommitsUpToALimit(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		for _, test := range []struct {
			delay                 time.Duration
			sourceCount, expected int
		}{{time.Second, 1000, 1000}, {maxRenewalCommitDelay, 1000, 64}, {time.Second, 1, 64}} {
			ledger, now := NewLedger[int](Limits{MaxPendingCount: 1 << 20, MaxPendingBytes: 1 << 30}), time.Duration(0)
			if isOverloaded {
				runClosedLoop(ledger, &now, 20)
			}
			if count := countAdmittedRenewals(ledger, test.delay, test.sourceCount); count != test.expected {
				t.Errorf("%+v, overloaded %t: %d renewals were admitted", test, isOverloaded, count)
			}
		}
	}
}

func TestRejectedRenewalPausesOnlyIfLightConnectionsAreRejected(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{time.Second: 0, maxRenewalCommitDelay: 2500 * time.Millisecond} {
		var w WriteBudget
		if w.adjust(0, delay, minWindowBytes); w.GetRenewalPause() != expected {
			t.Errorf("commits take %v: the pause is %v, expected %v", delay, w.GetRenewalPause(), expected)
		}
	}
}
