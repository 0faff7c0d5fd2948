package faulttest

import "time"

const clientOutageDuration = 5 * time.Second

// runFleetReconnectStorm has more clients than one process can have proxies for, so the nodes close their connections.
func runFleetReconnectStorm(r *run) {
	s := newFleetSetup()
	s.nodeCoreCount = s.NodeCount
	f := r.startFleet(s)
	f.ttl = max(f.ttl, 3*clientOutageDuration)
	spec := f.newJobSpec(chooseForm(r, 3000.0, 26_000), mainJobReadShare)
	spec.workerCount = chooseForm(r, 1000, 10_000)
	mainJob := f.startJob(spec)
	before := f.observePeriod()
	outage := period{start: f.setClientOutage(true)}
	f.sleep(clientOutageDuration)
	outage.end = f.setClientOutage(false)
	// A lease whose renewal did not get through has ended before this period.
	after := f.observeRecovery(outage.start + f.ttl - recoveryDelay)
	mainJob.stop()

	during, storm := mainJob.measure(outage), mainJob.measure(period{outage.end, after.end})
	f.expect(during.Goodput < spec.rate/10, "the goodput in the outage was %.0f, expected almost none", during.Goodput)
	f.expectUnlessKnown(symptomSlowService, storm.MaxWait <= maxOutage,
		"a call after the outage waited %v, expected at most %v", storm.MaxWait, maxOutage)
	f.expectRecovery("", mainJob, before, after)
	f.addDuration("reconnect_max_wait", storm.MaxWait)
	f.addCount("failure_count", int(during.FailureCount+storm.FailureCount))
}

func (r *run) setClientOutage(isActive bool) time.Duration {
	for _, id := range r.listNodes() {
		r.requireNoError(r.getChild(id).SetClientOutage(r.ctx, isActive))
	}
	return r.addEvent("set the outage of all clients to %v", isActive)
}
