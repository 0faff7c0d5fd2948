package admin

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// newHealthyReply answers every call of a check. It has five controller members, and one partition on n1 to n3 of four nodes.
func newHealthyReply() *wire.AdminReply {
	reply := &wire.AdminReply{
		Partitions: []*wire.PartitionStatus{{Partition: 1, Owner: "n1", IsServing: true}},
		Group:      &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{Name: "c1", Leader: "c1"}},
	}
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		reply.Nodes = append(reply.Nodes, &wire.NodeStatus{Name: name, Address: name + ":1", State: "up", ProbedRevision: new(uint64(100))})
		if name != "n4" {
			reply.Partitions[0].Members = append(reply.Partitions[0].Members, &wire.MemberStatus{Name: name, IsCurrent: true})
		}
	}
	return reply
}

func TestSafeToStopCountsDisksThatAreAboutToMatter(t *testing.T) {
	beginMove := func(reply *wire.AdminReply) { reply.Partitions[0].Change = "drain: copying 240.0 MB to n4" }
	cutReplicas := func(reply *wire.AdminReply) { reply.Nodes[2].UnreachablePeers = []string{"n2"} }
	stallReplica := func(reply *wire.AdminReply) {
		reply.Nodes[0].ProbedRevision, reply.Nodes[2].ProbedRevision = new(uint64(1)), new(uint64(0))
	}
	// The move replaces n3.
	beginMoveWithout := func(index int) func(*wire.AdminReply) {
		return func(reply *wire.AdminReply) {
			reply.Partitions[0].NextMembers, reply.Partitions[0].Members[index].IsCurrent = []string{"n1", "n2", "n4"}, false
		}
	}
	relayThroughOwner := func(reply *wire.AdminReply) {
		reply.Nodes[1].RelayAddress, reply.Nodes[2].RelayAddress = "n1:1", "n1:1"
	}
	relayThroughFollower := func(reply *wire.AdminReply) {
		for _, node := range reply.Nodes {
			node.RelayAddress = reply.Group.Status.Members[1].Address
		}
	}
	setProblem := func(code string) func(*wire.AdminReply) {
		return func(reply *wire.AdminReply) {
			reply.Status = &wire.ClusterStatus{Problems: []*wire.Problem{{Code: code}}}
		}
	}
	silenceNodes := func(indexes ...int) func(*wire.AdminReply) {
		return func(reply *wire.AdminReply) {
			for _, index := range indexes {
				reply.Nodes[index].State = "down"
			}
		}
	}
	// c5 is a learner that has not started.
	keepWorkingVoters := func(workingCount int) func(*wire.AdminReply) {
		return func(reply *wire.AdminReply) {
			for _, member := range reply.Group.Status.Members[workingCount:] {
				member.State, member.MatchIndex, member.IsLearner = "unreachable", 0, member.Name == "c5"
			}
			reply.Group.Status.Members = slices.Delete(reply.Group.Status.Members, 3, 4)
		}
	}
	for name, test := range map[string]struct {
		change   func(*wire.AdminReply)
		names    []string
		expected error
	}{
		"owner and spare":          {func(*wire.AdminReply) {}, []string{"n1", "n4", "c2"}, nil},
		"owner during a move":      {beginMove, []string{"n1", "n1"}, nil},
		"owner and learner":        {beginMove, []string{"n1", "n4"}, ErrUnsafeToStop},
		"before a drain's move":    {func(reply *wire.AdminReply) { reply.Nodes[2].IsDraining = true }, []string{"n1", "n4"}, ErrUnsafeToStop},
		"learner beside a lag":     {beginMoveWithout(1), []string{"n4"}, ErrUnsafeToStop},
		"learner of a repair":      {beginMoveWithout(2), []string{"n4"}, nil},
		"relay of both replicas":   {relayThroughOwner, []string{"n1"}, ErrUnsafeToStop},
		"relayed replica":          {relayThroughOwner, []string{"n2"}, nil},
		"owner and relaying voter": {relayThroughFollower, []string{"n1", "c2"}, ErrUnsafeToStop},
		"owner and another voter":  {relayThroughFollower, []string{"n1", "c3"}, nil},
		"owner beside a cut":       {cutReplicas, []string{"n1"}, ErrUnsafeToStop},
		"one end of a cut":         {cutReplicas, []string{"n2"}, nil},
		"beside a stalled disk":    {stallReplica, []string{"n2"}, ErrUnsafeToStop},
		"stalled disk":             {stallReplica, []string{"n3"}, nil},
		"spare after a rollback":   {setProblem("partition_rolled_back"), []string{"n4"}, ErrUnsafeToStop},
		"unverified spare":         {setProblem("partition_unverified"), []string{"n4"}, ErrUnsafeToStop},
		"spare of a partial map":   {setProblem("map_incomplete"), []string{"n4"}, ErrUnsafeToStop},
		"spare before its report":  {func(reply *wire.AdminReply) { reply.Nodes[3].State = "unknown" }, []string{"n4"}, ErrUnsafeToStop},
		"spare with an old report": {func(reply *wire.AdminReply) { reply.Nodes[3].ReportAgeMs = 60_000 }, []string{"n4"}, ErrUnsafeToStop},
		"before an adoption":       {func(reply *wire.AdminReply) { reply.Nodes[1].IsAheadOfMap = true }, []string{"n4"}, ErrUnsafeToStop},
		"silent spare":             {silenceNodes(3), []string{"n4"}, nil},
		"silent spare and members": {silenceNodes(1, 2, 3), []string{"n4"}, ErrUnsafeToStop},
		"voter after a rollback":   {setProblem("partition_rolled_back"), []string{"c2"}, nil},
		"voter beside a learner":   {keepWorkingVoters(3), []string{"c3"}, nil},
		"node beside a learner":    {keepWorkingVoters(2), []string{"n1"}, nil},
		"one of two voters":        {keepWorkingVoters(2), []string{"c2"}, ErrUnsafeToStop},
		"two of five controllers":  {func(*wire.AdminReply) {}, []string{"c2", "c3"}, ErrUnsafeToStop},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reply := newHealthyReply()
			group := reply.Group.Status
			for _, member := range []string{"c1", "c2", "c3", "c4", "c5"} {
				own := &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{Name: member}}}
				address := startServer(t, newResponse(t, own))
				group.Members = append(group.Members, &wire.GroupMemberStatus{Name: member, Address: address, State: "follower", MatchIndex: 1})
			}
			group.Members[0].State = "leader"
			test.change(reply)
			client := New(Config{Controllers: []string{startServer(t, newResponse(t, reply))}})
			if err := client.CheckSafeToStop(t.Context(), test.names, time.Minute); !errors.Is(err, test.expected) {
				t.Errorf("CheckSafeToStop(%q): error %v, expected %v", test.names, err, test.expected)
			}
		})
	}
}

