package fsm

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// GetDoubt returns the doubt in the applied state.
func (m *Machine) GetDoubt() uint64 { return m.Doubt }

// EncodeDoubt returns the first command of a leader that may lack committed ones. It needs cluster version 5.
func (m *Machine) EncodeDoubt() []byte {
	revision := m.Revision
	// The doubt of a bootstrap follows no lost command, so its revisions stay short.
	if m.policy.ReadWallClock != nil && (m.Doubt != 0 || m.Identity.IsRecovered()) {
		revision = max(revision, planner.GetClockRevision(m.policy.ReadWallClock()))
	}
	return state.Encode(&wire.Command{
		FormatVersion: uint32(m.ClusterVersion), RevisionFloor: planner.DrawRevisionFloor(m.random, revision), RaisesDoubt: true,
	})
}

// NeedsBootstrap reports whether the leader's first placement waits for PermitPlacement.
func (m *Machine) NeedsBootstrap() bool { return m.leader.planner.Proposer.NeedsBootstrap() }

// PermitPlacement executes a bootstrap on the leader. It returns false until the first placement needs no further one.
func (m *Machine) PermitPlacement() bool { return m.leader.planner.Proposer.PermitPlacement() }

// describeBootstrapCommand returns the command that permits the first placement after a doubt.
func (c *core) describeBootstrapCommand() string {
	command := fmt.Sprintf("epochkv bootstrap --partitions %d --nodes %d", c.Identity.RootCount, c.Identity.InitialNodeCount)
	if c.Identity.AwaitsRestore {
		command += " --await-restore"
	}
	return command + " --confirm-new"
}

// admitPlacement returns false, and notes that for status, if the copies in report descend from another placement than the map.
func (l *leader) admitPlacement(n *state.Node, report *wire.Report) bool {
	isForeign := report.Placement != nil && l.IsForeignPlacement(*report.Placement)
	*l.status.hasForeignPlacement.Get(n) = isForeign
	return !isForeign
}

func (s *statusReporter) addForeignPlacements(list *problemList) {
	for _, n := range s.Nodes {
		if *s.hasForeignPlacement.Get(n) && !n.Info.IsRemoved {
			list.add(nil, "foreign_placement",
				fmt.Sprintf("node %s keeps data from another placement of the partitions, and takes no part in this one", n.Info.Name),
				"to continue with that data, stop the nodes of this placement, empty the controller's data directories, and run "+
					"`epochkv controller recover`; to discard it, empty the node's data directory")
		}
	}
}
