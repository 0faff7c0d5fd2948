// Package faults draws random plans of faults that stay within the assumptions of docs/guide/guarantees.md.
//
// A plan names machines and actions. audit/README.md defines the actions, and a script of the environment runs them.
package faults

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	rackCount = 3
	// quietPeriod separates episodes. It exceeds the bound of promise 5, so that a slow recovery is seen.
	quietPeriod = 12 * time.Second
	// shortQuietPeriod follows every second episode instead, so that faults also meet a recovery.
	shortQuietPeriod = 3 * time.Second
)

// Config describes the machines: controller members c1, c2, ..., nodes n1, n2, ... and recorders r1, r2, ...
// Node i is in rack i mod 3. The machine l1 stands for all that generate background load.
type Config struct {
	Seed                                      uint64
	Duration                                  time.Duration
	ControllerCount, NodeCount, RecorderCount int
	// Excluded lists the faults that the environment cannot make.
	Excluded []string
	// HasOnlyControllerOutages leaves out every other kind of episode.
	HasOnlyControllerOutages bool
	// StartsWithUpgrade makes the first episodes upgrade each server from the previous release.
	StartsWithUpgrade bool
}

// Step is one action. The steps of a plan run one after the other, each no earlier than its time.
type Step struct {
	Seconds float64 `json:"seconds"`
	Action  string  `json:"action"`
	// Machines are those on which the action runs. A cut loses what they send to Peers.
	Machines []string `json:"machines,omitempty"`
	Peers    []string `json:"peers,omitempty"`
	// Arguments follow the action in the fault log or on a command line.
	Arguments []string `json:"arguments,omitempty"`
}

// planner builds one episode at a time.
type planner struct {
	random                        *rand.Rand
	excluded                      []string
	controllers, nodes, recorders []string

	// preparations run before any of steps, and before a burst.
	preparations, steps []Step
	// used has the resources of which an episode may use only one.
	used map[resource]bool
}

// DrawPlan returns the steps of as many episodes as fit into config.Duration.
func DrawPlan(config Config) ([]Step, error) {
	if config.ControllerCount < 3 || config.NodeCount < rackCount || config.RecorderCount < 1 {
		return nil, fmt.Errorf("%d controller members, %d nodes and %d recorders: expected at least 3, 3 and 1", config.ControllerCount, config.NodeCount, config.RecorderCount)
	}
	p := &planner{
		random: rand.New(rand.NewPCG(config.Seed, 0)), excluded: config.Excluded,
		controllers: nameMachines("c", config.ControllerCount), nodes: nameMachines("n", config.NodeCount), recorders: nameMachines("r", config.RecorderCount),
	}
	var plan []Step
	var outdatedServers []string
	if config.StartsWithUpgrade {
		outdatedServers = slices.Concat(p.controllers, p.nodes)
	}
	for start, index := quietPeriod.Seconds(), 0; ; index++ {
		p.preparations, p.steps, p.used = nil, nil, map[resource]bool{}
		if len(outdatedServers) > 0 {
			p.preparations = []Step{{Action: "await-safe-stop", Machines: outdatedServers[:1]}}
			p.addFault(upgrade, outdatedServers[:1], 0, 0)
			outdatedServers = outdatedServers[1:]
		} else {
			p.drawFaults(config.HasOnlyControllerOutages || p.random.IntN(9) == 0)
		}
		episode := p.buildEpisode()
		if start+episode[len(episode)-1].Seconds > config.Duration.Seconds() {
			return plan, nil
		}
		for _, step := range episode {
			step.Seconds += start
			plan = append(plan, step)
		}
		start = plan[len(plan)-1].Seconds + [...]time.Duration{shortQuietPeriod, quietPeriod}[index%2].Seconds()
	}
}

func nameMachines(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s%d", prefix, index+1))
	}
	return names
}

// drawFaults adds the faults of one episode.
func (p *planner) drawFaults(isControllerOutage bool) {
	switch draw := p.random.IntN(135); {
	case isControllerOutage:
		p.addControllerOutage()
	case draw < 42:
		p.addFailover(p.pickMachines(p.nodes, 1))
	case draw < 53:
		p.addFailover(p.getRackNodes(p.random.IntN(rackCount)))
	case draw < 59:
		p.addFault(getFault("power-loss"), slices.Concat(p.controllers, p.nodes), 0, p.drawSeconds(0, 3))
	case draw < 64:
		p.addFault(getFault("isolation"), p.pickMachines(p.recorders, 1), 0, p.drawSeconds(3, 8))
	case draw < 75:
		p.addDiskLossWithoutPeer()
	case draw < 85:
		p.addRestartWithAbsentNode()
	case draw < 91:
		p.addRebootWithAbsentController()
	case draw < 98 && !slices.Contains(p.excluded, addressSwap.name):
		p.addFault(addressSwap, p.pickMachines(p.nodes, 2), 0, p.drawSeconds(3, 8))
	case draw >= 98 && draw < 110:
		p.addOverload()
	default:
		p.addOverlappingFaults()
	}
	if isControllerOutage || p.random.IntN(5) == 0 {
		p.addBurst()
	}
}

// buildEpisode returns the steps from "begin" to "end", with times from 0.
func (p *planner) buildEpisode() []Step {
	slices.SortStableFunc(p.steps, func(first, second Step) int { return cmp.Compare(first.Seconds, second.Seconds) })
	return slices.Concat([]Step{{Action: "begin"}}, p.preparations, p.steps, []Step{{Seconds: p.steps[len(p.steps)-1].Seconds, Action: "end"}})
}

