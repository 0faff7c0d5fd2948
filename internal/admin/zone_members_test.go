package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestWaitForAZoneWithTwoOfFiveControllerMembersEnds(t *testing.T) {
	t.Parallel()
	reply := newHealthyReply()
	for _, node := range reply.Nodes {
		node.Zone = node.Name
	}
	group := reply.Group.Status
	for index, zone := range []string{"n1", "n2", "n2", "n3", "n3"} {
		name := fmt.Sprint("c", index+1)
		own := &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true, Status: &wire.GroupStatus{Name: name}}}
		address := startServer(t, newResponse(t, own))
		group.Members = append(group.Members, &wire.GroupMemberStatus{Name: name, Address: address, State: "follower", MatchIndex: 1, Zone: zone})
	}
	group.Members[0].State = "leader"
	reply.Status = &wire.ClusterStatus{LeaderAddress: startServer(t, newResponse(t, reply))}
	client := New(Config{Controllers: []string{startServer(t, newResponse(t, reply))}})
	if _, err := client.WaitUntilZoneIsSafeToStop(t.Context(), "n1", nil, Wait{}); err != nil {
		t.Fatalf("the zone with one member: %v", err)
	}

	// The cluster is healthy and never changes, so a wait that goes on after its first check never ends.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := client.WaitUntilZoneIsSafeToStop(ctx, "n2", nil, Wait{OnProgress: func(string) { cancel() }})
	if ctx.Err() != nil {
		t.Errorf("the wait goes on after %q, expected a final error", err)
	}
	if expected := "`epochkv safe-to-stop --wait c2 n2`"; !errors.Is(err, ErrUnsafeToStop) || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected ErrUnsafeToStop with %s", err, expected)
	}
}
