package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// stopPollInterval is long because each poll lists every partition.
	stopPollInterval = 250 * time.Millisecond
	// confirmationTimeout bounds the wait for reports that are newer than the check. Nodes report each second.
	confirmationTimeout = 3 * time.Second
)

// Errors of CheckSafeToStop.
var (
	ErrUnknownMember = errors.New("no such node or controller member")
	ErrUnsafeToStop  = errors.New("not safe to stop")
)

// errSeveralControllerMembers is a rejection that no state of the cluster ends.
var errSeveralControllerMembers = errors.New("the controller survives the loss of only one member's disk")

// WaitUntilSafeToStop repeats CheckSafeToStop until it succeeds, through controller outages too.
// It fails at once if names has more than one controller member.
func (c *Client) WaitUntilSafeToStop(ctx context.Context, names []string, wait Wait) error {
	return repeatStopCheck(ctx, wait, func() error { return c.CheckSafeToStop(ctx, names, wait.CallTimeout) })
}

func repeatStopCheck(ctx context.Context, wait Wait, check func() error) error {
	lastProgress := ""
	for {
		err := check()
		if _, isRejected := errors.AsType[*RejectedError](err); isRejected || err == nil ||
			errors.Is(err, ErrUnknownMember) || errors.Is(err, errSeveralControllerMembers) {
			return err
		}
		if err.Error() != lastProgress && wait.OnProgress != nil {
			lastProgress = err.Error()
			wait.OnProgress(lastProgress)
		}
		if sleep(ctx, stopPollInterval) != nil {
			return err
		}
	}
}

// CheckSafeToStop returns nil if the controller and every partition keep a working, up-to-date majority without the
// named nodes and controller members. Each process that it counts has given evidence of that since the call began.
// callTimeout, if positive, bounds each call to the controller.
func (c *Client) CheckSafeToStop(ctx context.Context, names []string, callTimeout time.Duration) error {
	status, revision, err := c.probeLog(ctx, callTimeout)
	if err != nil {
		return err
	}
	check := &stopCheck{
		client: c, names: names, callTimeout: callTimeout, startedAt: time.Now(), revision: revision,
	}
	for _, problem := range status.GetProblems() {
		switch problem.Code {
		case "hash_mismatch":
			return fmt.Errorf("%w: %s", ErrUnsafeToStop, problem.Description)
		case "partition_rolled_back", "partition_unverified", "map_incomplete":
			check.mapProblem = problem
		}
	}
	for {
		isLastPass := time.Since(check.startedAt) >= confirmationTimeout // A slow pass can end long after its evidence.
		check.unconfirmedName = ""
		if err := check.checkCluster(ctx); err != nil || check.unconfirmedName == "" {
			return err
		}
		if isLastPass {
			return fmt.Errorf("%w: %s has not shown within %v that it %s",
				ErrUnsafeToStop, check.unconfirmedName, confirmationTimeout, check.unconfirmedCondition)
		}
		if err := sleep(ctx, stopPollInterval); err != nil {
			return err
		}
	}
}

// stopCheck is the state of one CheckSafeToStop.
type stopCheck struct {
	client      *Client
	names       []string
	callTimeout time.Duration
	// revision is that of the command proposed at startedAt.
	startedAt time.Time
	revision  uint64
	// mapProblem is set if the map may lack a move, so that any node can be an owner that no failover replaces.
	mapProblem *wire.Problem
	// stoppingAddresses holds the addresses of the named processes.
	stoppingAddresses []string
	// unconfirmedName is a process that the last pass has counted on evidence from before startedAt, or empty.
	// unconfirmedCondition is what it has yet to show.
	unconfirmedName, unconfirmedCondition string
}

