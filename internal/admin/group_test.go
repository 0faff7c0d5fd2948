package admin

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestControllerAtAnotherMembersAddressIsNotDeclaredLost(t *testing.T) {
	startMember := func(name string) string {
		reply := &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{Name: name, ClusterId: 7}}
		return startServer(t, newResponse(t, &wire.AdminReply{Group: reply}))
	}
	group := &wire.GroupStatus{ClusterId: 7, Members: []*wire.GroupMemberStatus{
		{Name: "c1", Address: startMember("c2")}, {Name: "c2", Address: startMember("c1")},
	}}
	_, err := New(Config{}).declareControllerLost(t.Context(), group, group.Members[0], Wait{})
	if err == nil || !strings.Contains(err.Error(), `"c1" answers at `+group.Members[1].Address) {
		t.Errorf("error %v, expected one that names the address at which c1 answers", err)
	}
}

func TestFollowerStoresNoDeclarationThatTheLeaderRejects(t *testing.T) {
	description := newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{}}})
	newRejection := func(reason string) *api.Response {
		return &api.Response{CallId: description.CallId, Status: api.Status_STATUS_INVALID, Message: reason}
	}
	group := &wire.GroupStatus{ClusterId: 7, Leader: "c2", Members: []*wire.GroupMemberStatus{
		{Name: "c1", Address: startServer(t, description, newRejection("the follower was asked"))},
		{Name: "c2", Address: startServer(t, description, newRejection("the leader objects"))},
		{Name: "c3", Address: startServer(t, description)},
	}}
	_, err := New(Config{}).declareControllerLost(t.Context(), group, group.Members[2], Wait{})
	if err == nil || !strings.Contains(err.Error(), "the leader objects") {
		t.Errorf("error %v, expected the leader's rejection before any call to the follower", err)
	}
}

func TestOutdatedMemberDoesNotDecideThatAControllerIsUnknown(t *testing.T) {
	newGroupResponse := func(names ...string) *api.Response {
		group := &wire.GroupStatus{}
		for _, name := range names {
			group.Members = append(group.Members, &wire.GroupMemberStatus{Name: name, State: "learner", IsLearner: true})
		}
		return newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: group}})
	}
	status := &wire.ClusterStatus{LeaderAddress: startServer(t, newGroupResponse("c1", "c4"))}
	address := startServer(t, newGroupResponse("c1"), newResponse(t, &wire.AdminReply{Status: status}), newGroupResponse("c1"))
	if _, err := New(Config{Controllers: []string{address}}).RemoveController(t.Context(), "c4", false, Wait{}); err != nil {
		t.Errorf("error %v, expected the removal of c4, which the leader knows", err)
	}
}

func TestRejectionAfterAStoredDeclarationIsUnfinished(t *testing.T) {
	group := &wire.GroupStatus{ClusterId: 7, Leader: "c1"}
	success := newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{}}})
	rejection := &api.Response{CallId: success.CallId, Status: api.Status_STATUS_INVALID, Message: "rejected"}
	// Each survivor is asked for its name, to check the loss, and to store it. The removal follows.
	for name, test := range map[string]struct {
		leader, follower []*api.Response
		isUnfinished     bool
	}{
		"leader's declaration":   {[]*api.Response{success, success, rejection}, []*api.Response{success}, false},
		"follower's declaration": {[]*api.Response{success}, []*api.Response{success, success, rejection}, true},
		"removal":                {[]*api.Response{success}, []*api.Response{success}, true},
	} {
		group.Members = []*wire.GroupMemberStatus{
			{Name: "c1", Address: startServer(t, test.leader...)}, {Name: "c2", Address: startServer(t, test.follower...)},
			{Name: "c3", Address: startServer(t, success)},
		}
		list := newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: group}})
		_, err := New(Config{Controllers: []string{startServer(t, list, rejection)}}).RemoveController(t.Context(), "c3", true, Wait{})
		if err == nil || errors.As(err, new(UnfinishedError)) != test.isUnfinished {
			t.Errorf("rejected %s: error %#v, expected UnfinishedError: %v", name, err, test.isUnfinished)
		}
	}
}

