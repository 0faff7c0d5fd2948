package fsm

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

var placementSeedCount = flag.Int("placement-seeds", 6, "number of seeds of TestPlacementInvariantsHoldUnderRandomFaults")

const (
	// detectionTimeout is the time after which the controller must know of a change of a node or a link.
	detectionTimeout = 4 * time.Second
	// cutMemory is the time for which the controller may take a link that has recovered to be cut.
	cutMemory = 65 * time.Second
	// shortAbsence is that of a restart, for which a drain must wait.
	shortAbsence = 25 * time.Second
)

// faultHistory applies random faults to a cluster with zones, and checks the controller's moves against the true state.
type faultHistory struct {
	*modelCluster
	random *rand.Rand
	events []string
	// changedAt is the time of a node's last start or failure, and faultCounts counts its recent ones.
	changedAt   map[*modelNode]time.Duration
	faultCounts map[*modelNode]int
	// cutAt and lastCutAt are the first and the last time at which a link was cut.
	cutAt, lastCutAt map[[2]*modelNode]time.Duration
	recoveries       []recovery
	checkedPlans     map[*state.Partition]*wire.Plan
}

type recovery struct {
	at    time.Duration
	apply func()
}

// TestPlacementInvariantsHoldUnderRandomFaults checks two invariants, while failed nodes stay registered:
//   - No move of the controller's own makes a zone's loss stop a partition, while a working node could prevent that.
//   - Each missing copy is rebuilt once a node has room, and status promises no repair that does not come.
func TestPlacementInvariantsHoldUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*placementSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newFaultHistory(t, seed)
			for range 14 {
				h.injectFault()
				h.runChecked(h.chooseDuration())
			}
			h.recoveries = nil
			h.runChecked(7 * time.Minute)
			h.checkRepairs()
			clear(h.cuts)
			h.runChecked(3 * time.Minute)
			h.checkRepairs()
			h.checkDiversity()
		})
	}
}

func newFaultHistory(t *testing.T, seed uint64) *faultHistory {
	random := rand.New(rand.NewPCG(seed, 0))
	c := newCluster(t, clusterShape{nodeCount: 3 + random.IntN(7), rackCount: 1, zoneCount: 3, partitionCount: 12})
	c.transferTime = time.Duration(1+random.IntN(4)) * time.Second
	for _, p := range c.leader.Partitions.List() {
		c.loads[p.Info.Partition] = modelLoad{liveBytes: copyMemoryBytes}
	}
	return &faultHistory{
		modelCluster: c, random: random, changedAt: map[*modelNode]time.Duration{}, faultCounts: map[*modelNode]int{},
		cutAt: map[[2]*modelNode]time.Duration{}, lastCutAt: map[[2]*modelNode]time.Duration{},
		checkedPlans: map[*state.Partition]*wire.Plan{},
	}
}

func (h *faultHistory) chooseDuration() time.Duration {
	return []time.Duration{1, 3, 8, 20, 33, 45, 100}[h.random.IntN(7)] * time.Second
}

func (h *faultHistory) logEvent(format string, arguments ...any) {
	h.events = append(h.events, fmt.Sprint(h.now, " ", fmt.Sprintf(format, arguments...)))
}

func (h *faultHistory) fail(format string, arguments ...any) {
	h.t.Helper()
	for _, problem := range h.leader.leader.status.getClusterStatus().Problems {
		h.logEvent("problem: %v", problem)
	}
	h.t.Fatalf("at %v: %s\n%s", h.now, fmt.Sprintf(format, arguments...), strings.Join(h.events, "\n"))
}

func (h *faultHistory) scheduleRecovery(apply func()) {
	h.recoveries = append(h.recoveries, recovery{h.now + h.chooseDuration(), apply})
}