// checkCluster lists the nodes before the partitions, which therefore reflect reports that are at least as new.
func (s *stopCheck) checkCluster(ctx context.Context) error {
	requestedAt := time.Now()
	var replies [3]*wire.AdminReply
	for index, request := range []*wire.AdminRequest{
		{ListNodes: &wire.ListNodesRequest{}}, newListPartitionsRequest(0), {Group: &wire.GroupRequest{}},
	} {
		reply, err := s.client.callWithTimeout(ctx, request, s.callTimeout)
		if err != nil {
			return err
		}
		replies[index] = reply
	}
	nodes, group := map[string]*wire.NodeStatus{}, replies[2].GetGroup().GetStatus()
	for _, node := range replies[0].Nodes {
		nodes[node.Name] = node
	}
	if !isLeadersView(group) {
		return ErrNoLeader
	}
	var stoppingControllers, stoppingNodes []string
	s.stoppingAddresses = nil
	for _, name := range slices.Compact(slices.Sorted(slices.Values(s.names))) {
		memberIndex := slices.IndexFunc(group.Members, func(m *wire.GroupMemberStatus) bool { return m.Name == name })
		if memberIndex < 0 && nodes[name] == nil {
			return fmt.Errorf("%w: %q", ErrUnknownMember, name)
		}
		if memberIndex >= 0 {
			stoppingControllers = append(stoppingControllers, name)
			s.stoppingAddresses = append(s.stoppingAddresses, group.Members[memberIndex].Address)
		}
		if nodes[name] != nil {
			stoppingNodes = append(stoppingNodes, name)
			s.stoppingAddresses = append(s.stoppingAddresses, nodes[name].Address)
		}
	}
	if len(stoppingControllers) > 1 {
		// A command that commits after the check can be on those members and on only one other.
		return fmt.Errorf("%w: %w: stop %s one at a time, for example with `epochkv safe-to-stop --wait %s`",
			cmp.Or(s.checkGroup(ctx, group), ErrUnsafeToStop), errSeveralControllerMembers, strings.Join(stoppingControllers, " and "),
			strings.Join(slices.DeleteFunc(slices.Clone(s.names), func(name string) bool {
				return slices.Contains(stoppingControllers[1:], name)
			}), " "))
	}
	if s.mapProblem != nil && len(stoppingNodes) > 0 {
		return fmt.Errorf("%w: %s", ErrUnsafeToStop, s.mapProblem.Description)
	}
	if len(stoppingNodes) > 0 {
		s.confirmMap(stoppingNodes, replies[0].Nodes, replies[1].Partitions, requestedAt.Sub(s.startedAt))
	}
	for _, partition := range replies[1].Partitions {
		reason := s.findUnsafeReason(partition, s.selectMembers(partition), nodes, requestedAt.Sub(s.startedAt))
		if reason == "" && len(stoppingNodes) > 1 {
			reason = findMembershipChange(partition, nodes)
		}
		if reason != "" {
			return fmt.Errorf("%w: partition %d %s", ErrUnsafeToStop, partition.Partition, reason)
		}
	}
	if len(stoppingControllers) == 0 {
		if !isStoredOnMajority(listVoters(group, ""), s.revision) {
			s.unconfirmedName, s.unconfirmedCondition = "the controller", "can commit a handover"
		}
		return nil
	}
	return s.checkGroup(ctx, group)
}

// confirmMap sets unconfirmedName unless new reports show that the map lists every copy of the stopping nodes. A controller
// that has lost commands learns of that only from reports: from the node's own, or from those of the members that it has replaced.
func (s *stopCheck) confirmMap(stopping []string, nodes []*wire.NodeStatus, partitions []*wire.PartitionStatus, maxReportAge time.Duration) {
	hasReported, silentName := map[string]bool{}, ""
	for _, node := range nodes {
		isReporting := !slices.Contains([]string{"unknown", "silent", "down"}, node.State)
		hasReported[node.Name] = isReporting && hasReportWithin(node, maxReportAge)
		switch {
		case node.IsRemoved:
		case node.IsAheadOfMap && isReporting:
			s.unconfirmedName, s.unconfirmedCondition = node.Name, "has no change that the controller lacks"
		case !slices.Contains(stopping, node.Name) || hasReported[node.Name]:
		case isReporting || node.State == "unknown":
			s.unconfirmedName, s.unconfirmedCondition = node.Name, "holds no copy that the map lacks"
		default:
			silentName = node.Name
		}
	}
	isUnconfirmed := func(partition *wire.PartitionStatus) bool {
		return len(slices.DeleteFunc(slices.Clone(partition.Members), func(member *wire.MemberStatus) bool {
			return !hasReported[member.Name] || !member.IsCurrent
		})) < 2
	}
	if silentName != "" && slices.ContainsFunc(partitions, isUnconfirmed) {
		s.unconfirmedName, s.unconfirmedCondition = silentName, "holds no copy of a partition whose members do not report"
	}
}

func hasReportWithin(node *wire.NodeStatus, maxAge time.Duration) bool {
	return time.Duration(node.ReportAgeMs+1)*time.Millisecond <= maxAge
}

// findMembershipChange says why partition is about to get other members, which may be two of the named nodes, or returns "".
func findMembershipChange(partition *wire.PartitionStatus, nodes map[string]*wire.NodeStatus) string {
	if partition.Change != "" {
		return fmt.Sprintf("is changing (%s), so only one node can stop", partition.Change)
	}
	for _, member := range partition.Members {
		if nodes[member.Name].GetIsDraining() {
			return fmt.Sprintf("has a copy on %s, which is draining, so only one node can stop", member.Name)
		}
	}
	return ""
}

// selectMembers returns the members of partition. If a named node is only about to become one, it returns those after
// that change, which can complete before the node stops.
func (s *stopCheck) selectMembers(partition *wire.PartitionStatus) []*wire.MemberStatus {
	isStopping := func(member *wire.MemberStatus) bool { return slices.Contains(s.names, member.Name) }
	var nextMembers []*wire.MemberStatus
	for _, name := range partition.NextMembers {
		member := &wire.MemberStatus{Name: name}
		if index := slices.IndexFunc(partition.Members, func(m *wire.MemberStatus) bool { return m.Name == name }); index >= 0 {
			member = partition.Members[index]
		}
		nextMembers = append(nextMembers, member)
	}
	if !slices.ContainsFunc(partition.Members, isStopping) && slices.ContainsFunc(nextMembers, isStopping) {
		return nextMembers
	}
	return partition.Members
}

