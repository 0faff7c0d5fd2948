package fsm

import (
	"errors"
	"fmt"
	"strings"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Below ids.MinClusterVersion, the leader registers no node and decides nothing, so no node serves or writes.
// It raises the version once every node waits to register, or was declared lost.
// That one command is the whole migration. See journal/oldest-supported-release.md.

const frozenRemedy = "stop all processes, start them with release 0.3.0, and follow the remedy in its `epochkv status`"

var errMigrating = errors.New("the cluster is being migrated from an earlier release: see `epochkv status`")

// IsMigrating reports whether the applied state is below the version at which this binary serves.
func (c *core) IsMigrating() bool { return c.ClusterVersion < ids.MinClusterVersion }

// holdRegister records register without an answer, so that the node repeats it. It rejects an earlier release.
func (l *leader) holdRegister(address string, register *wire.Register) {
	version := ids.ClusterVersion(register.MaxClusterVersion)
	if version < ids.MinMigratorVersion {
		l.messenger.send(address, &wire.Envelope{RegisterReply: &wire.RegisterReply{
			Nonce: register.Nonce,
			Error: fmt.Sprintf("the cluster is being migrated to version %d, which this binary does not support: upgrade it",
				ids.MaxClusterVersion),
		}})
	} else if n := l.NodesByName[register.Name]; n != nil {
		l.health.StoreRegister(n)
		l.heldVersions[n] = version
	}
}

// checkCallDuringMigration permits queries, and the declaration that an absent node is lost.
func (a *adminHandler) checkCallDuringMigration(request *wire.AdminRequest) error {
	switch {
	case request.GetStatus != nil, request.ProbeLog != nil, request.ListNodes != nil, request.ListPartitions != nil,
		request.LocatePartition != nil:
		return nil
	case !request.RemoveNode.GetIsLost():
		return errMigrating
	}
	if n := a.NodesByName[request.RemoveNode.Name]; n != nil && a.health.IsSending(n) {
		return fmt.Errorf("node %q is up, so it is not lost", n.Info.Name)
	}
	return nil
}

// findMigrationObstacle describes a record that only an earlier release can resolve, and the remedy. Otherwise it returns "".
func (c *core) findMigrationObstacle() (obstacle, remedy string) {
	if !c.IsMigrating() {
		return "", ""
	}
	for _, p := range c.Partitions.List() {
		switch {
		case p.IsRolledBack:
			return fmt.Sprintf("partition %d, which release 0.3.0 has frozen", p.Info.Partition), frozenRemedy
		case len(p.MismatchedMembers) > 0 && c.Identity.InitialVersion < ids.ClusterVersion3:
			// At its change to version 3, release 0.3.0 may have recorded the correct copies as the outliers. The first
			// epoch after the migration would then go to the diverged one.
			return fmt.Sprintf("partition %d, whose copies differ", p.Info.Partition),
				"stop all processes, start them with release 0.4.0, which compares the copies again, and wait for cluster version 4"
		}
	}
	return "", ""
}

// describeMigration names the processes for which the migration waits.
func (s *statusReporter) describeMigration() *wire.Problem {
	problem := &wire.Problem{
		Code:        "migrating",
		Description: fmt.Sprintf("not serving: the data has cluster version %d, and its migration waits for ", s.ClusterVersion),
	}
	var names []string
	for _, n := range s.Nodes {
		if !n.Info.IsRemoved && !s.health.IsSending(n) {
			names = append(names, n.Info.Name)
		}
	}
	switch obstacle, remedy := s.findMigrationObstacle(); {
	case obstacle != "":
		problem.Description, problem.Remedy = problem.Description+obstacle, remedy
	case len(names) == 0:
		problem.Description += "every controller member"
		problem.Remedy = "start each with this release; if one is gone for good, run `epochkv controller remove ID --lost`"
	default:
		problem.Description += strings.Join(names, ", ")
		problem.Remedy = "start each with this release; if one is gone for good, run `epochkv node remove ID --lost --force`"
	}
	return problem
}

// getSupportedVersion returns the highest cluster version that the process of n is known to support, or 0.
func (l *leader) getSupportedVersion(n *state.Node) ids.ClusterVersion {
	switch {
	case l.IsMigrating():
		return l.heldVersions[n]
	case l.health.IsSilent(n):
		return 0 // It may be restarting with the previous binary.
	default:
		return ids.ClusterVersion(l.health.GetReport(n).GetMaxClusterVersion())
	}
}
