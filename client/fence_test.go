package client_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestDeposedLeaderWritesOnlyUntilItsSuccessorRaisesTheFence(t *testing.T) {
	t.Parallel()
	cluster, ctx, options := epochkvtest.Start(t), t.Context(), client.LeaseOptions{TTL: time.Hour}
	store := cluster.Client
	deposed := expectSuccess(cluster.NewClient().NewElection("leader").Campaign(ctx, options))(t)
	expectSuccess(store.RevokeLease(ctx, "leader", client.Immediately()))(t)
	leader := expectSuccess(store.NewElection("leader").Campaign(ctx, options))(t)
	expectSuccess(deposed.PutFenced(ctx, "{job}/owner", []byte("old")))(t)

	read := client.NewTransaction().IfFence("{job}/owner", leader.Key(), leader.Token()).Get("{job}/owner")
	expectEqual(t, "value", string(expectSuccess(store.Commit(ctx, read))(t).Records[0].Value), "old")
	expectSuccess(store.Delete(ctx, "{job}/owner"))(t)
	cluster.KillNode(cluster.GetOwner("{job}/owner"))
	expectError(t, getError(deposed.PutFenced(ctx, "{job}/owner", nil)), client.ErrConditionFailed)
	expectSuccess(leader.PutFenced(ctx, "{job}/owner", nil))(t)

	leader.Detach()
	expectError(t, getError(leader.PutFenced(ctx, "{job}/owner", nil)), client.ErrClosed)
}
