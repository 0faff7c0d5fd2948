package node

import (
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// See journal/mass-expiry.md.
const (
	// maintenanceBytes is the size that a node's unapplied entries of expiries share, and minMaintenanceBytes the
	// smallest share.
	maintenanceBytes    = 16 << 10
	minMaintenanceBytes = 512
	// The size grows in proportion to a commit's duration beyond shortCommitDuration, up to maxMaintenanceFactor times.
	shortCommitDuration  = 10 * time.Millisecond
	maxMaintenanceFactor = 16
	// maintenanceByteCost is the CPU time that each byte of such an entry takes on its three copies together.
	maintenanceByteCost = 100 * time.Nanosecond
	// maxMaintenanceDelay bounds the wait for background time.
	maxMaintenanceDelay = 50 * time.Millisecond
)

// maintenance is an owner's last entry of expiries or evictions.
type maintenance struct {
	// index is 0 once the entry is applied.
	index                      ids.LogIndex
	proposedAt, commitDuration time.Duration
}

// proposeMaintenance keeps one short entry in flight, so that requests pass between the entries of a mass expiry.
// Partitions share a size and not a queue, so one that cannot commit does not stop the others.
func (o *ownerState) proposeMaintenance(now, leaseTime time.Duration) {
	p, m, background := o.partition, &o.maintenance, &o.partition.shard.background
	if m.index > p.store.AppliedIndex() {
		return
	}
	if m.index != 0 {
		m.commitDuration = now - m.proposedAt
		o.endMaintenance()
	}
	if now-m.proposedAt < maxMaintenanceDelay && !background.MayRun() {
		return
	}
	factor := int(min(max(m.commitDuration/shortCommitDuration, 1), maxMaintenanceFactor))
	batchBytes := max(factor*maintenanceBytes/(int(p.set.maintenanceCount.Load())+1), minMaintenanceBytes)
	o.updateEvaluator()
	if entry := o.evaluator.NextMaintenanceEntry(leaseTime, batchBytes); entry != nil {
		m.index, m.proposedAt = p.copy.Propose(entry), now
		p.set.maintenanceCount.Add(1)
		background.Charge(time.Duration(len(entry)) * maintenanceByteCost)
	}
}

func (o *ownerState) endMaintenance() {
	if o.maintenance.index != 0 {
		o.maintenance.index = 0
		o.partition.set.maintenanceCount.Add(-1)
	}
}