// findUnsafeReason says why partition, with members, needs one of the named processes, or returns "".
func (s *stopCheck) findUnsafeReason(
	partition *wire.PartitionStatus, members []*wire.MemberStatus, nodes map[string]*wire.NodeStatus, maxReportAge time.Duration,
) string {
	var stopping, remaining []string
	for _, member := range members {
		if slices.Contains(s.names, member.Name) {
			stopping = append(stopping, member.Name)
		} else {
			remaining = append(remaining, member.Name)
		}
	}
	switch {
	case len(stopping) == 0:
		return ""
	case len(stopping) > 1:
		return "has copies on " + strings.Join(stopping, " and ")
	case !partition.IsServing:
		return "is not serving"
	case !slices.ContainsFunc(remaining, func(name string) bool { return !s.isRelayStopping(nodes[name]) }):
		// A failover needs one of them to reach the controller. The other can report through that one.
		return fmt.Sprintf("has its other copies on %s, which reach the controller's leader only through a process that would stop",
			strings.Join(remaining, " and "))
	}
	for _, member := range members {
		node, isStopping := nodes[member.Name], member.Name == stopping[0]
		switch {
		case isStopping && member.Name != partition.Owner: // Only the owner's report tells who is in sync.
		case node.GetState() != "up":
			return fmt.Sprintf("has a copy on %s, which is %s", member.Name, node.GetState())
		case !member.IsCurrent || member.LagEntries > 0:
			return fmt.Sprintf("has a copy on %s that is not in sync", member.Name)
		case !isStopping && slices.ContainsFunc(remaining, func(name string) bool { return slices.Contains(node.UnreachablePeers, name) }):
			return fmt.Sprintf("has its other copies on %s, which do not reach each other", strings.Join(remaining, " and "))
		case !hasReportWithin(node, maxReportAge):
			s.unconfirmedName, s.unconfirmedCondition = member.Name, "is up to date"
		case !isStopping && node.GetProbedRevision() < s.revision:
			s.unconfirmedName, s.unconfirmedCondition = member.Name, "can write to its disk"
		}
	}
	return ""
}

func (s *stopCheck) isRelayStopping(node *wire.NodeStatus) bool {
	return node.GetRelayAddress() != "" && slices.Contains(s.stoppingAddresses, node.RelayAddress)
}

// checkGroup asks each remaining voter itself, because the leader notices a failure only after an election timeout.
func (s *stopCheck) checkGroup(ctx context.Context, group *wire.GroupStatus) error {
	voterCount := 0
	var confirmed []*wire.GroupStatus
	var lagging []string
	for _, member := range group.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if slices.Contains(s.names, member.Name) || !isVoting(member) {
			continue
		}
		switch view := s.fetchFollowersView(ctx, member, group); {
		case view == nil:
		case member.MatchIndex < s.revision:
			lagging = append(lagging, member.Name)
		default:
			confirmed = append(confirmed, view)
		}
	}
	switch workingCount := len(confirmed) + len(lagging); {
	case 2*workingCount <= voterCount:
		return fmt.Errorf("%w: %d of %d controller members would be working, which is no majority",
			ErrUnsafeToStop, workingCount, voterCount)
	case 2*len(confirmed) <= voterCount:
		s.unconfirmedName, s.unconfirmedCondition = lagging[0], "is up to date, and that its disk works"
	case 2*s.countLinkedMembers(confirmed) <= voterCount:
		s.unconfirmedName, s.unconfirmedCondition = confirmed[0].Name, "reaches the other remaining controller members"
	}
	return nil
}

// fetchFollowersView returns the view of member, or nil unless it answers and takes part in the term of group's leader.
func (s *stopCheck) fetchFollowersView(ctx context.Context, member *wire.GroupMemberStatus, group *wire.GroupStatus) *wire.GroupStatus {
	reply, _ := s.client.callGroupMember(ctx, member.Address, &wire.GroupRequest{})
	if view := reply.GetStatus(); view.GetName() == member.Name && view.WaitingFor == "" && view.Term == group.Term {
		return view
	}
	return nil
}

// countLinkedMembers returns the highest number of views' members, itself included, with which one of them has exchanged messages since startedAt.
func (s *stopCheck) countLinkedMembers(views []*wire.GroupStatus) (highestCount int) {
	elapsedMs := uint64(time.Since(s.startedAt).Milliseconds())
	hasHeard := func(receiver, sender *wire.GroupStatus) bool {
		return !slices.ContainsFunc(receiver.Members, func(m *wire.GroupMemberStatus) bool { return m.Name == sender.Name && m.SilenceMs > elapsedMs })
	}
	for _, candidate := range views {
		count := 0
		for _, other := range views {
			if hasHeard(candidate, other) && hasHeard(other, candidate) {
				count++
			}
		}
		highestCount = max(highestCount, count)
	}
	return highestCount
}
