package fsm

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxProblemsPerCode bounds the problems of one kind that status lists.
	maxProblemsPerCode = 10
	// maxListedPartitions bounds the IDs that one problem names.
	maxListedPartitions = 8
)

// problemList collects problems in the order of their severity. Partitions with the same problem share one entry.
type problemList struct {
	entries      []*problemEntry
	entryByText  map[[2]string]*problemEntry
	countsByCode map[string]int
}

type problemEntry struct {
	code, description, remedy string
	partitions                []string
}

// add records a problem of p, or of no partition if p is nil.
func (l *problemList) add(p *state.Partition, code, description, remedy string) {
	key := [2]string{description, remedy}
	entry := l.entryByText[key]
	if entry == nil {
		entry = &problemEntry{code: code, description: description, remedy: remedy}
		l.entryByText[key] = entry
		if l.countsByCode[code]++; l.countsByCode[code] <= maxProblemsPerCode {
			l.entries = append(l.entries, entry)
		}
	}
	if p != nil {
		entry.partitions = append(entry.partitions, fmt.Sprint(p.Info.Partition))
	}
}

func (l *problemList) encode() []*wire.Problem {
	var problems []*wire.Problem
	listedCounts := map[string]int{}
	for _, entry := range l.entries {
		problems = append(problems, &wire.Problem{
			Code: entry.code, Description: describePartitions(entry.partitions) + entry.description, Remedy: entry.remedy,
		})
		listedCounts[entry.code]++
		if omittedCount := l.countsByCode[entry.code] - maxProblemsPerCode; omittedCount > 0 &&
			listedCounts[entry.code] == maxProblemsPerCode {
			problems = append(problems, &wire.Problem{
				Code: entry.code, Description: fmt.Sprintf("%d more problems of this kind", omittedCount),
				Remedy: "see `epochkv node list` and `epochkv partition list`",
			})
		}
	}
	return problems
}

func describePartitions(ids []string) string {
	switch {
	case len(ids) == 0:
		return ""
	case len(ids) == 1:
		return "partition " + ids[0] + ": "
	case len(ids) <= maxListedPartitions:
		return "partitions " + strings.Join(ids, ", ") + ": "
	default:
		return fmt.Sprintf("partitions %s and %d more: ", strings.Join(ids[:maxListedPartitions], ", "), len(ids)-maxListedPartitions)
	}
}

func (s *statusReporter) listProblems(unhealthy []health.Partition, zones []*wire.ZoneStatus) []*wire.Problem {
	if s.IsMigrating() {
		return []*wire.Problem{s.describeMigration()}
	}
	list := &problemList{entryByText: map[[2]string]*problemEntry{}, countsByCode: map[string]int{}}
	if s.LacksPartitions() {
		list.add(nil, "map_incomplete", "the controller has lost the records of some partitions, and no node with a copy has reported yet",
			"start the nodes that are down, with the present --controllers")
	} else if s.planner.Proposer.NeedsBootstrap() {
		list.add(nil, "not_placed", "the controller has no partitions, and cannot prove that it has never placed any",
			"if the cluster has served, start its nodes; only if it is new, run `"+s.describeBootstrapCommand()+"`")
	} else if s.planner.AwaitsVersionForPlacement() {
		list.add(nil, "not_placed", "the first placement waits for cluster version 5", "start every node and controller member with this release")
	} else if requiredCount := s.GetRequiredNodeCount(); s.Partitions.Len() == 0 {
		list.add(nil, "not_placed",
			fmt.Sprintf("%d of the %d nodes that the first placement needs have registered", requiredCount-s.CountMissingNodes(), requiredCount),
			"start the others with `epochkv node`")
	}
	s.addForeignPlacements(list)
	s.addRestoreProblem(list)
	s.addLeaseDelayProblem(list)
	var degraded []*state.Partition
	for _, health := range unhealthy {
		if !health.IsServing {
			s.addOutage(list, health.Partition)
		} else if health.IsDegraded() {
			degraded = append(degraded, health.Partition)
		}
	}
	for _, health := range unhealthy {
		s.addHashMismatch(list, health.Partition)
	}
	s.addZoneProblems(list, zones)
	for _, n := range s.Nodes {
		s.addNodeProblems(list, n)
	}
	repairs := s.newRepairCheck()
	for _, p := range degraded {
		description, remedy := repairs.describeDegradation(p)
		list.add(p, "partition_degraded", description, remedy)
	}
	repairs.addBlockedDrains(list)
	s.addReplicaCuts(list)
	return list.encode()
}

