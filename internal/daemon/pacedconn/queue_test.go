package pacedconn

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// newTestQueue returns a Queue for one core, whose run queues are full while isFull is set.
func newTestQueue() (_ *Queue, isFull *atomic.Bool) {
	isFull = &atomic.Bool{}
	queue := NewQueue(func() int {
		if isFull.Load() {
			return math.MaxInt32
		}
		return 0
	})
	queue.coreCount = 1
	return queue, isFull
}

// recordingWaiter sends its flow to releases.
type recordingWaiter struct {
	flow     *Flow
	releases chan<- *Flow
}

func (w recordingWaiter) release() { w.releases <- w.flow }

// addInputs adds one input of each of flows, and returns the order of their releases. nil is a closed connection.
func addInputs(queue *Queue, flows ...*Flow) <-chan *Flow {
	releases := make(chan *Flow, len(flows))
	var inputs []input
	for _, flow := range flows {
		if waiting := (recordingWaiter{flow, releases}); flow == nil {
			inputs = append(inputs, newClosingInput(waiting))
		} else {
			inputs = append(inputs, flow.newInput(waiting))
		}
	}
	queue.addInput(inputs...)
	return releases
}

func TestFullRunQueuesReleaseOneInputForEachStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, isFull := newTestQueue()
		isFull.Store(true)
		holder := &Flow{queue: queue, stage: stageHolder}
		releases := addInputs(queue, queue.NewFlow(), queue.NewFlow(), queue.NewFlow(), holder)
		time.Sleep(maxStallDuration * 3 / 2)
		synctest.Wait()
		if len(releases) != 1 || <-releases != holder || queue.GetDelay() != maxStallDuration {
			t.Errorf("delay %v, expected %v and only the release of the holder", queue.GetDelay(), maxStallDuration)
		}
		isFull.Store(false)
		time.Sleep(2 * retryInterval)
		if len(releases) != 3 || queue.GetDelay() != 0 {
			t.Errorf("%d further releases and the delay %v, expected 3 and 0", len(releases), queue.GetDelay())
		}
	})
}

func TestBacklogOfOneStageOrTenantStarvesNoOther(t *testing.T) {
	const otherScope, maxIndex = 77, 20
	for backlogStage := range stageHolder + 1 {
		synctest.Test(t, func(t *testing.T) {
			queue, _ := newTestQueue()
			others := []*Flow{nil, {queue: queue, stage: max(backlogStage, stageProbation), scope: otherScope}}
			for otherStage := range stageHolder + 1 {
				if otherStage != backlogStage {
					others = append(others, &Flow{queue: queue, stage: otherStage})
				}
			}
			for _, other := range others {
				queue, _ := newTestQueue()
				flows := append(slices.Repeat([]*Flow{{queue: queue, stage: backlogStage}}, 100), other)
				releases := addInputs(queue, flows...)
				if len(releases) != burstLength {
					t.Errorf("%d releases at once, expected %d", len(releases), burstLength)
				}
				for index := range flows {
					flows[index] = <-releases
				}
				if index := slices.Index(flows, other); index >= maxIndex {
					t.Errorf("%+v had release %d behind stage %d, expected one in the first %d", other, index, backlogStage, maxIndex)
				}
			}
		})
	}
}

func TestClosingConnectionsAddNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, isFull := newTestQueue()
		isFull.Store(true)
		releases := addInputs(queue, nil, nil)
		<-releases
		synctest.Wait()
		if delay := queue.GetDelay(); delay != 0 {
			t.Errorf("delay %v, expected 0", delay)
		}
		<-releases
	})
}
