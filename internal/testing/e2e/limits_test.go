package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// holdLeases returns a function that fails the test if one of the leases, which renew themselves, has been lost.
func holdLeases(c *testCluster, holder *client.Client, prefix string, ttl time.Duration) (expectHeld func()) {
	var leases []*client.Lease
	for index := range 64 {
		lease, err := holder.TryLock(c.ctx, fmt.Sprint(prefix, index), client.LeaseOptions{TTL: ttl})
		check(c.t, err)
		leases = append(leases, lease)
	}
	return func() {
		c.t.Helper()
		for _, lease := range leases {
			if _, err := lease.SetValue(c.ctx, []byte("longer")); err != nil || lease.Err() != nil {
				c.t.Fatalf("lease %q: renewal error %v, state %v, expected that it is held", lease.Key(), err, lease.Err())
			}
		}
	}
}

// flood sends on raw connections, which neither back off nor retry, and counts the reasons for rejections.
type flood struct {
	tasks   sync.WaitGroup
	reasons sync.Map
}

// run repeats requests on one connection until ctx ends.
func (f *flood) run(ctx context.Context, user tenant, address string, readsResponses bool, requests ...*api.Request) {
	connection, err := transport.Dialer{TLS: user.tlsConfig}.Dial(ctx, address)
	check(user.cluster.t, err)
	context.AfterFunc(ctx, func() { connection.Close() })
	var frames []byte
	for len(requests) > 0 && len(frames) < 64<<10 {
		for _, request := range requests {
			frames = frame.AppendMessage(frames, request)
		}
	}
	f.tasks.Go(func() {
		for err := error(nil); err == nil && len(frames) > 0; {
			_, err = connection.Write(frames)
		}
	})
	if !readsResponses {
		return
	}
	f.tasks.Go(func() {
		reader := frame.NewReader(connection, api.MaxClientFrameBytes)
		for payload, err := reader.ReadFrame(); err == nil; payload, err = reader.ReadFrame() {
			var response api.Response
			if response.UnmarshalVTUnsafe(payload) != nil || response.Message == "" {
				continue
			}
			if _, isKnown := f.reasons.Load(response.Message); !isKnown {
				f.reasons.Store(strings.Clone(response.Message), true)
			}
		}
	})
}

func (f *flood) hasSeen(text string) (isSeen bool) {
	for reason := range f.reasons.Range {
		isSeen = isSeen || strings.Contains(reason.(string), text)
	}
	return isSeen
}

func TestFloodDoesNotCostAnotherTenantItsLeases(t *testing.T) {
	if testing.Short() {
		t.Skip("the test saturates a node, and its TTL assumes servers without the race detector")
	}
	const ttl = 4 * time.Second
	c := startSecureCluster(t, "--max-client-connections=8", "--max-client-requests=256", "--max-client-bytes=4MiB", "--max-client-waiting=1000")
	flooder, other := c.issue("flooder", "--role=client", "--write=flood/"), c.issue("other", "--role=client", "--write=other/")
	// All keys share one partition.
	expectHeld := holdLeases(c, other.client, "other/{t}", ttl)
	large := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("flood/{t}large"), Value: make([]byte, 256<<10)}
	written, err := c.client.Do(c.ctx, large)
	check(t, err)
	newRequest := func(operation api.Operation, key string) *api.Request {
		return &api.Request{
			CallId: 1, Operation: operation, Key: []byte("flood/{t}" + key), ClusterId: large.ClusterId, Partition: large.Partition, Epoch: large.Epoch,
			SeenVersion: written.Version,
		}
	}
	wait, put := newRequest(api.Operation_OPERATION_LOCK_WAIT, "lock"), newRequest(api.Operation_OPERATION_PUT, "large")
	var ticket *api.Response
	for range 2 {
		ticket, err = c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: wait.Key, TtlMs: uint32(testTimeout.Milliseconds())})
		check(t, err)
	}
	wait.Ticket, wait.WaitMs, put.Value = ticket.Ticket, uint32(api.MaxWait.Milliseconds()), large.Value

	ctx, stop := context.WithCancel(c.ctx)
	var load flood
	defer load.tasks.Wait()
	defer stop()
	owner := c.GetProcess(c.getOwner("{t}")).Address
	load.run(ctx, flooder, owner, false, newRequest(api.Operation_OPERATION_GET, "large"))
	load.run(ctx, flooder, owner, true, wait)
	waitUntil(t, "waits are rejected", func() bool { return load.hasSeen("--max-client-waiting") })
	for range 5 {
		load.run(ctx, flooder, owner, true, newRequest(api.Operation_OPERATION_GET, "absent"))
	}
	load.run(ctx, flooder, owner, true, put)
	waitUntil(t, "requests are rejected", func() bool { return load.hasSeen("identity has reached --max-client-") })
	waitUntil(t, "connections are rejected", func() bool {
		load.run(ctx, flooder, owner, true)
		return load.hasSeen(`identity "flooder" has reached its limit of 8 connections`)
	})
	expectText(t, "the flooder over HTTP", flooder.callHTTP(c.getOwner("{t}"), "GET", "/healthz", ""), "503 Service Unavailable")

	for end := time.Now().Add(2 * ttl); time.Now().Before(end); {
		expectText(t, "the other tenant over HTTP", other.callHTTP(c.getOwner("{t}"), "PUT", "/v1/kv/other/{t}key", ""), "200 OK")
		<-time.After(ttl / 8)
	}
	expectHeld()
}

