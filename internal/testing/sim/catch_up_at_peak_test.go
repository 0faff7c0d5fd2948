//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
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

// addJitter pauses each running node for a moment, again and again, as a busy host does.
func (p *peak) addJitter() {
	const pauseDuration, meanInterval = 12 * time.Millisecond, 100 * time.Millisecond
	p.schedule(p.drawDelay(meanInterval/time.Duration(len(p.nodes))), func() {
		if m := pick(p.random, p.nodes...); m.process != nil {
			m.pause(pauseDuration, false)
		}
		if !p.isStopped {
			p.addJitter()
		}
	})
}

// The zone returns just after its repair has begun, which the size of the partitions makes slow.
func TestZoneWithMuchDataReturnsSoonToBusyNodes(t *testing.T) {
	const repairDelay, downtime, maxReturnTime = 15 * time.Second, 17 * time.Second, 20 * time.Second
	const recordCount, valueBytes = 2000, 32 << 10
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		options := getPeakOptions()
		options.handshakeScale, options.partitionCount, options.policy.RepairDelay = 0, 24, repairDelay
		p, writer := s.startPeak(options, zoneCount, zoneCount-1), s.addClient()
		newWrite := func(index int) *api.Request {
			request := s.newPutRequest(formatBulkKey(index))
			request.Value = append(request.Value, make([]byte, valueBytes)...)
			return request
		}
		for index := range recordCount {
			s.requireAnswer(writer, newWrite(index))
		}
		p.addJitter()
		zone := p.powerOffLeaderZone(downtime)
		for index := 0; p.now < p.start+downtime; index++ {
			writer.startCall(newWrite(index), maxOutage)
			p.runFor(50 * time.Millisecond)
		}
		returnedAt := p.now
		p.waitForRepair(zone)
		returnTime := p.now - returnedAt
		p.finishLoad(p.now)
		calls := p.statistics.summarize(returnedAt, returnedAt+returnTime)
		repairCount := len(filter(p.listProposals(returnedAt, p.now), func(e epochProposal) bool { return strings.HasPrefix(e.reason, "repair") }))
		t.Logf("RESULT return=%v repairs=%d renewal_wait=%v p99=%v", returnTime, repairCount, calls.maxRenewalWait, calls.getWaitPercentile(99))
		s.require(returnTime <= maxReturnTime && repairCount <= 1 && calls.failureCount == 0 && calls.maxRenewalWait <= time.Second,
			"the return took %v and %d repairs, %d calls failed and a renewal waited %v, expected at most %v, 1, 0 and 1s",
			returnTime, repairCount, calls.failureCount, calls.maxRenewalWait, maxReturnTime)
	}}, max(*seedCount, 1))
}