func (h *faultHistory) injectFault() {
	working := slices.DeleteFunc(slices.Clone(h.nodes), func(n *modelNode) bool { return !isWorking(n) || n.incarnation == 0 })
	if len(working) < 3 {
		h.addNode(h.nodes[h.random.IntN(len(h.nodes))].zone)
		return
	}
	n, other := working[h.random.IntN(len(working))], working[h.random.IntN(len(working))]
	switch kind := h.random.IntN(12); {
	case kind < 2 && h.isAllServed() && h.leader.GetStats().DegradedPartitionCount == 0:
		h.logEvent("%s of %s fails", n.name, n.zone)
		h.stopNode(n, n.kill)
		if kind == 0 {
			h.addNode(n.zone)
		}
	case kind < 4:
		h.restartNode(n)
	case kind == 4:
		for _, member := range working {
			if member.zone == n.zone {
				h.restartNode(member)
			}
		}
	case kind == 5:
		h.logEvent("the disk of %s stalls", n.name)
		h.stopNode(n, func() { n.isStalled = true })
		h.scheduleRecovery(func() { h.logEvent("the disk of %s works", n.name); n.isStalled, h.changedAt[n] = false, h.now })
	case kind == 6 && n != other:
		h.cutLinks([]*modelNode{n}, []*modelNode{other})
	case kind == 7 && n.zone != other.zone:
		h.cutLinks(h.listZone(n.zone), h.listZone(other.zone))
	case kind == 8:
		h.logEvent("the leader changes")
		h.changeLeader()
	case kind == 9:
		h.logEvent("%s has no room", n.name)
		n.memoryQuotaBytes = 1
		h.scheduleRecovery(func() { h.logEvent("%s has room", n.name); n.memoryQuotaBytes, h.changedAt[n] = 0, h.now })
	default:
		h.logEvent("drain of %s of %s: %v", n.name, n.zone, h.call(newDrain(n, !h.isDraining(n))).Status)
		h.changedAt[n] = h.now
	}
}

func isWorking(n *modelNode) bool { return n.isActive() && !n.isStalled }

func (h *faultHistory) isDraining(n *modelNode) bool { return h.leader.NodesByName[n.name].IsDraining }

func (h *faultHistory) addNode(zone string) {
	n := &modelNode{cluster: h.modelCluster, name: fmt.Sprint("n", len(h.nodes)+1), rack: "r0", zone: zone, maxVersion: h.nodes[0].maxVersion}
	h.nodes, h.nodesByName[n.name], h.changedAt[n] = append(h.nodes, n), n, h.now
	h.logEvent("%s joins %s", n.name, zone)
	n.start()
	h.settle()
}

func (h *faultHistory) stopNode(n *modelNode, stop func()) {
	if h.now-h.changedAt[n] > 40*time.Second {
		h.faultCounts[n] = 0
	}
	h.faultCounts[n]++
	h.changedAt[n] = h.now
	stop()
}

func (h *faultHistory) restartNode(n *modelNode) {
	h.logEvent("%s of %s stops", n.name, n.zone)
	h.stopNode(n, n.kill)
	h.scheduleRecovery(func() { h.logEvent("%s starts", n.name); h.changedAt[n] = h.now; n.start() })
}

func (h *faultHistory) cutLinks(first, second []*modelNode) {
	description := fmt.Sprintf("%d nodes of %s with %s and %d of %s with %s", len(first), first[0].zone, first[0].name, len(second), second[0].zone, second[0].name)
	h.logEvent("cut between %s", description)
	var links [][2]*modelNode
	for _, a := range first {
		for _, b := range second {
			links = append(links, [2]*modelNode{a, b}, [2]*modelNode{b, a})
		}
	}
	for _, link := range links {
		h.cuts[link], h.cutAt[link] = true, h.now
	}
	h.scheduleRecovery(func() {
		h.logEvent("end of the cut between %s", description)
		for _, link := range links {
			delete(h.cuts, link)
		}
	})
}

func (h *faultHistory) runChecked(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.recoveries = slices.DeleteFunc(h.recoveries, func(r recovery) bool {
			if r.at <= h.now {
				r.apply()
			}
			return r.at <= h.now
		})
		for link := range h.cuts {
			h.lastCutAt[link] = h.now
		}
		h.run(tickInterval)
		for _, p := range h.leader.Partitions.List() {
			if plan := p.Plan; plan.GetLearner() != 0 && !plan.EqualVT(h.checkedPlans[p]) {
				h.checkMove(p)
			}
			h.checkedPlans[p] = p.Plan
		}
	}
}

// wasRecentlyCut reports whether the controller may take the link between a and b to be cut.
func (h *faultHistory) wasRecentlyCut(a, b *modelNode) bool {
	at, exists := h.lastCutAt[[2]*modelNode{a, b}]
	return exists && h.now-at <= cutMemory
}

// listReceivers returns the nodes that are no members of p, have room, and are not draining.
func (h *faultHistory) listReceivers(p *state.Partition) []*modelNode {
	return slices.DeleteFunc(slices.Clone(h.nodes), func(n *modelNode) bool {
		return slices.Contains(p.Info.Active.Members, n.id) || n.memoryQuotaBytes != 0 || h.isDraining(n)
	})
}

