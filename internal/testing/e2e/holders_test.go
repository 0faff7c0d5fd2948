package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	holderHostCount = 8
	holderTTL       = 1500 * time.Millisecond
	// holderKeyCount is a multiple of the number of kinds: exclusive locks, semaphores and read locks.
	holderKeyCount = 9
	// lastHolder takes each key after the load.
	lastHolder = "last"
)

// holderLoad has hosts that take exclusive and shared locks, mostly in sessions, and records their holds.
type holderLoad struct {
	cluster *testCluster
	origin  time.Time
	mutex   sync.Mutex
	holds   []history.Hold
	// transfers holds the acknowledged ones, and ownerships the events of a watch.
	transfers  []history.Transfer
	ownerships map[string][]history.Ownership
	// counts shows that the load has reached each case.
	counts map[string]int
}

func getHolderKey(index int) string { return fmt.Sprint("locks/", index) }

func (l *holderLoad) record(name string, update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[name]++
	update()
}

func (l *holderLoad) getCount(name string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counts[name]
}

func sleepRandomly(ctx context.Context, limit time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(rand.N(limit)):
	}
}

// runHost runs one process of a host. That ends without a release, so its holds last until their deadlines.
func (l *holderLoad) runHost(ctx context.Context, name string) {
	store, err := client.New(client.Config{Endpoints: l.cluster.ListEndpoints()})
	if err != nil {
		l.cluster.t.Error(err)
		return
	}
	defer store.Close()
	session, err := store.OpenSession(ctx, "hosts/"+name, client.LeaseOptions{TTL: holderTTL})
	if err != nil {
		return
	}
	// The session lasts for several TTLs at times, so that an attached lease must outlast its own.
	lifetime, cancel := context.WithTimeout(ctx, rand.N(3*holderTTL))
	defer cancel()
	defer context.AfterFunc(session.Context(), cancel)()
	var workers sync.WaitGroup
	for range 2 {
		workers.Go(func() {
			for lifetime.Err() == nil {
				l.takeLock(lifetime, store, session, name)
			}
		})
	}
	workers.Wait()
	if rand.N(3) == 0 {
		if _, err := l.cluster.client.RevokeLease(ctx, session.Key(), client.WithToken(session.Token())); err == nil {
			l.record("revocation", func() {})
		}
	}
}

func (l *holderLoad) takeLock(ctx context.Context, store *client.Client, session *client.Session, name string) {
	index := rand.N(holderKeyCount)
	options := client.LeaseOptions{Holder: name, TTL: holderTTL}
	options.Permits, options.Shared = [...]int{0, 2, 0}[index%3], index%3 == 2 && rand.N(3) != 0
	if rand.N(4) != 0 {
		options.Session = session
	}
	wait, cancel := context.WithTimeout(ctx, rand.N(holderTTL/2))
	lease, err := store.Lock(wait, getHolderKey(index), options)
	cancel()
	for ; err == nil && l.hold(ctx, lease, options) && !lease.IsShared() && rand.N(2) == 0; options.Holder += "+" {
		lease, err = l.transfer(ctx, store, lease, options)
	}
	if err == nil && ctx.Err() == nil {
		_ = lease.Release(ctx) // The hold has ended, whatever the outcome.
	}
}

// transfer passes lease to a holder whose name has one more "+", and returns the result of its claim.
func (l *holderLoad) transfer(ctx context.Context, store *client.Client, lease *client.Lease, options client.LeaseOptions,
) (*client.Lease, error) {
	options.Holder += "+"
	if lease.Transfer(ctx, options.Holder) == nil {
		transfer := history.Transfer{Key: lease.Key(), Token: lease.Token(), Successor: options.Holder}
		l.record("transfer", func() { l.transfers = append(l.transfers, transfer) })
	}
	return store.TryClaim(ctx, lease.Key(), options)
}

// hold relies on lease for a random time, and reports whether the host goes on.
func (l *holderLoad) hold(ctx context.Context, lease *client.Lease, options client.LeaseOptions) bool {
	hold := history.Hold{Key: lease.Key(), Token: lease.Token(), PermitCount: uint32(options.Permits), Start: time.Since(l.origin)}
	kind := "exclusive"
	if options.Shared {
		kind, hold.PermitCount = "reader", api.SharedPermitCount
	} else if options.Permits != 0 {
		kind = "permit"
	}
	if rand.N(16) == 0 {
		sleepRandomly(ctx, 2*holderTTL)
	}
	sleepRandomly(ctx, holderTTL/20)
	hold.End = lease.Deadline().Sub(l.origin)
	isRunning := ctx.Err() == nil
	if isRunning {
		hold.End = min(hold.End, time.Since(l.origin))
	} else if options.Session != nil {
		kind = "abandoned"
	}
	l.record(kind, func() { l.holds = append(l.holds, hold) })
	return isRunning
}