func TestStatusDoesNotCallAnUnreachableLeaderAbsent(t *testing.T) {
	problem := ListProblems(nil, &wire.GroupStatus{ClusterId: 7, Name: "c2", Leader: "c1"})[0]
	if !strings.Contains(problem.Description, "leader c1") || !strings.Contains(problem.Remedy, "--max-connections") {
		t.Errorf("problem {%v}, expected one that names the leader c1 and its connection limit", problem)
	}
}

func TestSkippedSurvivorGetsTheDeclarationWhenItReturns(t *testing.T) {
	group := &wire.GroupStatus{ClusterId: 7}
	success := newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{}}})
	notReady := &api.Response{Status: api.Status_STATUS_OVERLOADED}
	var isDeclared atomic.Bool
	// The survivor fails the query of its name, the check, the declaration, and its first repetition.
	returning := startServerFunc(t, func(callIndex int) *api.Response {
		if callIndex < 4 {
			return notReady
		}
		isDeclared.Store(true)
		return success
	})
	group.Members = []*wire.GroupMemberStatus{
		{Name: "c1", Address: startServer(t, success)}, {Name: "c2", Address: returning}, {Name: "c3", Address: startServer(t, notReady)},
	}
	list := newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: group}})
	address := startServerFunc(t, func(callIndex int) *api.Response {
		if callIndex == 0 || isDeclared.Load() {
			return list
		}
		return &api.Response{Status: api.Status_STATUS_REDIRECT} // No leader is elected without the survivor.
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := New(Config{Controllers: []string{address}}).RemoveController(ctx, "c3", true, Wait{}); err != nil {
		t.Errorf("error %v, expected the removal once c2 has stored the declaration", err)
	}
}

func TestLostRemovalWaitsOnlyOnceForSilentMembers(t *testing.T) {
	t.Parallel()
	success := newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{}}})
	group := &wire.GroupStatus{ClusterId: 7, Leader: "c1"}
	for name, response := range map[string]*api.Response{"c1": success, "c2": success, "c3": success, "c4": nil, "c5": nil} {
		group.Members = append(group.Members, &wire.GroupMemberStatus{Name: name, Address: startServer(t, response)})
	}
	address := startServer(t, newResponse(t, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: group}}))
	ctx, cancel := context.WithTimeout(t.Context(), 3*attemptTimeout)
	defer cancel()
	if _, err := New(Config{Controllers: []string{address}}).RemoveController(ctx, "c5", true, Wait{}); err != nil {
		t.Errorf("error %v, expected the removal within %v", err, 3*attemptTimeout)
	}
}

func TestRemovalNeedsAMajorityOfWorkingDisks(t *testing.T) {
	t.Parallel()
	group := &wire.GroupStatus{Name: "c1", Leader: "c1"}
	for name, matchIndex := range map[string]uint64{"c1": 8, "c2": 8, "c3": 7} {
		own := &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{Name: name}}}
		group.Members = append(group.Members, &wire.GroupMemberStatus{Name: name, Address: startServer(t, newResponse(t, own)), MatchIndex: matchIndex})
	}
	reply := &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: group}}
	reply.Status = &wire.ClusterStatus{Revision: 7, LeaderAddress: startServer(t, newResponse(t, reply))}
	client := New(Config{Controllers: []string{startServer(t, newResponse(t, reply))}})
	for name, isAccepted := range map[string]bool{"c2": false, "c3": true} {
		if _, err := client.RemoveController(t.Context(), name, false, Wait{}); (err == nil) != isAccepted || errors.As(err, new(UnfinishedError)) {
			t.Errorf("removal of %s beside the stalled c3: error %v, expected accepted=%v", name, err, isAccepted)
		}
	}
}
