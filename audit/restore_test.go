package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
)

const (
	counterCount = 16
	fencedKey    = "fenced"
)

func getCounterKeys(index int) (first, second string) {
	return fmt.Sprintf("a/{%d}", index), fmt.Sprintf("z/{%d}", index)
}

// incrementCounter writes 1, 2, ... to both keys of the counter index, until ctx ends.
func incrementCounter(ctx context.Context, store *client.Client, index int, acknowledged *atomic.Int64) {
	first, second := getCounterKeys(index)
	for count := int64(1); ctx.Err() == nil; count++ {
		value := strconv.AppendInt(nil, count, 10)
		if _, err := store.Commit(ctx, client.NewTransaction().Put(first, value).Put(second, value)); err == nil {
			acknowledged.Store(count)
		}
	}
}

// checkCounters requires that both keys of each counter have one value, which is at least its element of minimums.
func checkCounters(ctx context.Context, store *client.Client, minimums []int64) (violations error) {
	for index, minimum := range minimums {
		first, second := getCounterKeys(index)
		results := store.BatchGet(ctx, first, second)
		value := string(results[0].Value)
		if count, err := strconv.ParseInt(value, 10, 64); err != nil || count < minimum || value != string(results[1].Value) {
			violations = errors.Join(violations, fmt.Errorf("counter %d: %+v, expected equal values of at least %d", index, results, minimum))
		}
	}
	return violations
}

// checkFencing requires that lostToken does not renew the lease on fencedKey, and is below that of a new grant.
func checkFencing(ctx context.Context, store *client.Client, lostToken uint64) error {
	if _, err := store.RenewLease(ctx, fencedKey, lostToken, nil); !errors.Is(err, client.ErrLeaseLost) {
		return errors.Join(fmt.Errorf("renewal with token %d: expected ErrLeaseLost", lostToken), err)
	}
	if grant, err := store.AcquireLease(ctx, fencedKey, "new", time.Hour, nil); err != nil || grant.Token <= lostToken {
		return errors.Join(fmt.Errorf("new token %d, expected more than %d", grant.Token, lostToken), err)
	}
	return nil
}

// readFirstEvents returns the error of a watch of all keys from cursor, or nil once it has an event.
func readFirstEvents(ctx context.Context, store *client.Client, cursor client.Cursor) error {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRequestTimeout)
	defer cancel()
	watcher, err := store.Watch(ctx, "", client.WatchOptions{Prefix: true, After: cursor})
	if err != nil {
		return err
	}
	defer watcher.Close()
	_, err = watcher.Next(ctx)
	return err
}

// backUpUnderLoad saves file during writes and disturb. It returns the counts that were acknowledged before and after.
func backUpUnderLoad(t *testing.T, c *cluster, file string, disturb func() error) (before, after []int64) {
	store := c.openClient(t, nil)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var acknowledged [counterCount]atomic.Int64
	for index := range acknowledged {
		workers.Go(func() { incrementCounter(ctx, store, index, &acknowledged[index]) })
	}
	waitForWrites := func() (counts []int64) {
		for index := range acknowledged {
			minimum := acknowledged[index].Load() + 2
			waitUntilSuccess(t, func() error {
				if count := acknowledged[index].Load(); count < minimum {
					return fmt.Errorf("counter %d is %d, expected %d", index, count, minimum)
				}
				return nil
			})
		}
		for index := range acknowledged {
			counts = append(counts, acknowledged[index].Load())
		}
		return counts
	}
	before = waitForWrites()
	workers.Go(func() {
		if err := disturb(); err != nil {
			t.Error(err)
		}
	})
	requireSuccess(t, c.Run(ctx, nil, "backup", file))
	return before, waitForWrites()
}

func TestRestoreHasEveryEarlierWriteAndReusesNoToken(t *testing.T) {
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup")
	source, target := startCluster(t), startCluster(t, "--partitions=2")
	sourceStore, store := source.openClient(t, nil), target.openClient(t, nil)
	saved, err := sourceStore.AcquireLease(ctx, "saved", "old", time.Hour, nil)
	requireSuccess(t, err)
	before, after := backUpUnderLoad(t, source, file, func() error { return source.Run(ctx, nil, "partition", "split", "4") })
	lost, err := sourceStore.AcquireLease(ctx, fencedKey, "old", time.Hour, nil)
	requireSuccess(t, err)
	list, err := sourceStore.List(ctx, "", client.ListOptions{})
	requireSuccess(t, err)

	content, err := os.ReadFile(file)
	requireSuccess(t, err)
	content[len(content)/2] ^= 1
	requireSuccess(t, os.WriteFile(file+".damaged", content, 0o600))
	target.requireRejection(t, "not an intact backup", "restore", file+".damaged")
	source.requireRejection(t, "the cluster is not empty", "restore", file, "--test-copy")
	requireSuccess(t, target.Run(ctx, nil, "restore", file, "--test-copy"))
	requireSuccess(t, errors.Join(checkCounters(ctx, store, before), checkFencing(ctx, store, lost.Token)))
	if held, err := store.AcquireLease(ctx, "saved", "new", time.Hour, nil); !errors.Is(err, client.ErrLeaseHeld) || held.Holder != "old" || held.Token <= saved.Token {
		t.Errorf("restored lease %+v, error %v, expected the old holder with a token above %d", held, err, saved.Token)
	}
	requireError(t, "watch from a cursor of the old cluster", readFirstEvents(ctx, store, list.Cursor), client.ErrWrongCluster)

	if checkCounters(ctx, store, after) == nil {
		t.Error("negative control: checkCounters accepts a cluster that lacks the writes after the backup")
	}
	if checkFencing(ctx, startCluster(t).openClient(t, nil), lost.Token) == nil {
		t.Error("negative control: checkFencing accepts a new cluster without a restore")
	}
}