// recordEvents returns at the first event of lastHolder.
func (l *holderLoad) recordEvents(watcher *client.Watcher) error {
	for {
		events, err := watcher.Next(l.cluster.ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			if event.Holder == lastHolder {
				return nil
			}
			state := history.Ownership{Token: event.Token, Holder: event.Holder}
			if event.Type == client.EventRelease || event.Type == client.EventExpire {
				state = history.Ownership{}
			}
			l.record("event", func() { l.ownerships[event.Key] = append(l.ownerships[event.Key], state) })
		}
	}
}

// waitForHolds returns after further holds of each kind, and a transfer.
func (l *holderLoad) waitForHolds() {
	for _, name := range []string{"exclusive", "permit", "reader", "transfer", "abandoned"} {
		count := l.getCount(name)
		waitUntil(l.cluster.t, "the load recorded another "+name, func() bool { return l.getCount(name) > count })
	}
}

func TestSessionsSharedKeysAndTransfersKeepTheirPromisesUnderFaults(t *testing.T) {
	network := faultnet.New(func(faultnet.Link, *wire.Envelope) {})
	t.Cleanup(network.Close)
	c := startClusterWithConfig(t, localcluster.Config{
		Layout: localcluster.Layout{ControllerCount: 1, NodeCount: 4, RackCount: 4, PartitionCount: 4},
		Advertise: func(process localcluster.Process) (string, error) {
			return network.AddProcess(process.ID, process.ListenAddress)
		},
	})
	l := &holderLoad{cluster: c, origin: time.Now(), ownerships: map[string][]history.Ownership{}, counts: map[string]int{}}
	var hosts, watchers sync.WaitGroup
	defer watchers.Wait()
	for index := range holderKeyCount {
		watcher, err := c.client.Watch(c.ctx, getHolderKey(index), client.WatchOptions{SkipRenewals: true})
		check(t, err)
		watchers.Go(func() {
			if err := l.recordEvents(watcher); err != nil {
				t.Errorf("watch of %q: %v", getHolderKey(index), err)
			}
		})
		defer watcher.Close()
	}
	ctx, stopHosts := context.WithCancel(c.ctx)
	t.Cleanup(func() { stopHosts(); hosts.Wait() })
	for index := range holderHostCount {
		hosts.Go(func() {
			for processIndex := 0; ctx.Err() == nil; processIndex++ {
				l.runHost(ctx, fmt.Sprint(index, "-", processIndex))
			}
		})
	}
	for _, inject := range c.listHolderFaults(network, getHolderKey(rand.N(holderKeyCount))) {
		inject()
		l.waitForHolds()
	}
	stopHosts()
	hosts.Wait()

	// Every key must become free, although no host has released its last leases.
	for index := range holderKeyCount {
		lease, err := c.client.Lock(c.ctx, getHolderKey(index), client.LeaseOptions{Holder: lastHolder})
		check(t, err)
		start := time.Since(l.origin)
		l.holds = append(l.holds, history.Hold{Key: lease.Key(), Token: lease.Token(), Start: start, End: start + holderTTL})
	}
	watchers.Wait()
	t.Log(l.counts)
	check(t, errors.Join(history.CheckHolders(l.holds), history.CheckTransfers(l.transfers, l.ownerships)))
}

// listHolderFaults returns functions that each disturb the partition of key, and then repair the cluster.
func (c *testCluster) listHolderFaults(network *faultnet.Network, key string) []func() {
	change := func(apply func(partition uint64, replica string) error) func() {
		return func() {
			waitUntil(c.t, "the partition changed", func() bool {
				status, err := c.Admin().LocatePartition(c.ctx, []byte(key))
				check(c.t, err)
				replica := status.Members[0].Name
				if replica == status.Owner {
					replica = status.Members[1].Name
				}
				return apply(status.Partition, replica) == nil
			})
		}
	}
	return []func(){
		change(func(partition uint64, _ string) error {
			return getError(c.Admin().SplitPartition(c.ctx, partition, admin.Wait{}))
		}),
		change(func(partition uint64, replica string) error {
			return getError(c.Admin().MovePartition(c.ctx, partition, replica, admin.Wait{}))
		}),
		func() {
			owner := c.getOwner(key)
			check(c.t, c.Signal(owner, syscall.SIGSTOP))
			waitUntil(c.t, "the paused owner was replaced", func() bool { return c.getOwner(key) != owner })
			check(c.t, c.Signal(owner, syscall.SIGCONT))
		},
		func() {
			owner := c.getOwner(key)
			network.Isolate(owner)
			waitUntil(c.t, "the isolated owner was replaced", func() bool { return c.getOwner(key) != owner })
			network.Heal(owner)
		},
		func() {
			owner := c.getOwner(key)
			c.Kill(owner)
			c.restart(owner)
		},
		func() {
			c.Kill(c.listIDs()...)
			c.restart(c.listIDs()...)
		},
	}
}
