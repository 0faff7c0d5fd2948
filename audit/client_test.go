package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

// buildWriteAndRead returns a put of key, whose callback starts a read. The read's verdict goes to results.
func buildWriteAndRead(store *client.Client, key string, results chan<- error) client.Submission {
	return client.Submission{Operation: client.OpPut(key, []byte(key), client.IfAbsent()), Callback: func(written client.Result, writeErr error) {
		store.Start(client.OpGet(key).BorrowValue(), func(read client.Result, err error) {
			if err == nil && (string(read.Value) != key || read.Version != written.Version) {
				err = fmt.Errorf("key %q: value %q at version %d, expected its name at %d", key, read.Value, read.Version, written.Version)
			}
			results <- errors.Join(writeErr, err)
		})
	}}
}

func TestEachCallbackRunsOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	poller, err := client.NewPoller(2, 0)
	requireSuccess(t, err)
	t.Cleanup(poller.Close)
	c := startCluster(t, "--tls")
	_, identity := c.issueIdentity(t, "--role=admin")
	configs := []client.Config{{TLS: identity}, {TLS: identity, Poller: poller}, {TLS: identity, Poller: poller, SingleConnection: true}}
	results := make(chan error, 2*keyCount*len(configs))
	var stores []*client.Client
	for clientIndex, config := range configs {
		store := c.openCustomClient(t, config)
		var submissions []client.Submission
		for index := range keyCount {
			submissions = append(submissions, buildWriteAndRead(store, fmt.Sprint(clientIndex, "/", index), results))
		}
		store.StartAll(submissions)
		clear(submissions)
		stores = append(stores, store)
	}
	for index := range keyCount * len(stores) {
		if requireSuccess(t, <-results); index == 0 {
			c.signalNodes(t, syscall.SIGKILL, "n1")
		}
	}
	for _, store := range stores {
		store.Close()
	}
	if len(results) > 0 {
		t.Errorf("%d callbacks ran twice", len(results))
	}
}

func TestMaxPendingRequestsLeavesAQuarterForRenewals(t *testing.T) {
	t.Parallel()
	const limit = 8
	c := startCluster(t)
	store := c.openCustomClient(t, client.Config{MaxPendingRequests: limit})
	lease, err := store.AcquireLease(t.Context(), "lease", "holder", time.Hour, nil)
	requireSuccess(t, err)
	for _, node := range c.nodes {
		killServer(t, node, syscall.SIGKILL)
	}
	var results []chan error
	for _, operation := range []client.Operation{client.OpGet("lease"), client.OpRenew("lease", lease.Token, nil)} {
		for range 2 * limit {
			result := make(chan error, 1)
			store.Start(operation, func(_ client.Result, err error) { result <- err })
			results = append(results, result)
		}
	}
	store.Close()
	for index, result := range results {
		expected := client.ErrTooManyRequests
		if renewalIndex := index - 2*limit; index < limit || renewalIndex >= 0 && renewalIndex < limit/4 {
			expected = client.ErrClosed
		}
		requireError(t, fmt.Sprint("operation ", index), <-result, expected)
	}
}

func TestDetachedLeaseIsNeitherReleasedNorRenewed(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), startCluster(t).openClient(t, nil)
	lease, err := store.Lock(ctx, "lease", client.LeaseOptions{TTL: 5 * time.Second})
	requireSuccess(t, err)
	lease.Detach()
	requireError(t, "cause after Detach", context.Cause(lease.Context()), client.ErrClosed)
	if remaining := time.Until(lease.Deadline()); remaining > 0 {
		t.Errorf("Deadline after Detach is %v in the future", remaining)
	}
	_, err = store.RenewLease(ctx, "lease", lease.Token(), nil)
	requireSuccess(t, err)
	waitUntilSuccess(t, func() error {
		_, err := store.AcquireLease(ctx, "lease", "next", 0, nil)
		return err
	})
}

func TestEmbeddedClusterKeepsItsDataThroughKills(t *testing.T) {
	t.Parallel()
	ctx, embedded := t.Context(), epochkvtest.StartWithOptions(t, epochkvtest.Options{NodeCount: 4, PartitionCount: 1})
	written, err := embedded.Client.Put(ctx, "key", []byte("value"))
	requireSuccess(t, err)
	requireLaterEpoch := func(store *client.Client) {
		t.Helper()
		read, err := store.Get(ctx, "key")
		if err != nil || read.Version != written.Version || read.Epoch <= written.Epoch {
			t.Fatalf("result %+v, error %v, expected version %d in an epoch above %d", read, err, written.Version, written.Epoch)
		}
		written = read
	}
	embedded.KillNode(embedded.GetOwner("key"))
	requireLaterEpoch(embedded.Client)
	for _, node := range embedded.ListNodes() {
		embedded.RestartNode(node)
	}
	requireLaterEpoch(embedded.NewClient())
	if status, err := fetchStatus(t, nil, "http://"+embedded.GetHTTPAddress("n4")+"/v1/kv/key", nil); status != http.StatusOK {
		t.Errorf("HTTP status %d, error %v, expected 200", status, err)
	}
}
