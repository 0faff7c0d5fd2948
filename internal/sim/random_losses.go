package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/vfs"
)

func (i *injector) checkRepairs() {
	if i.hasUnrepairedLoss[false] && i.areCopiesCurrent() && !slices.ContainsFunc(i.observer.partitions.List(), i.hasRetiredMember) {
		i.hasUnrepairedLoss[false] = false
	}
	if i.hasUnrepairedLoss[true] && !i.isChangingGroup && i.config.controllerCount > 1 && i.areControllersLevel() {
		i.hasUnrepairedLoss[true] = false
	}
}

// newLoss returns a fault that destroys data, and so waits for the repair of the previous one.
func (i *injector) newLoss(name string, destroy func(*machine, time.Duration)) fault {
	return fault{name, func(m *machine, duration time.Duration) bool {
		if i.hasUnrepairedLoss[m.isController] {
			return false
		}
		i.hasUnrepairedLoss[m.isController] = true
		destroy(m, duration)
		return true
	}}
}

func (i *injector) listLosses() []fault {
	return []fault{
		i.newLoss("empty_disk", func(m *machine, d time.Duration) { m.replaceDisk(vfs.NewMemory(i.random), d) }),
		i.newLoss("old_disk", (*machine).restoreBackup),
		i.newLoss("flipped_bits", func(m *machine, d time.Duration) { m.flipBits(i.drawInt(1, 3), d) }),
		i.newLoss("lost_machine", i.loseMachine),
	}
}

func (i *injector) loseMachine(m *machine, duration time.Duration) {
	switch {
	case m.isController:
		i.isChangingGroup = true
		i.operator.replaceLostController(m, func() { i.isChangingGroup = false })
	case i.drawBool(0.5) || !m.hasRegistered():
		m.cutPower(indefinitely)
		i.operator.replaceLostNode(m, func() {})
	default:
		// The operator is mistaken: the process runs, clients reach it, and it reappears after the declaration.
		others := getEndpoints(filter(i.machines, func(other *machine) bool { return other != m }))
		duration += 3 * time.Second
		i.cutLinks([]*endpoint{&m.endpoint}, others, duration)
		isRemoved := false
		i.operator.replaceLostNode(m, func() { isRemoved = true })
		i.schedule(duration, func() {
			// The controller refuses to declare a node lost that it hears from.
			if !isRemoved {
				m.cutPower(indefinitely)
			}
		})
	}
}

// swapQuorum lets two of three members go on without the third, and then makes the third rely on just one of them,
// which may have lost its data in between. Independent faults rarely form this sequence, which most safety rules exist for.
func (i *injector) swapQuorum(m *machine, _ time.Duration) bool {
	tag, members := i.drawTag(), listMembers(i.controllers)
	if info := i.locateKey(i.drawKey(tag)); !m.isController && info.GetActive() != nil {
		members = listMembers(i.getMembers(info))
	}
	if len(members) < 3 || members[0].isController != m.isController {
		return false
	}
	i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	laggard, pivot, witness := members[0], members[1], members[2]
	firstPhase, secondPhase := pick(i.random, 20*time.Millisecond, 300*time.Millisecond, 1200*time.Millisecond), i.drawDuration(time.Second, 3*time.Second)

	pivot.takeBackup()
	i.cutFromMembers(laggard, members, firstPhase, firstPhase+pick(i.random, 0, secondPhase))
	i.startBoundedBurst(tag, 4, firstPhase)
	i.schedule(firstPhase-time.Microsecond, func() {
		i.cutFromMembers(witness, members, secondPhase, secondPhase)
		i.startBoundedBurst(tag, 8, secondPhase)
		faults := append(i.listLosses()[:3], newFault("power_loss", (*machine).cutPower), newFault("kill", (*machine).kill))
		i.inject(pick(i.random, faults...), pivot, i.drawDuration(time.Millisecond, 100*time.Millisecond))
	})
	return true
}

// cutFromMembers cuts m off from members for duration, and perhaps from the controller for controllerDuration.
func (i *injector) cutFromMembers(m *machine, members []*machine, duration, controllerDuration time.Duration) {
	target := []*endpoint{&m.endpoint}
	i.cutLinks(target, getEndpoints(members), duration)
	if !m.isController && i.drawBool(0.6) {
		i.cutLinks(target, getEndpoints(i.controllers), controllerDuration)
	}
}
