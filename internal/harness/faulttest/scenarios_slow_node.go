package faulttest

import (
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/wire"
)

// slowNodeReactionTime is the time after which a slow node must no longer delay the clients.
const slowNodeReactionTime = 5 * time.Second

// slowdown is a way to slow a node until stop is called.
type slowdown struct {
	name  string
	start func(r *run, id string) (stop func())
}

func listSlowdowns() []slowdown {
	return []slowdown{
		{"packets", (*run).delayPackets},
		{"pauses", func(r *run, id string) func() { return r.startThrottle(0.8, time.Second, id) }},
		{"cpu", func(r *run, id string) func() { return r.startThrottle(0.2, quotaCycle, id) }},
	}
}

func (r *run) delayPackets(id string) (stop func()) {
	const delay = 100 * time.Millisecond
	r.network.SetFault(faultnet.Fault{Delay: delay}, faultnet.Link{From: id, To: faultnet.Everyone})
	r.addEvent("delay what %s sends by %v", id, delay)
	return func() { r.heal(id) }
}

func runSlowNode(r *run) {
	s := r.newSetup(24)
	s.NodeCount, s.Policy.DisablesBalancing = chooseForm(r, 3, 6), false
	s.Policy.BalanceDelay = chooseForm(r, 250*time.Millisecond, 0)
	r.start(s)
	slowdowns := listSlowdowns()
	for index, slowdown := range slowdowns {
		r.slowOneNode(slowdown, r.listNodes()[index])
	}
	for _, slowdown := range chooseForm(r, slowdowns[:1], slowdowns) {
		r.slowAllNodes(slowdown)
	}
}

func (r *run) slowOneNode(slowdown slowdown, id string) {
	observe := func() period {
		start := r.readClock()
		r.sleep(chooseForm(r, time.Second, 20*time.Second))
		return period{start, r.readClock()}
	}
	before := observe()
	stop := slowdown.start(r, id)
	deadline := before.end + chooseForm(r, settleTimeout, slowNodeReactionTime)
	for r.getNode(id).OwnerCount > 0 && r.readClock() <= deadline {
		r.sleep(5 * pollInterval)
	}
	reactionTime := r.readClock() - before.end
	r.sleep(before.end + slowNodeReactionTime - r.readClock())
	during, problems := observe(), r.getStatus().Problems
	r.expect(slices.ContainsFunc(problems, func(problem *wire.Problem) bool {
		return problem.Code == "node_slow" && strings.HasPrefix(problem.Description, "node "+id+" ")
	}), "the status has the problems %v, expected node_slow for %s", problems, id)
	r.expect(r.getNode(id).OwnerCount == 0, "%s owns partitions while it is slow", id)
	stop()
	r.waitForFairShare(id)
	r.waitUntilHealthy()

	earlierP99, p99 := r.recorder.measure(before).P99, r.recorder.measure(during).P99
	// On a shared machine, one slow fsync decides the p99 of a second, and a delay of all nodes postpones the handover.
	r.expectUnlessKnown(symptomSlowService, r.IsShort || reactionTime <= slowNodeReactionTime && p99 <= 2*earlierP99,
		"%s: the handover took %v, and p99 was then %v, expected at most %v and %v",
		slowdown.name, reactionTime, p99, slowNodeReactionTime, 2*earlierP99)
	r.addDuration(slowdown.name+"_reaction_time", reactionTime)
	r.addDuration(slowdown.name+"_p99_before", earlierP99)
	r.addDuration(slowdown.name+"_p99_until_handover", r.recorder.measure(period{before.end, before.end + reactionTime}).P99)
	r.addDuration(slowdown.name+"_p99_after", p99)
}

func (r *run) slowAllNodes(slowdown slowdown) {
	epochSum := r.sumEpochs()
	var stops []func()
	for _, id := range r.listNodes() {
		stops = append(stops, slowdown.start(r, id))
	}
	r.sleep(chooseForm(r, slowNodeReactionTime, 3*slowNodeReactionTime))
	r.runConcurrently(len(stops), func(index int) { stops[index]() })
	r.sleep(slowNodeReactionTime / 2)
	epochCount := r.sumEpochs() - epochSum
	r.expect(epochCount == 0, "%s: slowing all nodes began %d epochs, expected none", slowdown.name, epochCount)
}

func (r *run) waitForFairShare(id string) {
	r.waitUntil(settleTimeout, "the return of the partitions of "+id, func() bool {
		return int(r.getNode(id).OwnerCount) >= r.setup.PartitionCount/r.setup.NodeCount
	})
}

func (r *run) getNode(id string) *wire.NodeStatus {
	nodes := callAdmin(r, r.cluster.Admin().ListNodes)
	return nodes[slices.IndexFunc(nodes, func(node *wire.NodeStatus) bool { return node.Name == id })]
}
