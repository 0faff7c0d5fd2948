package faulttest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// participant is a role in a move or a split.
type participant string

const (
	participantOwner   participant = "owner"
	participantReplica participant = "replica"
	participantLeader  participant = "leader"
	participantLearner participant = "learner"
)

// interruption is a fault at one step of a move or a split.
type interruption struct {
	isSplit, isPause bool
	step             epochtrace.Step
	victim           participant
}

func runSplitMove(r *run) {
	s := r.newSetup(1)
	s.NodeCount, s.RackCount, s.isSwapLoad = 4, 4, true
	s.rate, s.tagCount, s.recordCount = chooseForm(r, 1000, 10_500), chooseForm(r, 256, 2048), chooseForm(r, 4<<20, 40<<20)/recordBytes
	r.start(s)
	moves := period{start: r.readClock()}
	for range chooseForm(r, 3, 20) {
		target := r.getTarget()
		r.move(target, r.findOutsider(target))
		r.waitUntilHealthy()
	}
	moves.end = r.readClock()
	r.addFigure("partition_mb", float64(r.getTarget().LiveBytes)/1e6)
	for range chooseForm(r, 3, 7) {
		r.split(r.findLargestPartition())
		r.waitUntilHealthy()
		r.sleep(300 * time.Millisecond)
	}
	splits := period{moves.end, r.readClock()}
	r.sleep(time.Second) // No fault may delay a request of the planned changes.

	interruptions := listInterruptions()
	r.random.Shuffle(len(interruptions), func(i, j int) { interruptions[i], interruptions[j] = interruptions[j], interruptions[i] })
	interruptions = interruptions[:chooseForm(r, 6, len(interruptions))]
	for _, fault := range interruptions {
		r.interruptChange(fault)
	}
	r.load.stop()
	planned := r.recorder.measure(period{moves.start, splits.end})
	r.addFigure("planned_requests_per_second", float64(planned.RequestCount)/(splits.end-moves.start).Seconds())
	r.addDuration("planned_p99", planned.P99)
	r.addDuration("move_max_wait", r.recorder.measure(moves).Longest)
	r.addDuration("split_max_wait", r.recorder.measure(splits).Longest)
	r.addCount("interrupted_change_count", len(interruptions))
}

func (r *run) findLargestPartition() *wire.PartitionStatus {
	return slices.MaxFunc(r.listPartitions(), func(a, b *wire.PartitionStatus) int {
		return cmp.Compare(a.LastHash-a.FirstHash, b.LastHash-b.FirstHash)
	})
}

func listInterruptions() (interruptions []interruption) {
	for _, at := range []epochtrace.Step{epochtrace.StepLearner, epochtrace.StepSnapshot, epochtrace.StepBegin, epochtrace.StepSeal, epochtrace.StepSealReply, epochtrace.StepPrepared, epochtrace.StepActivate} {
		for _, victim := range []participant{participantOwner, participantReplica, participantLeader, participantLearner} {
			for _, isPause := range []bool{false, true} {
				interruptions = append(interruptions, interruption{false, isPause, at, victim})
				if at != epochtrace.StepLearner && at != epochtrace.StepSnapshot && victim != participantLearner {
					interruptions = append(interruptions, interruption{true, isPause, at, victim})
				}
			}
		}
	}
	return interruptions
}

// interruptChange requires that a change reaches the step of fault, and then completes or aborts.
func (r *run) interruptChange(fault interruption) {
	partition := r.findLargestPartition()
	owner, replica, _ := r.drawMembers(partition)
	learner := r.findOutsider(partition)
	victim := map[participant]string{
		participantOwner: owner, participantReplica: replica, participantLearner: learner, participantLeader: r.getStatus().LeaderName,
	}[fault.victim]
	inject, undo := r.killOne, r.restartOne
	if fault.isPause {
		inject, undo = r.pause, r.resume
	}
	request := wire.NewMoveRequest(partition.Partition, learner)
	if fault.isSplit {
		request = wire.NewSplitRequest(partition.Partition)
	}
	r.addEvent("request %v, and fail the %s at step %q", request, fault.victim, fault.step)
	r.injectAtStep(request, fault.step, func() { inject(victim) })
	r.sleep(time.Duration(100+r.random.IntN(1400)) * time.Millisecond)
	undo(victim)
	r.waitUntilHealthy()
}

// injectAtStep sends request, and requires that its change reaches target, where inject runs.
func (r *run) injectAtStep(request *wire.AdminRequest, target epochtrace.Step, inject func()) {
	reached := make(chan struct{})
	r.observer.runAtStep(target, func() {
		defer close(reached)
		inject()
	})
	callAdmin(r, func(ctx context.Context) (*wire.AdminReply, error) { return r.cluster.Admin().Call(ctx, request) })
	select {
	case <-reached:
	case <-time.After(requestTimeout):
		r.require(false, "%v never reached step %q", request, target)
	}
}

