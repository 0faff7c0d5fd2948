package faulttest

import "time"

const (
	returningCopyCount = 2048
	absenceDuration    = 10 * time.Second
	maxReturnWait      = time.Second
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
	f.waitForFairShare(id)
	during := period{absence.end, f.readClock()}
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
