package faulttest

import (
	"cmp"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/wire"
)

// controlCounts counts the controller's work.
type controlCounts struct {
	// epochCount counts the epochs that were begun, and learnerCount the copies whose transfer was started.
	epochCount, learnerCount int
	// supersededCount counts the epochs that a later one replaced before their activation.
	supersededCount int
	// messageCount counts the reports and route queries that nodes sent.
	messageCount int
}

// observer reads the messages between members, and checks the invariants that no client can see.
type observer struct {
	addFailure func(format string, arguments ...any)

	mutex  sync.Mutex
	counts controlCounts
	// clusterID is that of the first message. A process of another cluster can dial a proxy that has reused its peer's port.
	clusterID uint64
	// tracker is set before the first process starts.
	tracker *epochtrace.Tracker
	// onStep runs once, before the delivery of the next message that reveals awaitedStep.
	awaitedStep epochtrace.Step
	onStep      func()
}

func (o *observer) getCounts() controlCounts {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.counts
}

// runAtStep arms action, which must not call the observer.
func (o *observer) runAtStep(awaited epochtrace.Step, action func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.awaitedStep, o.onStep = awaited, action
}

func (o *observer) noteStepsLocked(reached []epochtrace.Step) {
	if slices.Contains(reached, o.awaitedStep) {
		o.awaitedStep = ""
		o.onStep()
	}
}

func (o *observer) observeEnvelope(link faultnet.Link, envelope *wire.Envelope) {
	peer := envelope.Peer
	if peer != nil && peer.SnapshotChunk == nil && len(peer.Seals)+len(peer.SealReplies) == 0 {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.clusterID = cmp.Or(o.clusterID, envelope.ClusterId); envelope.ClusterId != 0 && envelope.ClusterId != o.clusterID {
		return
	}
	o.noteStepsLocked(epochtrace.ListMessageSteps(envelope))
	if envelope.Report != nil || envelope.RouteQuery != nil {
		o.counts.messageCount++
	}
	for _, report := range envelope.Report.GetCopies() {
		if report.HasHashMismatch {
			o.addFailure("%s reports that its state hash of partition %d differs from the owner's", link.From, report.Partition)
		}
	}
	for _, info := range envelope.MapUpdate.GetPartitions() {
		o.observePartitionLocked(info)
	}
}

func (o *observer) observePartitionLocked(info *wire.PartitionInfo) {
	revision, err := o.tracker.Observe(info)
	if err != nil {
		o.addFailure("%v", err)
	}
	o.counts.epochCount = o.tracker.CountEpochs()
	o.counts.learnerCount += revision.CountNewLearners()
	if revision.SupersedesEpoch() {
		o.counts.supersededCount++
	}
	o.noteStepsLocked(revision.ListSteps())
}