func TestControllerLeaderIsUnsafeToStopIfItsFollowersAreCutOff(t *testing.T) {
	t.Parallel()
	reply := newHealthyReply()
	group := reply.Group.Status
	for _, name := range []string{"c1", "c2", "c3"} {
		own := &wire.GroupStatus{Name: name}
		if name == "c2" {
			own.Members = []*wire.GroupMemberStatus{{Name: "c3", SilenceMs: uint64(time.Hour.Milliseconds())}}
		}
		address := startServer(t, newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: own}}))
		group.Members = append(group.Members, &wire.GroupMemberStatus{Name: name, Address: address, State: "follower", MatchIndex: 1})
	}
	group.Members[0].State = "leader"
	client := New(Config{Controllers: []string{startServer(t, newResponse(t, reply))}})
	for name, expected := range map[string]error{"c1": ErrUnsafeToStop, "c2": nil} {
		if err := client.CheckSafeToStop(t.Context(), []string{name}, time.Minute); !errors.Is(err, expected) {
			t.Errorf("CheckSafeToStop(%q): error %v, expected %v", name, err, expected)
		}
	}
}

func TestSlowCallsDoNotMakeAStopUnsafe(t *testing.T) {
	t.Parallel()
	reply := newHealthyReply()
	reply.Group.Status.Members = []*wire.GroupMemberStatus{{Name: "c1", State: "leader", MatchIndex: 1}}
	reply.Nodes[1].ReportAgeMs = 900
	response := newResponse(t, reply)
	address := startServerFunc(t, func(callIndex int) *api.Response {
		if callIndex >= 4 && callIndex < 7 { // Three timeouts make the second pass outlast confirmationTimeout.
			return nil
		}
		return response
	})
	if err := New(Config{Controllers: []string{address}}).CheckSafeToStop(t.Context(), []string{"n1"}, time.Minute); err != nil {
		t.Errorf("error %v, expected none: every node reports each second", err)
	}
}

func TestControllerMemberCountsOnlyIfItStoresANewEntry(t *testing.T) {
	for name, test := range map[string]struct {
		stopping     string
		matchIndexes []uint64
		expected     error
	}{
		"beside a stalled disk": {"c2", []uint64{8, 8, 7}, ErrUnsafeToStop},
		"with a stalled disk":   {"c3", []uint64{8, 8, 7}, nil},
		"node beside one":       {"n4", []uint64{8, 8, 7}, nil},
		"node beside two":       {"n1", []uint64{8, 7, 7}, ErrUnsafeToStop},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reply := newHealthyReply()
			reply.Status = &wire.ClusterStatus{Revision: 7}
			group := reply.Group.Status
			for index, member := range []string{"c1", "c2", "c3"} {
				own := &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{Name: member}}}
				group.Members = append(group.Members, &wire.GroupMemberStatus{
					Name: member, Address: startServer(t, newResponse(t, own)), State: "follower", MatchIndex: test.matchIndexes[index],
				})
			}
			group.Members[0].State = "leader"
			responses := []*api.Response{newResponse(t, reply), newResponse(t, reply)}
			client := New(Config{Controllers: []string{startServer(t, responses...)}})
			if err := client.CheckSafeToStop(t.Context(), []string{test.stopping}, time.Minute); !errors.Is(err, test.expected) {
				t.Errorf("CheckSafeToStop(%q): error %v, expected %v", test.stopping, err, test.expected)
			}
		})
	}
}
