package pacedconn

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// startFlood returns once the connections of stage and scope wait for over 2 s. That lasts until stop is called.
// queue must release 50 inputs a second.
func startFlood(queue *Queue, floodStage stage, scope uint64) (stop func()) {
	var group sync.WaitGroup
	stopped := make(chan struct{})
	for range 110 {
		flow := &Flow{queue: queue, stage: floodStage, scope: scope}
		group.Go(func() {
			for {
				select {
				case <-stopped:
					return
				default:
					flow.WaitForTurn()
				}
			}
		})
	}
	time.Sleep(3 * time.Second)
	return func() {
		close(stopped)
		group.Wait()
	}
}

func newStalledQueue() *Queue { return NewQueue(func() int { return math.MaxInt32 }) }

func TestFloodMakesOnlyItsOwnStageAndTenantLate(t *testing.T) {
	const floodScope, otherScope = 11, 12
	synctest.Test(t, func(t *testing.T) {
		queue := newStalledQueue()
		scheduler, worker, newcomer, otherTenant := queue.NewFlow(), queue.NewFlow(), queue.NewFlow(), queue.NewFlow()
		expectCall := func(name string, flow *Flow, scope uint64, isLate bool, expected stage) {
			t.Helper()
			if flow.WaitForTurn(); flow.IsLate() {
				flow.RecordRejection(scope, true)
			} else {
				flow.RecordCall(scope, false)
			}
			if flow.IsLate() != isLate || flow.stage != expected {
				t.Errorf("%s: isLate=%t and stage %d, expected %t and %d", name, flow.IsLate(), flow.stage, isLate, expected)
			}
		}
		worker.RecordCall(floodScope, true)
		expectCall("scheduler", scheduler, floodScope, false, stageProbation)
		time.Sleep(probationDuration)
		expectCall("scheduler", scheduler, floodScope, false, stageEstablished)

		stop := startFlood(queue, stageProbation, floodScope)
		expectCall("newcomer", newcomer, floodScope, false, stageProbation)
		expectCall("newcomer", newcomer, floodScope, true, stageProbation)
		for range 3 {
			expectCall("other tenant", otherTenant, otherScope, false, stageProbation)
		}
		expectCall("scheduler", scheduler, floodScope, false, stageEstablished)
		expectCall("worker", worker, floodScope, false, stageHolder)
		stop()

		stop = startFlood(queue, stageEstablished, floodScope)
		expectCall("scheduler", scheduler, floodScope, true, stageEstablished)
		expectCall("other tenant", otherTenant, otherScope, false, stageProbation)
		expectCall("worker", worker, floodScope, false, stageHolder)
		stop()

		stop = startFlood(queue, stageHolder, floodScope)
		expectCall("worker", worker, floodScope, true, stageEstablished)
		stop()
	})
}

func TestPauseGrowsWithTheOverloadOnlyOnProbation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newStalledQueue()
		expectPause := func(flowStage stage, mayPauseLong bool, expected time.Duration) {
			t.Helper()
			if pause := (&Flow{queue: queue, stage: flowStage}).RecordRejection(0, mayPauseLong); pause > expected || pause < expected*2/3 {
				t.Errorf("stage %d, mayPauseLong=%t: pause %v, expected two thirds to all of %v", flowStage, mayPauseLong, pause, expected)
			}
		}
		stop := startFlood(queue, stageProbation, 0)
		time.Sleep(maxLongPause)
		expectPause(stageProbation, true, maxLongPause)
		expectPause(stageProbation, false, maxPause)
		expectPause(stageEstablished, true, maxPause)
		stop()

		time.Sleep(probationDuration)
		queue.recordLateTurn(queue.readClock())
		expectPause(stageProbation, true, minPause)
	})
}
