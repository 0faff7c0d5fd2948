package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/audit/trace"
)

const failoverBound = 10 * time.Second

func hasOverlap(episodes []trace.Episode, begin, end trace.Time) bool {
	return slices.ContainsFunc(episodes, func(episode trace.Episode) bool { return episode.Begin <= end && episode.End >= begin })
}

// getLongestGap returns the longest part of the period from begin to end that overlaps none of the sorted episodes.
func getLongestGap(episodes []trace.Episode, begin, end trace.Time) (longest trace.Time) {
	for _, episode := range episodes {
		if episode.Begin < end && episode.End > begin {
			longest, begin = max(longest, episode.Begin-begin), episode.End
		}
	}
	return max(longest, end-begin)
}

// checkAvailability requires an answer to every call within failoverBound. Each interface retries for longer than
// that, so a call that fails earlier is a violation too.
func (c *checker) checkAvailability() {
	batchKeys := map[uint64][]string{}
	for _, operation := range c.trace.Operations {
		if operation.BatchID != 0 {
			batchKeys[operation.BatchID] = append(batchKeys[operation.BatchID], operation.Request.Key)
		}
	}
	for _, operation := range c.trace.Operations {
		if operation.IsBounded && operation.Request.Kind != trace.Hold {
			c.checkWait(operation, append([]string{operation.Request.Key}, batchKeys[operation.BatchID]...))
		}
	}
}

// checkWait checks a call that returns once the partitions of all keys have answered.
func (c *checker) checkWait(operation *trace.Operation, keys []string) {
	exempt := c.getExemptEpisodes(operation.Call, operation.Return, operation.Gateway, keys...)
	if hasOverlap(c.episodes, operation.Call, operation.Return) {
		c.Counts["bounded calls in episodes"]++
	}
	mayBeBroken := c.mayHaveBrokenStream(operation)
	if len(exempt) > 0 || mayBeBroken {
		c.Counts["bounded calls with an exemption"]++
	}
	if mayBeBroken {
		return
	}
	wait := getLongestGap(exempt, operation.Call, operation.Return)
	if operation.Result.LongestPage != 0 {
		wait = min(wait, operation.Result.LongestPage)
	}
	c.LongestWait = max(c.LongestWait, wait)
	if wait > failoverBound {
		c.addViolation("failover-bound", fmt.Sprintf("a call waited for %v", wait), operation)
	} else if !operation.Result.Outcome.IsFinal() && len(exempt) == 0 {
		c.addViolation("failed-request", "a call failed although its partition had a quorum", operation)
	}
}
