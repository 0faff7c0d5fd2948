package sim

import (
	"math"
	"time"
)

const (
	// slotDuration is the resolution of callStatistics.
	slotDuration = 250 * time.Millisecond
	// The upper bounds of the buckets of waits grow from minBucketWait by bucketRatio.
	minBucketWait = 100 * time.Microsecond
	bucketRatio   = 1.1
	bucketCount   = 150
)

// callStatistics summarizes any number of calls in constant memory for each slotDuration of the simulation's time.
type callStatistics struct{ slots []callSummary }

// callSummary describes the calls that started in a period. Only answerCount and finishCount count by the end of a call.
type callSummary struct {
	duration                           time.Duration
	startCount, endCount, failureCount int
	answerCount, finishCount           int
	renewalFailureCount                int
	maxRenewalWait, maxReadWait        time.Duration
	// waitCounts has a failed call in its last bucket.
	waitCounts [bucketCount]int
}

type callKind uint8

const (
	callRead callKind = iota
	callRenewal
	callAcquisition
)

func (c *callStatistics) getSlot(at time.Duration) *callSummary {
	for int(at/slotDuration) >= len(c.slots) {
		c.slots = append(c.slots, callSummary{duration: slotDuration})
	}
	return &c.slots[at/slotDuration]
}

func (c *callStatistics) recordEnd(kind callKind, start, end time.Duration, isAnswered bool) {
	wait, bucket := end-start, bucketCount-1
	c.getSlot(end).finishCount++
	if isAnswered {
		c.getSlot(end).answerCount++
		bucket = min(bucket, int(math.Ceil(math.Log(float64(max(wait, minBucketWait))/float64(minBucketWait))/math.Log(bucketRatio))))
	}
	slot := c.getSlot(start)
	slot.endCount++
	slot.waitCounts[bucket]++
	if !isAnswered {
		slot.failureCount++
	}
	switch kind {
	case callRead:
		slot.maxReadWait = max(slot.maxReadWait, wait)
	case callRenewal:
		if slot.maxRenewalWait = max(slot.maxRenewalWait, wait); !isAnswered {
			slot.renewalFailureCount++
		}
	}
}

// summarize covers the slots from that of start until before that of end.
func (c *callStatistics) summarize(start, end time.Duration) (sum callSummary) {
	for at := start.Truncate(slotDuration); at < end.Truncate(slotDuration); at += slotDuration {
		slot := c.getSlot(at)
		sum.duration += slot.duration
		sum.startCount += slot.startCount
		sum.endCount += slot.endCount
		sum.failureCount += slot.failureCount
		sum.answerCount += slot.answerCount
		sum.finishCount += slot.finishCount
		sum.renewalFailureCount += slot.renewalFailureCount
		sum.maxRenewalWait, sum.maxReadWait = max(sum.maxRenewalWait, slot.maxRenewalWait), max(sum.maxReadWait, slot.maxReadWait)
		for bucket, count := range slot.waitCounts {
			sum.waitCounts[bucket] += count
		}
	}
	return sum
}

// getLowestShareOfBest returns the lowest ratio of a second's answers to the most of an earlier one. It limits that
// maximum to offeredRate, which a backlog can exceed, and to the calls that were active in the second.
func (c *callStatistics) getLowestShareOfBest(start, end time.Duration, offeredRate int) float64 {
	lowestShare, bestCount, activeCount := 1.0, 0, 0
	for at := start; at < end; at += time.Second {
		second := c.summarize(at, at+time.Second)
		activeCount += second.startCount
		if expectedCount := min(bestCount, offeredRate, activeCount); expectedCount > 0 {
			lowestShare = min(lowestShare, float64(second.answerCount)/float64(expectedCount))
		}
		bestCount, activeCount = max(bestCount, second.answerCount), activeCount-second.finishCount
	}
	return lowestShare
}

// getWaitPercentile returns the upper bound of a bucket. It counts a failed or unfinished call as one that has timed out.
func (s *callSummary) getWaitPercentile(percent int) time.Duration {
	bucket := 0
	for count := s.waitCounts[0]; count*100 < s.startCount*percent && bucket < bucketCount-1; count += s.waitCounts[bucket] {
		bucket++
	}
	return min(time.Duration(float64(minBucketWait)*math.Pow(bucketRatio, float64(bucket))).Round(minBucketWait), fleetCallTimeout)
}

// isSustained reports whether no call has failed, the goodput was the rate of the starts, and p99 was within maxP99.
func (s *callSummary) isSustained(maxP99 time.Duration) bool {
	return s.failureCount == 0 && s.getWaitPercentile(99) <= maxP99 &&
		float64(s.answerCount) >= fullGoodputShare*float64(s.startCount)
}
