package recipes

import (
	"errors"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestMemberWithAValueTakesItsShard(t *testing.T) {
	t.Parallel()
	issue := xfail.Mark(t)
	cluster, ctx := epochkvtest.Start(t), t.Context()
	options := client.LeaseOptions{Holder: "a", Value: []byte("10.0.0.1:80")}
	session, err := Join(ctx, cluster.Client, "members/", options)
	check(t, err)
	options.Session = session
	owner := ShardOwner{Store: cluster.Client, Options: options, Keys: []string{"shard"}, Start: func(*client.Lease) {}}
	if err := owner.Balance(ctx, []string{"a"}); errors.Is(err, client.ErrInvalid) {
		issue.Errorf("Balance has failed with %q, expected that the only member takes the shard", err)
	} else {
		check(t, err)
	}
}

func TestPlainKeyUnderTheGroupsPrefixIsNoMember(t *testing.T) {
	t.Parallel()
	issue := xfail.Mark(t)
	cluster, ctx := epochkvtest.Start(t), t.Context()
	_, err := Join(ctx, cluster.Client, "members/", client.LeaseOptions{Holder: "a"})
	check(t, err)
	_, err = cluster.Client.Put(ctx, "members/a/load", nil)
	check(t, err)
	group, err := FollowGroup(ctx, cluster.Client, "members/")
	check(t, err)
	defer group.Close()
	members, err := group.ListMembers()
	check(t, err)
	if slices.Contains(members, "") {
		issue.Errorf("the members are %q, expected only a", members)
	}
}
