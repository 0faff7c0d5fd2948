package sim

import (
	"fmt"
	"maps"
	"strings"
	"time"
)

// printTimeline describes each second from now until the load stops. CPU shares are the mean and the highest of the running nodes.
func (p *peak) printTimeline() {
	start, counters, lossCount, usages := p.now, maps.Clone(p.counters), p.lossCount, map[*machine]usage{}
	for _, m := range p.nodes {
		usages[m] = m.meteredUsage
	}
	p.schedule(time.Second, func() {
		if p.isStopped {
			return
		}
		var total usage
		var maxCPUTime time.Duration
		nodes, maxRequestCount, maxStepCount := filter(p.nodes, func(m *machine) bool { return m.process != nil }), 0, 0
		for _, m := range nodes {
			cpuTime := m.meteredUsage.cpuTime - usages[m].cpuTime
			total.cpuTime, maxCPUTime = total.cpuTime+cpuTime, max(maxCPUTime, cpuTime)
			total.handshakeTime += m.meteredUsage.handshakeTime - usages[m].handshakeTime
			maxRequestCount = max(maxRequestCount, m.process.processor.requests.Len())
			maxStepCount = max(maxStepCount, m.process.getMeter().countHandshakeSteps())
		}
		reasons := Counters{}
		for _, e := range p.listProposals(start, p.now) {
			reasons.add(strings.Join(filter(strings.Fields(e.reason), func(word string) bool { return !strings.ContainsAny(word, "0123456789") }), "_"), 1)
		}
		calls, percentTime := p.statistics.summarize(start, p.now), time.Duration(len(nodes))*time.Second/100
		fmt.Fprintf(p.options.timeline, "%3.0fs started=%d answered=%d lost_leases=%d cpu=%d%%/%d%% handshake_cpu=%d%% "+
			"max_queued_requests=%d max_queued_handshakes=%d handshakes=%v sent=%v received=%v epochs=%v\n",
			(start - p.start).Seconds(), calls.startCount, calls.answerCount, p.lossCount-lossCount,
			total.cpuTime/percentTime, maxCPUTime*100/time.Second, total.handshakeTime/percentTime, maxRequestCount, maxStepCount,
			p.counters.getIncreases(counters, "handshake."), p.counters.getIncreases(counters, "client.sent.OPERATION_"),
			p.counters.getIncreases(counters, "client.received.STATUS_"), reasons)
		p.printTimeline()
	})
}