// runOutageInChange isolates every controller member at the seal of a planned change.
func runOutageInChange(r *run) {
	s := r.newSetup(1)
	s.NodeCount, s.RackCount = 4, 4
	r.start(s)
	controllers, nodes := r.listControllers(), r.listNodes()
	for index := range chooseForm(r, 3, 9) {
		partition := r.getTarget()
		_, replica, _ := r.drawMembers(partition)
		request := []*wire.AdminRequest{
			wire.NewMoveRequest(partition.Partition, replica), wire.NewMoveRequest(partition.Partition, r.findOutsider(partition)), wire.NewSplitRequest(partition.Partition),
		}[index%3]
		r.addEvent("request %v, and cut the controller off at the seal", request)
		r.injectAtStep(request, epochtrace.StepSeal, func() { r.network.Isolate(controllers...) })
		r.sleep(chooseForm(r, time.Second, maxOutage+2*time.Second))
		r.probe.requireSuccess(newPutRequest(probeKey, valueBytes))
		r.require(slices.ContainsFunc(nodes, func(id string) bool {
			return slices.ContainsFunc(r.getChildState(id).Copies, func(view node.CopyView) bool { return view.IsProvisional })
		}), "no node serves provisionally after %v", request)
		r.network.Heal(faultnet.Everyone)
		r.waitUntilHealthy()
	}
}

func runDoubleChange(r *run) {
	s := r.newSetup(1)
	s.NodeCount, s.RackCount = 4, 4
	r.start(s)
	for _, isSecondSplit := range []bool{true, false} {
		parent := r.getTarget()
		_, lagging, replica := r.drawMembers(parent)
		r.isolate(lagging)
		r.split(parent)
		if isSecondSplit {
			r.split(r.getTarget())
		} else {
			r.move(r.getTarget(), replica)
		}
		r.probe.requireSuccess(newPutRequest(probeKey, valueBytes))
		hasParent := slices.ContainsFunc(r.getChildState(lagging).Copies, func(view node.CopyView) bool {
			return view.Partition == routing.Partition(parent.Partition)
		})
		r.require(hasParent, "%s has learned of the split of partition %d", lagging, parent.Partition)
		owner, _ := r.failOwner(func(owner string) time.Duration {
			defer r.heal(lagging)
			return r.powerOff(owner)
		})
		r.waitUntil(maxOutage, "every partition to serve", func() bool {
			status := r.getStatus()
			return status.ServingPartitionCount == status.PartitionCount
		})
		r.sleep(time.Second)
		r.restart(owner)
		r.waitUntilHealthy()
	}
}

func runRollingRestart(r *run) {
	s := r.newSetup(16)
	s.NodeCount, s.rate, s.Policy.DisablesBalancing = chooseForm(r, 3, 6), chooseForm(r, 1000, 10_000), false
	s.tagCount = 512
	r.start(s)
	ids := r.listRunning(localcluster.RoleNode, localcluster.RoleController)
	for _, index := range r.random.Perm(len(ids)) {
		id := ids[index]
		r.terminate(id)
		r.restart(id)
		r.waitUntilHealthy()
		r.sleep(chooseForm(r, 200*time.Millisecond, 2*time.Second))
	}
}

func runGrow(r *run) {
	const initialCount, finalCount, maxMoveRatio = 6, 12, 1.2
	s := r.newSetup(chooseForm(r, 24, 128))
	s.NodeCount, s.spareNodeCount, s.Policy.DisablesBalancing = finalCount, finalCount-initialCount, false
	s.rate, s.tagCount, s.recordCount = chooseForm(r, 500, 10_000), 1024, chooseForm(r, 1000, 100_000)
	r.start(s)
	before := r.observer.getCounts()
	r.restart(r.listProcesses(func(p localcluster.Process) bool { return p.PID == 0 })...)
	growth := period{start: r.readClock()}
	r.waitUntil(settleTimeout, "even owners and copies", func() bool {
		owners, copies := r.countPerNode()
		return len(owners) == finalCount && isEven(owners) && isEven(copies) && r.checkStatus() == nil
	})
	growth.end = r.addEvent("owners and copies are even")
	r.sleep(chooseForm(r, 2*time.Second, 15*time.Second)) // Any further move would be an oscillation, and counts.
	r.load.stop()
	owners, copies := r.countPerNode()
	moveCount, minMoveCount := r.observer.getCounts().learnerCount-before.learnerCount, 3*s.PartitionCount*(finalCount-initialCount)/finalCount
	r.expect(isEven(owners) && isEven(copies), "the nodes ended with the owners %v and the copies %v", owners, copies)
	r.expect(float64(moveCount) <= maxMoveRatio*float64(minMoveCount), "%d copies moved, expected at most %v times %d", moveCount, maxMoveRatio, minMoveCount)
	r.addCount("move_count", moveCount)
	r.addCount("minimum_move_count", minMoveCount)
	r.addCount("min_owners_per_node", slices.Min(owners))
	r.addCount("max_owners_per_node", slices.Max(owners))
	r.addCount("min_copies_per_node", slices.Min(copies))
	r.addCount("max_copies_per_node", slices.Max(copies))
	r.addFigure("even_after_s", (growth.end - growth.start).Seconds())
	r.addDuration("growth_p99", r.recorder.measure(growth).P99)
}

func (r *run) countPerNode() (owners, copies []int) {
	for _, status := range callAdmin(r, r.cluster.Admin().ListNodes) {
		owners, copies = append(owners, int(status.OwnerCount)), append(copies, int(status.CopyCount))
	}
	return owners, copies
}

// isEven reports whether each count is within 10% of their mean, or within 1.
func isEven(counts []int) bool {
	mean := 0.0
	for _, count := range counts {
		mean += float64(count) / float64(len(counts))
	}
	tolerance := max(mean/10, 1)
	return float64(slices.Min(counts)) >= mean-tolerance && float64(slices.Max(counts)) <= mean+tolerance
}
