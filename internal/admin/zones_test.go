package admin

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestWaitForAZoneChecksANodeThatJoinsItMeanwhile(t *testing.T) {
	t.Parallel()
	reply := newHealthyReply()
	reply.Group.Status.Members = []*wire.GroupMemberStatus{{Name: "c1", State: "leader", MatchIndex: 1, Zone: "n4"}}
	reply.Status = &wire.ClusterStatus{LeaderAddress: startServer(t, newResponse(t, reply))}
	for _, node := range reply.Nodes {
		node.Zone = node.Name
	}
	var response atomic.Pointer[api.Response]
	reply.Partitions[0].IsServing = false
	response.Store(newResponse(t, reply))
	client := New(Config{Controllers: []string{startServerFunc(t, func(int) *api.Response { return response.Load() })}})

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	names, err := client.WaitUntilZoneIsSafeToStop(ctx, "n1", nil, Wait{OnProgress: func(string) {
		if reply.Partitions[0].IsServing {
			cancel()
		}
		reply.Partitions[0].IsServing, reply.Nodes[1].Zone = true, "n1"
		response.Store(newResponse(t, reply))
	}})
	if !errors.Is(err, ErrUnsafeToStop) || !strings.Contains(err.Error(), "has copies on n1 and n2") {
		t.Errorf("names %q and error %v, expected that n1 and n2 share a partition", names, err)
	}
}
