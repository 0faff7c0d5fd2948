package main

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

func TestHistoryIsLostOnlyWhereItIsAllowed(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), startCluster(t, "--partitions=1")
	store, value := c.openClient(t, nil), make([]byte, 256<<10)
	stable, err := store.Put(ctx, "stable", nil)
	requireSuccess(t, err)
	lease, err := store.AcquireLease(ctx, "lease", "holder", time.Hour, nil)
	requireSuccess(t, err)
	buildWatch := func(key string, skipRenewals bool) *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: []byte(key), AfterVersion: stable.Version, SkipRenewals: skipRenewals}
	}
	displaceHistory := func(write client.Operation, watch *api.Request) {
		var err error
		for count := 0; err == nil && count < 1000; count++ {
			_, writeErr := store.Execute(ctx, write)
			_, watchErr := store.Do(ctx, watch)
			err = errors.Join(writeErr, watchErr)
		}
		requireError(t, "watch of displaced events", err, client.ErrHistoryLost)
	}
	partition, _ := c.locateKey(t, "lease")
	connection := c.dialPartition(t, partition.Owner, nil)

	displaceHistory(client.OpRenew("lease", lease.Token, value), buildWatch("lease", false))
	if events := connection.requireStatus(api.Status_STATUS_OK, buildWatch("lease", true)).Events; len(events) != 1 || events[0].Type != client.EventAcquire {
		t.Errorf("events %v, expected the acquisition that precedes the displaced renewals", events)
	}

	waiting := buildWatch("absent", true)
	waiting.WaitMs = uint32(api.MaxWait.Milliseconds())
	connection.sendRequest(waiting)
	connection.requireStatus(api.Status_STATUS_OK, buildWatch("stable", false)) // The owner has read the waiting watch.
	displaceHistory(client.OpPut("other", value), buildWatch("lease", true))
	connection.requireStatus(api.Status_STATUS_OK, buildWatch("stable", false))
	_, err = store.Put(ctx, "absent", nil)
	requireSuccess(t, err)
	if response, err := connection.readResponse(); err != nil || response.Status != api.Status_STATUS_OK {
		t.Errorf("waiting watch: response {%v}, error %v, expected OK", response, err)
	}
}
