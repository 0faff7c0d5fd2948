package main

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
)

func TestObserverSeesEachValueAndWatchSkipsRenewals(t *testing.T) {
	store := startCluster(t).openClient(t, nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	watcher, err := store.Watch(ctx, "leader", client.WatchOptions{SkipRenewals: true})
	requireSuccess(t, err)
	defer watcher.Close()
	election := store.NewElection("leader")
	getNextLeader, stop := iter.Pull2(election.Observe(ctx))
	defer stop()
	requireLeader := func(token uint64, value string) {
		t.Helper()
		if leader, err, _ := getNextLeader(); err != nil || leader.Token != token || string(leader.Value) != value {
			t.Fatalf("leader %+v, error %v, expected token %d and value %q", leader, err, token, value)
		}
	}

	requireLeader(0, "")
	leadership, err := election.Campaign(ctx, client.LeaseOptions{Value: []byte("first")})
	requireSuccess(t, err)
	requireLeader(leadership.Token(), "first")
	requireSuccess(t, leadership.Proclaim(ctx, []byte("second")))
	requireLeader(leadership.Token(), "second")
	requireSuccess(t, leadership.Resign(ctx))
	requireLeader(0, "")
	requireError(t, "cause after Resign", context.Cause(leadership.Context()), client.ErrLeaseReleased)

	var types []client.EventType
	for !slices.Contains(types, client.EventRelease) {
		events, err := watcher.Next(ctx)
		requireSuccess(t, err)
		for _, event := range events {
			types = append(types, event.Type)
		}
	}
	if expected := []client.EventType{client.EventAcquire, client.EventRelease}; !slices.Equal(types, expected) {
		t.Errorf("events %v, expected %v", types, expected)
	}
}