// addOutage explains why p does not serve.
func (s *statusReporter) addOutage(list *problemList, p *state.Partition) {
	absent := s.health.ListAbsentMembers(p)
	names := make([]string, len(absent))
	for index, member := range absent {
		names[index] = member.Info.Name
	}
	unconfirmed := slices.DeleteFunc(s.health.ListSealedNodes(p), func(n *state.Node) bool { return !s.IsRemovalUnconfirmed(p, n) })
	awaitsHashComparison := s.health.FindServingReport(p).GetAwaitsHashComparison() && s.planner.AssessHealth(p).IsServing
	switch {
	case p.IsRolledBack:
		list.add(p, "partition_rolled_back", "frozen by release 0.3.0, whose controller lost a committed split or move",
			frozenRemedy)
	case awaitsHashComparison && len(s.health.ListMismatchedMembers(p)) > 0:
		list.add(p, "partition_waiting", "not serving: the owner has restarted, and no replica matches its copy",
			"start any absent member; if that does not end the wait, select another copy with `epochkv partition move`")
	case awaitsHashComparison || s.planner.GetProgress(p).IsProposed || s.planner.IsSettling(p) || s.planner.GetProgress(p).Suspicion.IsRunning:
		list.add(p, "partition_changing", "not serving while an epoch starts", "wait a moment")
	case len(absent) > 0 && s.IsInDoubt(p):
		list.add(p, "partition_waiting",
			fmt.Sprintf("not serving: the controller may have lost changes, which only %s can rule out", strings.Join(names, " and ")),
			s.describeRemedy(absent[0]))
	case len(absent) > 0:
		list.add(p, "partition_waiting",
			fmt.Sprintf("not serving: too few current copies without %s", strings.Join(names, " and ")),
			s.describeRemedy(absent[0]))
	case len(unconfirmed) > 0 && (p.Info.Active == nil || !s.health.IsLossUnconfirmed(p)):
		list.add(p, "partition_waiting",
			fmt.Sprintf("not serving: %s was removed, and the controller may have lost its replacement", unconfirmed[0].Info.Name),
			"start every node that is down, and repair the network; only if no other node has a copy, run "+
				fmt.Sprintf("`epochkv node remove %s --lost`", unconfirmed[0].Info.Name))
	case s.health.IsLossUnconfirmed(p):
		list.add(p, "partition_waiting", "not serving: two of its members were removed, and the controller may have lost their replacement",
			"start every node that is down, and repair the network; only if no other node has a copy, run "+
				"`epochkv partition accept-loss ID --lease-delay DURATION`")
	case p.Info.Active != nil && state.CountFunc(p.Info.Active.Members, s.IsRemoved) >= health.QuorumSize &&
		s.planner.Successors.CanAnyMemberSeal(p):
		list.add(p, "partition_no_quorum", "not serving: the remaining copy has every write, but no other node can take a second",
			"add a node; if one is running, `epochkv node list` shows its state and its unreachable peers")
	case len(s.health.ListSuspects(p)) > 0 && !s.planner.Successors.CanAnyMemberSeal(p):
		list.add(p, "partition_lost", "not serving: only a copy that differs from the others may have every write",
			"restore a backup, or continue from that copy with `epochkv partition accept-loss ID`")
	case p.Info.Active != nil && s.health.HasLostWrites(p) && !s.planner.Successors.CanAnyMemberSeal(p):
		list.add(p, "partition_lost", "not serving: two copies are lost, so acknowledged writes may be missing",
			"restore a backup, or continue from what remains with `epochkv partition accept-loss ID --lease-delay DURATION`")
	default:
		list.add(p, "partition_no_quorum", "not serving: no two members with current copies reach each other",
			"repair the network between them, or add nodes in place of lost ones; `epochkv node list` shows unreachable peers")
	}
}

// describeRemedy tells how to get the absent node n back.
func (s *statusReporter) describeRemedy(n *state.Node) string {
	if s.health.IsSending(n) {
		return fmt.Sprintf("%s was running within the last %v: check its disk, and that the other members reach it at %s",
			n.Info.Name, s.policy.SilenceTimeout, n.Info.Address)
	}
	if s.health.IsAwaited(n) {
		return fmt.Sprintf("wait a moment: %s has yet to report to the controller's new leader", n.Info.Name)
	}
	return fmt.Sprintf("start or reconnect %s; if its disk is gone for good, run `epochkv node remove %[1]s --lost`", n.Info.Name)
}

// addHashMismatch names the copy of p that differs from both others, if there is a mismatch.
func (s *statusReporter) addHashMismatch(list *problemList, p *state.Partition) {
	var names []string
	for _, id := range s.health.ListMismatchedMembers(p) {
		names = append(names, s.GetNode(id).Info.Name)
	}
	if len(names) == 0 {
		return
	}
	owner := s.GetNode(p.Info.Active.Owner).Info.Name
	if s.health.FindServingReport(p).GetAwaitsHashComparison() {
		owner += ", which has restarted and serves only once a replica matches"
	}
	remedy := s.describeMismatchRemedy(p)
	list.add(p, "hash_mismatch", fmt.Sprintf("the state of %s differs from that of the owner %s", strings.Join(names, " and "), owner), remedy)
}