func TestBackupDuringAFailoverIsRestoredAboveAVersion(t *testing.T) {
	t.Parallel()
	const aboveVersion = 1 << 60
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup")
	source, target := startCluster(t), startCluster(t, "--partitions=2")
	key, _ := getCounterKeys(0)
	partition, _ := source.locateKey(t, key)
	before, _ := backUpUnderLoad(t, source, file, func() error { return syscall.Kill(source.nodes[partition.Owner].PID, syscall.SIGSTOP) })
	source.signalNodes(t, syscall.SIGKILL, partition.Owner)

	requireSuccess(t, target.Run(ctx, nil, "restore", file, "--test-copy", "--above-version", strconv.Itoa(aboveVersion)))
	store := target.openClient(t, nil)
	list, err := store.List(ctx, "", client.ListOptions{})
	requireSuccess(t, errors.Join(err, checkCounters(ctx, store, before), checkFencing(ctx, store, aboveVersion)))
	if slices.ContainsFunc(list.Records, func(record client.Record) bool { return record.Version <= aboveVersion }) {
		t.Errorf("records %+v, expected versions above %d", list.Records, aboveVersion)
	}
}

func TestInterruptedRestoreBlocksOthersAndCanBeRepeated(t *testing.T) {
	const keyCount = 50000
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup")
	source, target := startCluster(t), startCluster(t)
	requireSuccess(t, source.Run(ctx, nil, "backup", file+".other"))
	var puts []client.Operation
	for index := range keyCount {
		puts = append(puts, client.OpPut(strconv.Itoa(index), []byte(strconv.Itoa(index))))
	}
	sourceStore, store := source.openClient(t, nil), target.openClient(t, nil)
	for batch := range slices.Chunk(puts, 1000) {
		for _, result := range sourceStore.Batch(ctx, batch...) {
			requireSuccess(t, result.Err)
		}
	}
	requireSuccess(t, source.Run(ctx, nil, "backup", file))

	restore := exec.Command(target.Binary, "restore", file, "--test-copy", "--endpoints", target.Endpoints[0])
	startProcess(t, restore)
	listContext, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for hasBegun := false; !hasBegun; {
		list, err := store.List(listContext, "", client.ListOptions{Limit: 1})
		requireSuccess(t, err)
		hasBegun = list.HasMore
	}
	requireSuccess(t, restore.Process.Kill())
	target.requireRejection(t, "epochkv/restore-in-progress", "backup", file+".partial")
	target.requireRejection(t, "restore of another backup", "restore", file+".other", "--test-copy")

	requireSuccess(t, target.Run(ctx, nil, "restore", file, "--test-copy"))
	list, err := store.List(ctx, "", client.ListOptions{})
	requireSuccess(t, err)
	if len(list.Records) != keyCount || slices.ContainsFunc(list.Records, func(record client.Record) bool { return string(record.Value) != record.Key }) {
		t.Errorf("%d records, expected %d whose values equal their keys", len(list.Records), keyCount)
	}
}

func TestAcceptedLossKeepsTheSurvivingCopyAndReusesNoToken(t *testing.T) {
	ctx, c := t.Context(), startCluster(t, "--nodes=5", "--partitions=1")
	store := c.openClient(t, nil)
	first, second := getCounterKeys(0)
	_, err := store.Commit(ctx, client.NewTransaction().Put(first, []byte("1")).Put(second, []byte("1")))
	requireSuccess(t, err)
	partition, replicas := c.locateKey(t, fencedKey)
	c.requireRejection(t, "needs no accept-loss", "partition", "accept-loss", partition.ID, "--lease-delay=0")
	survivor, lostNodes := replicas[0], []string{partition.Owner, replicas[1]}

	// A write that commits while the other replica is paused proves that the survivor has the counter.
	c.signalNodes(t, syscall.SIGSTOP, replicas[1])
	_, err = store.Put(ctx, "barrier", nil)
	c.signalNodes(t, syscall.SIGCONT, replicas[1])
	requireSuccess(t, err)
	killServer(t, c.nodes[survivor], syscall.SIGKILL)
	lost, err := store.AcquireLease(ctx, fencedKey, "old", time.Hour, nil)
	requireSuccess(t, err)
	list, err := store.List(ctx, "", client.ListOptions{})
	requireSuccess(t, err)
	c.signalNodes(t, syscall.SIGKILL, lostNodes...)
	startProcess(t, exec.Command(c.Binary, c.nodes[survivor].Command[1:]...))
	for _, id := range lostNodes {
		waitUntilSuccess(t, func() error { return c.Run(ctx, nil, "node", "remove", id, "--lost", "--force") })
	}
	readContext, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err := store.Get(readContext, fencedKey); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("read before accept-loss: error %v, expected ErrUnavailable", err)
	}

	waitUntilSuccess(t, func() error { return c.Run(ctx, nil, "partition", "accept-loss", partition.ID, "--lease-delay=0") })
	requireSuccess(t, errors.Join(checkCounters(ctx, store, []int64{1}), checkFencing(ctx, store, lost.Token)))
	requireError(t, "watch from a cursor before the loss", readFirstEvents(ctx, store, list.Cursor), client.ErrHistoryLost)
}
