package fsm

import (
	"fmt"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
)

const spaceRemedy = "add a node, delete keys or raise the quotas"

// spaceCheck finds the copies that the planner does not move, because it takes no node over a quota.
type spaceCheck struct {
	health *health.View
	// The functions compute their results once, and only if a copy is missing or a node is draining.
	listReceivers     func() []receiverSpace
	listImpairedZones func() []string
}

// receiverSpace is the free space of a node up to its quotas, and up to health.BackgroundQuotaShare of them.
type receiverSpace struct {
	node                 uint32
	free, backgroundFree placement.Size
}

func (s *statusReporter) newSpaceCheck() spaceCheck {
	return spaceCheck{s.health, sync.OnceValue(func() (receivers []receiverSpace) {
		for _, n := range s.Nodes {
			if s.planner.CanReceive(n) {
				receivers = append(receivers,
					receiverSpace{n.Info.Node, s.health.GetFreeSpace(n, 1), s.health.GetFreeSpace(n, health.BackgroundQuotaShare)})
			}
		}
		return receivers
	}), sync.OnceValue(s.health.ListImpairedZones)}
}

// lacksSpace reports whether some node could take a further copy of p, but none has the space.
func (c spaceCheck) lacksSpace(p *state.Partition, isBackground bool) (hasCandidate bool) {
	size := c.health.GetCopySize(p)
	for _, receiver := range c.listReceivers() {
		if slices.Contains(p.Info.Active.GetMembers(), receiver.node) {
			continue
		}
		if size.FitsIn(receiver.backgroundFree) || !isBackground && size.FitsIn(receiver.free) {
			return false
		}
		hasCandidate = true
	}
	return hasCandidate
}

func (c spaceCheck) preventsRepair(p *state.Partition, missing *state.Node) bool {
	return c.lacksSpace(p, !missing.Info.IsRemoved && !missing.IsDraining && slices.Contains(c.listImpairedZones(), missing.Info.Zone))
}

func (s *statusReporter) addBlockedDrains(list *problemList, space spaceCheck) {
	for _, n := range s.Nodes {
		if !n.IsDraining || n.Info.IsRemoved {
			continue
		}
		description := fmt.Sprintf("the drain of node %s waits, because no other node has space for the copy", n.Info.Name)
		for _, p := range n.Partitions {
			if p.Plan == nil && p.Info.Target == nil && space.lacksSpace(p, false) {
				list.add(p, "drain_blocked", description, spaceRemedy)
			}
		}
	}
}