// checkMove checks the first invariant for the new plan of p.
func (h *faultHistory) checkMove(p *state.Partition) {
	learner, replaced, owner := h.nodesByID[p.Plan.Learner], h.nodesByID[p.Plan.Replaced], h.nodesByID[p.Info.Active.Owner]
	kept := h.listMembersExcept(p, replaced)
	isInKeptZone := func(n *modelNode) bool { return n.zone == kept[0].zone || n.zone == kept[1].zone }
	if !isInKeptZone(learner) {
		return
	}
	move := fmt.Sprintf("%q moves partition %d of %s to %s of %s, beside %s and %s", p.Plan.Reason, p.Info.Partition, owner.name,
		learner.name, learner.zone, kept[0].name, kept[1].name)
	isDrain, isRepair := strings.HasPrefix(p.Plan.Reason, "drain"), strings.HasPrefix(p.Plan.Reason, "repair")
	if !isDrain && !isRepair {
		if !isInKeptZone(replaced) {
			h.fail("%s, although nothing requires it", move)
		}
		return
	}
	isSettled := func(n *modelNode) bool { return isWorking(n) && h.now-h.changedAt[n] > detectionTimeout }
	if others := h.listMembersExcept(p, owner); isRepair && learner.zone == owner.zone && others[0].zone != owner.zone && others[1].zone != owner.zone &&
		isSettled(others[0]) && isSettled(others[1]) && !h.wasRecentlyCut(others[0], others[1]) {
		h.fail("%s, although the two replicas could have replaced the owner", move)
	}
	for _, n := range h.listReceivers(p) {
		isCut := h.wasRecentlyCut(n, owner) || h.wasRecentlyCut(n, kept[0]) || h.wasRecentlyCut(n, kept[1])
		isRestarting := isDrain && !isWorking(n) && h.now-h.changedAt[n] < shortAbsence && h.faultCounts[n] == 1
		if !isInKeptZone(n) && !isCut && (isSettled(n) || isRestarting) {
			h.fail("%s, although %s of %s could take it", move, n.name, n.zone)
		}
	}
}

func (h *faultHistory) listMembersExcept(p *state.Partition, excluded *modelNode) (members []*modelNode) {
	for _, id := range p.Info.Active.Members {
		if id != excluded.id {
			members = append(members, h.nodesByID[id])
		}
	}
	return members
}

// checkRepairs checks the second invariant, long after the last fault.
func (h *faultHistory) checkRepairs() {
	for _, p := range h.leader.Partitions.List() {
		if !h.isServed(p) {
			continue
		}
		owner := h.nodesByID[p.Info.Active.Owner]
		replicas := h.listMembersExcept(p, owner)
		isReachable := func(n *modelNode) bool { return isWorking(n) && h.isLinked(owner, n) }
		isOwnerDispensable := isWorking(replicas[0]) && isWorking(replicas[1]) && h.isLinked(replicas[0], replicas[1]) &&
			replicas[0].zone != owner.zone && replicas[1].zone != owner.zone
		for _, n := range h.listReceivers(p) {
			if !isReachable(n) || isOwnerDispensable && n.zone == owner.zone {
				continue
			}
			if !isReachable(replicas[0]) || !isReachable(replicas[1]) {
				h.fail("partition %d of %s lacks %s or %s, although %s has room", p.Info.Partition, owner.name, replicas[0].name, replicas[1].name, n.name)
			}
			if len(h.cuts) == 0 && slices.ContainsFunc(append(replicas, owner), h.isDraining) {
				h.fail("partition %d is still on a draining node, although %s has room", p.Info.Partition, n.name)
			}
		}
	}
	for _, problem := range h.leader.leader.status.getClusterStatus().Problems {
		if problem.Code == "partition_degraded" && (problem.Remedy == "wait" || strings.HasPrefix(problem.Remedy, "none needed")) {
			h.fail("status promises a repair that has not come: %v", problem)
		}
	}
}

// checkDiversity checks that the moves which had no alternative have been undone.
func (h *faultHistory) checkDiversity() {
	for _, p := range h.leader.Partitions.List() {
		members, zones := h.listMembersExcept(p, &modelNode{}), map[string]bool{}
		for _, member := range members {
			zones[member.zone] = true
		}
		if len(zones) == len(members) || slices.ContainsFunc(members, func(n *modelNode) bool { return !isWorking(n) }) {
			continue
		}
		for _, n := range h.listReceivers(p) {
			if isWorking(n) && !zones[n.zone] {
				h.fail("partition %d has two copies in one zone, although %s of %s has room", p.Info.Partition, n.name, n.zone)
			}
		}
	}
}
