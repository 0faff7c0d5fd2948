package faulttest

func runFleetWithoutUDP(p *peak) {
	p.requireNoError(p.zones.BlockClientDatagrams())
	p.finishOverTCP(p.startLoad())
}

func runFleetUDPBlock(p *peak) {
	before := p.startLoad()
	p.addEvent("block the clients' UDP")
	p.requireNoError(p.zones.BlockClientDatagrams())
	p.finishOverTCP(before)
}

// finishOverTCP expects that the main job loses no lease in the TTL after before, and then sustains its rate.
// Its latency is not compared with that of before, because TCP takes more CPU time.
func (p *peak) finishOverTCP(before period) {
	p.sleep(p.ttl)
	after := p.observePeriod()
	p.sleep(2 * maxSustainedP99)
	p.stopMainJob()
	p.expectUnlessKnown(symptomSlowService, p.mainJob.isSustained(after, chooseForm(p.run, 0.75, fullGoodputShare)),
		"the rate was not sustained at the end: %+v", p.mainJob.measure(after))
	p.expectNoNeedlessFailover(p.mainJob.getPeriod())
	measured := p.mainJob.measure(period{before.end, after.end})
	p.addCount("failure_count", int(measured.FailureCount))
	p.addDuration("max_renewal_wait", measured.MaxWriteWait)
	p.addDuration("max_wait", measured.MaxWait)
}
