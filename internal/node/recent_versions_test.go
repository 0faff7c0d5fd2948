package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func listRecentVersions(m *machine, maxBytes int, now time.Duration) []*api.RecentVersion {
	greeting := &api.Greeting{MemberName: m.name}
	m.node.AddRecentVersions(greeting, maxBytes, now)
	return greeting.RecentVersions
}

func TestRecentVersionIsTheOwnersCommitVersion(t *testing.T) {
	f := newRelayFixture(t)
	put := f.sendRequest(f.owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key}, "put")
	f.settle(f.machines, 2*time.Second)
	f.sendRequest(f.owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key}, "uncommitted put")
	f.tickWithoutMessages(f.owner, 50*time.Millisecond)
	versions := listRecentVersions(f.owner, 1000, f.now)
	if len(versions) != 1 || versions[0].CommitVersion != put.response.Version || versions[0].Epoch != put.response.Epoch {
		t.Fatalf("the owner lists %v, expected the epoch and the version of {%v}", versions, put.response)
	}
	if listed := listRecentVersions(f.relay, 1000, f.now); listed != nil {
		t.Errorf("a node that owns nothing lists %v, expected none", listed)
	}
	fullBytes := (&api.Greeting{MemberName: f.owner.name, RecentVersions: versions}).SizeVT()
	for maxBytes, expectedCount := range map[int]int{fullBytes: 1, fullBytes - 1: 0} {
		if listed := listRecentVersions(f.owner, maxBytes, f.now); len(listed) != expectedCount {
			t.Errorf("maxBytes=%d: the owner lists %v, expected %d versions", maxBytes, listed, expectedCount)
		}
	}
}

func TestOwnerThatMayHaveBeenReplacedListsNoRecentVersion(t *testing.T) {
	for name, applyFault := range map[string]func(*relayFixture){
		"no quorum": func(f *relayFixture) { f.tickWithoutMessages(f.owner, time.Second) },
		"paused":    func(f *relayFixture) { f.now += time.Minute },
		"resumed": func(f *relayFixture) {
			f.now += time.Minute
			f.tickWithoutMessages(f.owner, 20*time.Millisecond)
		},
	} {
		f := newRelayFixture(t)
		f.settle(f.machines, 2*time.Second)
		before := listRecentVersions(f.owner, 1000, f.now)
		applyFault(f)
		if after := listRecentVersions(f.owner, 1000, f.now); len(before) != 1 || len(after) != 0 {
			t.Errorf("%s: the owner lists %v and then %v, expected one version and then none", name, before, after)
		}
	}
}