func (s *statusReporter) addNodeProblems(list *problemList, n *state.Node) {
	name := n.Info.Name
	switch s.health.DescribeNodeState(n) {
	case "down":
		list.add(nil, "node_down", fmt.Sprintf("node %s is down, and holds %d copies", name, len(n.Partitions)),
			s.describeRemedy(n))
	case "silent":
		list.add(nil, "node_silent", fmt.Sprintf("node %s does not report to the controller, but its peers reach it", name),
			"repair the network between it and the controller's leader")
	case "stalled":
		list.add(nil, "disk_stalled", fmt.Sprintf("the disk of node %s does not complete writes", name),
			fmt.Sprintf("check the disk; run `epochkv node drain %s` if it does not recover", name))
	}
	if s.health.HasRecentReport(n) && s.messenger.isRelayedByPeer(n.Info.Address) {
		list.add(nil, "node_relayed", fmt.Sprintf("node %s reaches no controller member, and reports through a peer", name),
			"repair the network between it and the controller")
	}
	if s.health.HasRecentReport(n) && s.health.GetHealth(n).IsSlow {
		s.addSlowNodeProblem(list, n)
	}
	if s.health.HasRecentReport(n) && s.health.GetReport(n).IsOverQuota {
		remedy := "delete keys, add nodes, or restart it with a higher quota"
		if s.Restore.GetPhase() == wire.RestorePhase_RESTORE_PHASE_AWAITED { // No client can delete a key.
			remedy = "add nodes, or restart it with a higher quota, and then repeat the restore"
		}
		list.add(nil, "over_quota", fmt.Sprintf("node %s is over its memory or disk quota, and rejects growth", name), remedy)
	}
}

// addReplicaCuts lists the partitions whose replicas both work but could not replace their owner.
func (s *statusReporter) addReplicaCuts(list *problemList) {
	for _, p := range s.Partitions.List() {
		replicas := s.health.ListReplicas(p)
		if len(replicas) == 0 || !s.health.IsCut(replicas[0], replicas[1]) {
			continue
		}
		if owner := s.GetNode(p.Info.Active.Owner); !s.health.IsCut(owner, replicas[0]) && !s.health.IsCut(owner, replicas[1]) {
			first, second := replicas[0].Info.Name, replicas[1].Info.Name
			list.add(p, "replicas_cut", fmt.Sprintf("the replicas %s and %s do not reach each other, so the owner cannot fail over",
				min(first, second), max(first, second)), "repair the network between them")
		}
	}
}

func (s *statusReporter) addRestoreProblem(list *problemList) {
	switch s.Restore.GetPhase() {
	case wire.RestorePhase_RESTORE_PHASE_AWAITED:
		list.add(nil, "awaiting_restore", "the cluster serves no client until a restore completes",
			"run `epochkv restore FILE --lease-delay DURATION`, or repeat it if it was interrupted")
	case wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY:
		list.add(nil, "lease_delay",
			fmt.Sprintf("no lease is granted for another %v, because holders in the replaced cluster may still act",
				max(s.GetRemainingLeaseDelay(), 0).Round(time.Second)),
			"wait")
	}
}

// addLeaseDelayProblem lists the partitions that have a lease delay, with the longest that remains.
func (s *statusReporter) addLeaseDelayProblem(list *problemList) {
	var delayed []*state.Partition
	var longestMs uint64
	for _, p := range s.Partitions.List() {
		if report := s.health.FindServingReport(p); report.GetIsLeaseDelaySuspended() {
			list.add(p, "lease_delay_suspended", "no lease is granted or renewed, because sessions from before an accepted loss may still hold lost leases",
				"run `epochkv session revoke-all` once every partition serves")
		} else if delayMs := report.GetLeaseDelayMs(); delayMs != 0 {
			delayed, longestMs = append(delayed, p), max(longestMs, delayMs)
		}
	}
	description := fmt.Sprintf("no lease is granted or renewed for another %v, because holders from before a restore or an accepted loss may still act",
		(time.Duration(longestMs) * time.Millisecond).Round(time.Second))
	for _, p := range delayed {
		list.add(p, "lease_delay", description, "wait, or run `epochkv lease shorten-delay DURATION` if they will have stopped by then")
	}
}

func (s *statusReporter) addSlowNodeProblem(list *problemList, n *state.Node) {
	name := n.Info.Name
	remedy := fmt.Sprintf("check its network, CPU limit and swapping; run `epochkv node drain %s` if that lasts", name)
	if !s.health.HasSymptom(n) {
		remedy = fmt.Sprintf("it has recovered, and gets partitions again in %v",
			max(s.health.GetProbationEnd(n)-s.clock.Now(), 0).Round(time.Second))
	}
	list.add(nil, "node_slow", fmt.Sprintf("node %s is slower than its peers: %s", name, s.health.GetHealth(n).Symptom), remedy)
}
