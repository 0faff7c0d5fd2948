package faulttest

import (
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	returningCopyCount = 2048
	absenceDuration    = 10 * time.Second
	maxReturnWait      = time.Second
	// balancingEndDelay is the time without a handover after which balancing has ended. It is twice the longest interval of its rounds.
	balancingEndDelay = 10 * time.Second
)

// runNodeReturn measures the waits from the restart of a killed node until it owns its share again.
func runNodeReturn(r *run) {
	s := newFleetSetup()
	// On shared cores, the recovery of the returning node would take the CPU time of the others.
	s.PartitionCount, s.nodeCoreCount, s.separatesNodes = returningCopyCount, s.NodeCount, true
	f := r.startFleet(s)
	capacity := f.measureCapacity(initialRates[interfaceNative]/3, mainJobReadShare, nil)
	mainJob := f.startJob(f.newJobSpec(0.7*capacity, mainJobReadShare))
	before, id := f.observePeriod(), f.listNodes()[1]
	absence := period{start: f.kill(id)}
	f.sleep(chooseForm(r, absenceDuration/2, absenceDuration))
	absence.end = f.readClock()
	f.restart(id)
	during := period{absence.end, f.waitForReturn(id)}
	after := f.observeRecovery(during.end)
	mainJob.stop()

	// A client learns of a handover only with its next request, so the measurement includes the recovery.
	measured := mainJob.measure(period{during.start, after.end})
	// The short form detects only a collapse, because capacity varies on a shared machine.
	maxWait := chooseForm(r, f.ttl/2, maxReturnWait)
	f.expectUnlessKnown(symptomSlowService, measured.FailureCount == 0 && measured.MaxWait <= maxWait,
		"the return caused %d failures and a wait of %v, expected none and at most %v", measured.FailureCount, measured.MaxWait, maxWait)
	f.expectRecovery("", mainJob, before, after)
	f.addDuration("return_time", during.end-during.start)
	f.addDuration("return_p99", measured.P99)
	f.addDuration("return_max_wait", measured.MaxWait)
	f.addDuration("failover_max_wait", mainJob.measure(absence).MaxWait)
}

// waitForReturn waits until the node id owns its share of the partitions, or until balancing has ended and id serves its share
// of the requests. The reads are skewed, and balancing gives no node over 1.1 times the mean load. It returns the time of the last handover.
func (r *run) waitForReturn(id string) (changedAt time.Duration) {
	ownerCount, wasSlow := -1, false
	hasReturned := r.waitWithin(settleTimeout, func() bool {
		node := r.getNode(id)
		wasSlow = wasSlow || node.IsSlow
		if count := int(node.OwnerCount); count != ownerCount {
			ownerCount, changedAt = count, r.readClock()
		}
		return ownerCount >= r.setup.PartitionCount/r.setup.NodeCount ||
			r.readClock()-changedAt >= balancingEndDelay && servesLoadShare(r.listPartitions(), id, r.setup.NodeCount)
	})
	r.addCount("returned_partition_count", ownerCount)
	// The known issue is a late return. Only a slow node's probation explains that none has begun.
	r.require(ownerCount > 0 || wasSlow, "%v after its start, %s owns no partition, and has never counted as slow", settleTimeout, id)
	r.expectUnlessKnown(symptomSlowService, hasReturned, "%v after its start, %s lacks its share: {%v}", settleTimeout, id, r.getNode(id))
	if !hasReturned {
		return r.readClock()
	}
	return changedAt
}

// servesLoadShare reports whether the partitions that id owns have at least the mean request rate of nodeCount nodes.
func servesLoadShare(partitions []*wire.PartitionStatus, id string, nodeCount int) bool {
	var ownedRate, totalRate uint64
	for _, partition := range partitions {
		totalRate += partition.RequestsPerSecond
		if partition.Owner == id {
			ownedRate += partition.RequestsPerSecond
		}
	}
	return ownedRate > 0 && ownedRate*uint64(nodeCount) >= totalRate
}
