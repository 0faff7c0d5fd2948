package admin

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// ListProblems returns the problems of the cluster and of the controller's group.
// status is nil if no leader answered, and group is nil if no member did.
func ListProblems(status *wire.ClusterStatus, group *wire.GroupStatus) []*wire.Problem {
	problems := slices.Clone(status.GetProblems())
	if status == nil {
		problems = append(problems, describeMissingLeader(group))
	}
	for _, member := range group.GetMembers() {
		if member.State == "unreachable" || member.State == "lost" {
			problems = append(problems, &wire.Problem{
				Code: "controller_down", Description: fmt.Sprintf("controller %s is %s", member.Name, member.State),
				Remedy: fmt.Sprintf("start it, or replace it with `epochkv controller remove %s` and `epochkv controller add`", member.Name),
			})
		}
	}
	return problems
}

func describeMissingLeader(group *wire.GroupStatus) *wire.Problem {
	problem := &wire.Problem{
		Code:        "no_controller_leader",
		Description: "the controller has no leader: serving partitions go on, but failovers and node restarts wait",
		Remedy:      "start or reconnect a majority of the controller's members",
	}
	if group != nil && group.ClusterId == 0 {
		problem.Description = "no cluster is known"
	}
	if group.GetWaitingFor() != "" {
		problem.Remedy = fmt.Sprintf("controller %s waits for %s", group.Name, group.WaitingFor)
	}
	return problem
}
