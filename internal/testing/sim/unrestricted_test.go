//go:build !race

package sim

import (
	"cmp"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// lateServicePattern matches the failures of requireService and stopLoad.
var lateServicePattern = regexp.MustCompile(`no progress: (service took|\S+ got no answer to .*OPERATION_PUT|waited \S+ for the workers' last calls)`)

// isServingBacklog reports whether the cluster has answered many long-waiting calls within maxOutage, and one in the last second.
func (s *simulation) isServingBacklog() bool {
	answered := filter(s.recorder.operations, func(o history.Operation) bool {
		return o.Kind != history.KindHold && o.Outcome.IsAnswer() && o.Return >= s.now-maxOutage && o.Return-o.Call > time.Second
	})
	return len(answered) >= maxBacklogCount && answered[len(answered)-1].Return >= s.now-time.Second
}

// finishAfterBacklog makes the final checks of a run that late service has ended, so that the known issue excuses none of them.
func (s *simulation) finishAfterBacklog() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("at %v: %v", s.now, cause)
		}
	}()
	s.isLoadStopped = true
	s.waitUntil(settleTimeout, "the end of the backlog", func() bool { return s.activeCallCount == 0 })
	s.finish()
	return nil
}

func TestServiceResumesAfterRandomFaultsUnderUnrestrictedLoad(t *testing.T) {
	t.Parallel()
	issue := xfail.MarkIntermittent(t)
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, 100); seed++ {
		var finished *simulation
		err := Run(Scenario{run: func(s *simulation) {
			s.isUnrestricted, finished = true, s
			runRandom(s)
		}}, seed, nil).Err
		switch {
		case err == nil:
		case lateServicePattern.MatchString(err.Error()) && finished.config.nodeTuning.AppendBytes <= 128 && finished.isServingBacklog():
			issue.Errorf("seed %d failed %v", seed, err)
			if err := finished.finishAfterBacklog(); err != nil {
				t.Errorf("seed %d failed after its backlog %v", seed, err)
			}
		default:
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}

func TestDelayedNodeHandsOverUnderTheDefaultPolicy(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) { s.delayNodeUnderFleet(fsm.Policy{}) })
}

func TestStarvedNodeHandsOverUnderTheDefaultPolicy(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) { s.starveNode(fsm.Policy{}) }}, cmp.Or(*seedCount, 1))
}

func TestServiceResumesBehindABacklogWithTheSmallestWindow(t *testing.T) {
	const writeCount, timeout = 1000, 5 * time.Minute
	issue := xfail.Mark(t)
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.nodeTuning.AppendBytes, s.config.latency, s.config.diskLatency = 1, 5*time.Millisecond, 10*time.Millisecond
		s.config.partitionCount, s.config.clientCount = 1, 0
		s.startCluster()
		writer, reader := s.addClient(), s.addClient()
		for range writeCount {
			writer.startCall(s.newPutRequest(s.drawKey(0)), timeout)
		}
		s.runFor(time.Second)
		start := s.now
		s.require(reader.call(s.newPutRequest(s.drawKey(0)), timeout).Err == nil, "the write behind the backlog failed")
		if s.now-start > maxOutage {
			issue.Errorf("a write waited %v behind %d others, expected at most %v", s.now-start, writeCount, maxOutage)
		}
	})
}