// addBurst delays the episode's faults, so that the first begins during a burst of handovers, moves and splits.
func (p *planner) addBurst() {
	delay := p.drawSeconds(1, 2)
	for index := range p.steps {
		p.steps[index].Seconds += delay
	}
	p.steps = append(p.steps, Step{Action: "start-burst"})
}

// addControllerOutage takes a majority of the controller members at once. In some outages a node fails too.
func (p *planner) addControllerOutage() {
	duration := []float64{15, 25, 25, 60}[p.random.IntN(4)]
	p.addGroupFault(p.pickMachines(p.controllers, len(p.controllers)/2+1), 0, duration)
	if p.random.IntN(3) == 0 {
		p.addRandomFault(p.pickMachines(p.nodes, 1), duration-p.drawSeconds(1, 15), p.drawSeconds(1, 18), func(candidate fault) bool { return !candidate.needsController })
	}
}

// addFailover leaves a quorum and a controller majority. Its faults can outlast promise 5's bound, and a repair's delay.
func (p *planner) addFailover(nodes []string) {
	duration := p.drawSeconds(1, 18)
	if p.random.IntN(8) == 0 {
		duration = p.drawSeconds(32, 40)
	}
	if len(nodes) == 1 {
		p.addRandomFault(nodes, 0, duration, func(fault) bool { return true })
	} else {
		p.addGroupFault(nodes, 0, duration)
	}
	minority := p.pickMachines(p.controllers, p.random.IntN((len(p.controllers)+1)/2))
	for _, member := range minority {
		start := p.drawSeconds(0, 1)
		p.addRandomFault([]string{member}, start, max(duration-start, 1), func(candidate fault) bool { return len(minority) == 1 || !candidate.needsController })
	}
}

// addDiskLossWithoutPeer lets one node fall behind, then takes a disk from a second while a third is unreachable.
// They are in distinct racks, as the members of a partition are. The first is killed, because a paused node would find
// the writes in its socket.
func (p *planner) addDiskLossWithoutPeer() {
	var machines []string
	for _, rack := range p.random.Perm(rackCount) {
		machines = append(machines, p.pickMachines(p.getRackNodes(rack), 1)...)
	}
	if p.random.IntN(3) == 0 {
		machines = p.pickMachines(p.controllers, 3)
	}
	p.addFault(getFault("kill"), machines[:1], 0, 3)
	p.addFault(getFault([]string{"old-disk", "empty-disk"}[p.random.IntN(2)]), machines[1:2], 2, 0.5)
	p.addFault(getFault("isolation"), machines[2:], 2, p.drawSeconds(4, 10))
}

// addRestartWithAbsentNode takes the power or the disk of a node once a node of another rack has been excluded.
func (p *planner) addRestartWithAbsentNode() {
	racks := p.random.Perm(rackCount)
	second := getFault([]string{"power-loss", "power-loss", "old-disk", "empty-disk"}[p.random.IntN(4)])
	p.addFault(getFault("kill"), p.pickMachines(p.getRackNodes(racks[0]), 1), 0, 25)
	p.addFault(second, p.pickMachines(p.getRackNodes(racks[1]), 1), p.drawSeconds(6, 8), 0.5)
}

// addRebootWithAbsentController reboots a controller member while another is absent, and then needs a failover.
func (p *planner) addRebootWithAbsentController() {
	members := p.pickMachines(p.controllers, 2)
	p.addFault(getFault("kill"), members[:1], 0, 22)
	p.addFault(reboot, members[1:], p.drawSeconds(3, 5), 0.5)
	p.addFault(getFault("kill"), p.pickMachines(p.nodes, 1), 10, 12)
}

// addOverload raises the load above the capacity. In half of the floods a node fails too.
func (p *planner) addOverload() {
	if p.random.IntN(3) == 0 || slices.Contains(p.excluded, readFlood.name) {
		p.addFault(cpuStarvation, p.nodes, 0, 20)
		return
	}
	p.addFault(readFlood, []string{"l1"}, 0, 25)
	if p.random.IntN(2) == 0 {
		p.addGroupFault(p.pickMachines(p.nodes, 1), p.drawSeconds(8, 12), p.drawSeconds(1, 10))
	}
}

func (p *planner) addOverlappingFaults() {
	for _, machine := range p.pickMachines(slices.Concat(p.controllers, p.nodes), 3+p.random.IntN(4)) {
		p.addRandomFault([]string{machine}, p.drawSeconds(0, 5), p.drawSeconds(0, 8), func(candidate fault) bool { return !candidate.needsController })
	}
}

func (p *planner) addGroupFault(machines []string, start, duration float64) {
	p.addRandomFault(machines, start, duration, func(candidate fault) bool { return candidate.suitsGroup })
}

// drawSeconds returns a multiple of a quarter second.
func (p *planner) drawSeconds(minimum, maximum int) float64 {
	return float64(minimum) + float64(p.random.IntN(4*(maximum-minimum)+1))/4
}

func (p *planner) pickMachines(candidates []string, count int) (machines []string) {
	for _, index := range p.random.Perm(len(candidates))[:min(count, len(candidates))] {
		machines = append(machines, candidates[index])
	}
	return machines
}

func (p *planner) getRackNodes(rack int) (machines []string) {
	for index := rack; index < len(p.nodes); index += rackCount {
		machines = append(machines, p.nodes[index])
	}
	return machines
}
