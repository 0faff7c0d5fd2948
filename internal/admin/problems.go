package admin

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// IsHealthy reports whether the partitions and the controller have their full redundancy. Either argument may be nil.
func IsHealthy(status *wire.ClusterStatus, group *wire.GroupStatus) bool {
	return status.GetIsHealthy() && IsGroupHealthy(group)
}

// IsGroupHealthy reports whether group is the leader's view, and every member votes in it and has a working disk.
func IsGroupHealthy(group *wire.GroupStatus) bool {
	return isLeadersView(group) &&
		!slices.ContainsFunc(group.Members, func(member *wire.GroupMemberStatus) bool { return !isVoting(member) || member.IsDiskStalled })
}

func isLeadersView(group *wire.GroupStatus) bool { return group != nil && group.Name == group.Leader }

// isVoting reports whether the leader hears from member as a voter, and has found that their logs match.
func isVoting(member *wire.GroupMemberStatus) bool {
	return (member.State == "leader" || member.State == "follower") && member.MatchIndex > 0
}

// ListProblems returns the problems of the cluster and of the controller's group.
// status is nil if no leader answered, and group is nil if no member did.
func ListProblems(status *wire.ClusterStatus, group *wire.GroupStatus) []*wire.Problem {
	problems := slices.Clone(status.GetProblems())
	if status == nil {
		problems = append(problems, describeMissingLeader(group))
	}
	for _, member := range group.GetMembers() {
		switch {
		case member.State == "lost":
			problems = append(problems, &wire.Problem{
				Code: "controller_down", Description: fmt.Sprintf("controller %s is lost", member.Name),
				Remedy: fmt.Sprintf("finish `epochkv controller remove %s`, with --lost unless it runs, and add a member", member.Name),
			})
		case member.State == "unreachable":
			problems = append(problems, &wire.Problem{
				Code: "controller_down", Description: fmt.Sprintf("controller %s is %s", member.Name, member.State),
				Remedy: fmt.Sprintf("start it, or replace it with `epochkv controller remove %s` and `epochkv controller add`", member.Name),
			})
		case member.IsDiskStalled && member.State != "unknown":
			problems = append(problems, &wire.Problem{
				Code: "disk_stalled", Description: fmt.Sprintf("the disk of controller %s does not complete writes", member.Name),
				Remedy: "check the disk; replace the member if it does not recover",
			})
		case isLeadersView(group) && !isVoting(member):
			problems = append(problems, &wire.Problem{
				Code: "controller_recovering", Description: fmt.Sprintf("controller %s has not caught up", member.Name),
				Remedy: "wait; its /readyz says what it needs",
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
	if group.GetLeader() != "" && !isLeadersView(group) {
		problem.Description = fmt.Sprintf("the controller's leader %s does not answer this command, although %s follows it", group.Leader, group.Name)
		problem.Remedy = "check that it runs, that this machine reaches it, and that it is below its --max-connections"
	}
	if group.GetWaitingFor() != "" {
		problem.Remedy = fmt.Sprintf("controller %s waits for %s", group.Name, group.WaitingFor)
	}
	return problem
}