func TestQuotasRejectGrowthWhileRenewalsAndDeletesWork(t *testing.T) {
	// The disk quota includes 256 MiB for the log.
	for _, flag := range []string{"--memory-quota=8MiB", "--disk-quota=264MiB"} {
		t.Run(flag, func(t *testing.T) {
			c := startSecureCluster(t, flag)
			expectHeld := holdLeases(c, c.client, "lease/", time.Minute)
			value, keyCount := make([]byte, 64<<10), 0
			for ; ; keyCount++ {
				_, err := c.client.Put(c.ctx, fmt.Sprint("data/", keyCount), value)
				if errors.Is(err, client.ErrQuotaExceeded) {
					break
				}
				if err != nil || keyCount*len(value) > 16<<20 {
					t.Fatalf("Put after %d bytes: error %v, expected %v", keyCount*len(value), err, client.ErrQuotaExceeded)
				}
			}
			expectHeld()
			for index := range keyCount {
				check(t, getError(c.client.Delete(c.ctx, fmt.Sprint("data/", index))))
			}
			waitUntil(t, "growth is accepted again", func() bool { return getError(c.client.Put(c.ctx, "data/0", value)) == nil })
		})
	}
}

func TestManyWatchersOfALargeValueAreAllAnswered(t *testing.T) {
	const watcherCount = 32
	c := startSecureCluster(t)
	var tasks sync.WaitGroup
	var eventCount atomic.Int64
	for range watcherCount {
		watcher, err := c.client.Watch(c.ctx, "key", client.WatchOptions{})
		check(t, err)
		tasks.Go(func() {
			defer watcher.Close()
			if events, err := watcher.Next(c.ctx); err == nil && len(events[0].Value) == api.MaxValueBytes {
				eventCount.Add(1)
			}
		})
	}
	c.put("key", strings.Repeat("x", api.MaxValueBytes))
	if tasks.Wait(); eventCount.Load() != watcherCount {
		t.Errorf("%d watchers received the value, expected %d", eventCount.Load(), watcherCount)
	}
}

func TestSilentConnectionsCountTowardTheLimitOnBothPorts(t *testing.T) {
	const maxConnectionCount = 16
	c := startClusterWithFlags(t, localcluster.Config{Layout: localcluster.GetDefaultLayout()},
		localcluster.RoleNode, fmt.Sprint("--max-connections=", maxConnectionCount))
	process := c.GetProcess("n1")
	var first []net.Conn
	for _, address := range []string{process.Address, process.HTTPAddress} {
		for index := range maxConnectionCount + limiter.ExtraPendingCount + 1 {
			connection, err := net.Dial("tcp", address)
			check(t, err)
			defer connection.Close()
			if index == 0 {
				first = append(first, connection)
			}
		}
	}
	for _, connection := range first {
		// The native port's timeout sends a rejection, and that of the HTTP port comes after this deadline.
		check(t, connection.SetDeadline(time.Now().Add(8*time.Second)))
		if received, err := io.ReadAll(connection); len(received) > 0 || err != nil {
			t.Errorf("the oldest connection to %s: received %q, error %v, expected it to be closed", connection.RemoteAddr(), received, err)
		}
	}
	expectText(t, "a new connection", c.fetch("n1", "/healthz"), "ok")
}
