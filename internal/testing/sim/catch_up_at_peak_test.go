//go:build !race

package sim

import (
	"testing"
	"time"
)

func TestCatchUpAfterACutAtPeakDelaysNoCall(t *testing.T) {
	const cutDuration, catchUpDuration, maxP99 = 15 * time.Second, 5 * time.Second, 350 * time.Millisecond
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		options := getPeakOptions()
		options.handshakeScale = 0
		p := s.startPeak(options, zoneCount, zoneCount-1)
		p.startSustainedLoad()
		p.zones[0].setFault(pathFault{isCut: true}, p.zones[1])
		p.runFor(cutDuration)
		p.zones[0].setFault(pathFault{}, p.zones[1])
		cutEnd := p.now
		p.runFor(catchUpDuration)
		p.finishLoad(p.now)
		calls := p.statistics.summarize(cutEnd, cutEnd+catchUpDuration)
		wait, p99 := max(calls.maxRenewalWait, calls.maxReadWait), calls.getWaitPercentile(99)
		s.require(calls.failureCount == 0 && wait <= time.Second && p99 <= maxP99,
			"after the cut, %d calls failed, one waited %v and p99 was %v, expected none, at most 1s and at most %v",
			calls.failureCount, wait, p99, maxP99)
	}}, max(*seedCount, 1))
}
