package recipes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachJobIsClaimedOnce(t *testing.T) {
	t.Parallel()
	const workerCount = 8
	cluster, ctx := epochkvtest.Start(t), t.Context()
	queue := JobQueue{Store: cluster.Client, DispatchKey: "dispatch", Prefix: "jobs/", GetLeaseKey: func(key string) string {
		if strings.HasSuffix(key, "/lease") {
			return ""
		}
		return key + "/lease"
	}}
	claimed := make(chan string)
	for range workerCount {
		go func() {
			lease, err := queue.ClaimAny(ctx, client.LeaseOptions{})
			if err != nil {
				claimed <- err.Error()
				return
			}
			claimed <- lease.Key()
		}()
	}
	for index := range workerCount {
		key := fmt.Sprint("jobs/", index)
		_, err := cluster.Client.Put(ctx, key, nil)
		check(t, err)
		if actual := <-claimed; actual != key+"/lease" {
			t.Fatalf("a worker got %q, expected the lease of %q", actual, key)
		}
	}
}

func TestShardsFollowTheMembersWithOneOwnerEach(t *testing.T) {
	t.Parallel()
	const shardCount = 12
	cluster, ctx := epochkvtest.Start(t), t.Context()
	group, err := FollowGroup(ctx, cluster.Client, "members/")
	check(t, err)
	defer group.Close()
	var keys []string
	for index := range shardCount {
		keys = append(keys, fmt.Sprint("shards/", index))
	}
	served := map[string]*client.Lease{}
	var owners []*ShardOwner
	join := func(name string) {
		options := client.LeaseOptions{Holder: name}
		options.Session, err = Join(ctx, cluster.Client, "members/", options)
		check(t, err)
		owners = append(owners, &ShardOwner{Store: cluster.Client, Options: options, Keys: keys, Stop: func(*client.Lease) {}, Start: func(lease *client.Lease) {
			if earlier := served[lease.Key()]; earlier != nil && (earlier.Err() == nil || earlier.Token() >= lease.Token()) {
				t.Errorf("%s has token %d of %q beside token %d", name, lease.Token(), lease.Key(), earlier.Token())
			}
			served[lease.Key()] = lease
		}})
	}
	balance := func() {
		for deadline := time.Now().Add(15 * time.Second); ; time.Sleep(20 * time.Millisecond) {
			members, err := group.ListMembers()
			check(t, err)
			heldCount, isBalanced := 0, len(members) == len(owners)
			for _, owner := range owners {
				check(t, owner.Balance(ctx, members))
				heldCount, isBalanced = heldCount+len(owner.leases), isBalanced && len(owner.leases) > 0
			}
			if isBalanced && heldCount == shardCount {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("members %q hold %d shards, expected all %d, and some each", members, heldCount, shardCount)
			}
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		join(name)
		balance()
	}
	check(t, owners[0].Options.Session.Close(ctx))
	owners = owners[1:]
	balance()
}

func TestCallersStayWithinTheLimit(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	var runningCount atomic.Int32
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			err := RunWithinLimit(t.Context(), store, "customers/9", 2, client.LeaseOptions{}, func(context.Context) error {
				defer runningCount.Add(-1)
				if count := runningCount.Add(1); count > 2 {
					return fmt.Errorf("%d callers run, expected at most 2", count)
				}
				time.Sleep(20 * time.Millisecond)
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}

func TestMemberWithAValueTakesItsShard(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	options := client.LeaseOptions{Holder: "a", Value: []byte("10.0.0.1:80")}
	session, err := Join(ctx, cluster.Client, "members/", options)
	check(t, err)
	options.Session = session
	owner := ShardOwner{Store: cluster.Client, Options: options, Keys: []string{"shard"}, Start: func(*client.Lease) {}}
	check(t, owner.Balance(ctx, []string{"a"}))
	if len(owner.leases) != 1 {
		t.Errorf("the only member holds %d shards, expected 1", len(owner.leases))
	}
}

func TestPlainKeyUnderTheGroupsPrefixIsNoMember(t *testing.T) {
	t.Parallel()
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
	if !slices.Equal(members, []string{"a"}) {
		t.Errorf("the members are %q, expected only a", members)
	}
}

func TestShardIsReleasedIfItsTransferIsRejected(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	ignoreShard := func(*client.Lease) {}
	owner := ShardOwner{Store: store, Options: client.LeaseOptions{Holder: "a"}, Keys: []string{"shard"}, Start: ignoreShard, Stop: ignoreShard}
	check(t, owner.Balance(ctx, []string{"a"}))
	if err := owner.Balance(ctx, []string{""}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("error %v for a member without a name, expected ErrInvalid", err)
	}
	if _, err := store.Get(ctx, "shard"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the read of the stopped shard has error %v, expected ErrNotFound", err)
	}
}

func TestJobThatIsFinishedAfterTheListIsNotClaimed(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	for _, key := range []string{"jobs/finished", "jobs/open"} {
		_, err := store.Put(ctx, key, nil)
		check(t, err)
	}
	queue := JobQueue{Store: store, DispatchKey: "dispatch", Prefix: "jobs/", GetLeaseKey: func(key string) string {
		if key == "jobs/finished" {
			_, err := store.Delete(ctx, key)
			check(t, err)
		}
		return key + "/lease"
	}}
	lease, err := queue.ClaimAny(ctx, client.LeaseOptions{})
	check(t, err)
	if _, err := store.Get(ctx, "jobs/finished/lease"); lease.Key() != "jobs/open/lease" || !errors.Is(err, client.ErrNotFound) {
		t.Errorf("claimed %q, and the finished job's lease has error %v, expected the open job and ErrNotFound", lease.Key(), err)
	}
}

func TestLimitOfZeroRunsNothing(t *testing.T) {
	t.Parallel()
	err := RunWithinLimit(t.Context(), epochkvtest.Start(t).Client, "customers/9", 0, client.LeaseOptions{}, func(context.Context) error { return nil })
	if !errors.Is(err, client.ErrInvalid) {
		t.Errorf("error %v, expected ErrInvalid", err)
	}
}
