//go:build !race

package sim

import (
	"testing"
	"time"
)

// slowDownSurvivors gives one in twelve nodes, all outside lostZone, a share of their CPU time. restore ends that.
func (p *peak) slowDownSurvivors(lostZone *site, cpuShare float64) (restore func()) {
	survivors, slowCosts := filter(p.nodes, func(m *machine) bool { return m.site != lostZone }), newCosts(p.options.slowdown/cpuShare)
	for index := range len(p.nodes) / 12 {
		survivors[index*5].process.getMeter().costs = &slowCosts
	}
	return func() { slowCosts = freeCosts }
}

// newStragglerScenario loses a zone, with the controller's leader, at leadTime after some other nodes have slowed down.
func newStragglerScenario(cpuShare float64, leadTime time.Duration) peakScenario {
	const downtime, reliefTime = 25 * time.Second, 15 * time.Second
	return peakScenario{survivingZoneCount: zoneCount - 1, run: func(p *peak) {
		p.startSustainedLoad()
		zone := p.findLeader().site
		restore := p.slowDownSurvivors(zone, cpuShare)
		p.runFor(leadTime)
		lostAt := p.now
		for _, m := range p.listZone(zone) {
			m.cutPower(indefinitely)
		}
		p.faults = append(p.faults, zoneFault{zone, lostAt, lostAt + indefinitely})
		p.runFor(downtime)
		whole := p.finishLoad(p.now)
		restore()
		late := p.statistics.summarize(lostAt+reliefTime, lostAt+downtime)
		p.addFigure("late_p99", late.getWaitPercentile(99))
		p.expectRenewalsWithin(maxPeakRenewalWait, whole)
		p.expect(late.isSustained(maxSustainedP99), "%v after the loss, %d calls failed and p99 was %v, expected none and at most %v",
			reliefTime, late.failureCount, late.getWaitPercentile(99), maxSustainedP99)
	}}
}

func TestPeakZoneLossThatSaturatesAStraggler(t *testing.T) {
	runPeakScenario(t, newStragglerScenario(0.35, 0), t.Errorf)
}

func TestPeakZoneLossBesideASlowNode(t *testing.T) {
	runPeakScenario(t, newStragglerScenario(0.25, 12*time.Second), t.Errorf)
}
