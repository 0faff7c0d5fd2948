package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	writerCount = 16
	// promisedWait is the longest time for which a failover may delay a request.
	promisedWait = 10 * time.Second
)

// load is a set of writers, each of which increments its own key with conditional writes.
// A lost or repeated write makes the next condition fail.
type load struct {
	cluster     *testCluster
	writeCounts [writerCount]atomic.Int64
	isStopping  atomic.Bool
	group       sync.WaitGroup
}

func getCounterKey(index int) string { return fmt.Sprintf("counter/%d", index) }

func startLoad(c *testCluster) *load {
	l := &load{cluster: c}
	for index := range writerCount {
		l.group.Go(func() { l.runWriter(index) })
	}
	c.t.Cleanup(l.stop)
	l.waitForProgress()
	return l
}

func (l *load) runWriter(index int) {
	c, key, condition := l.cluster, getCounterKey(index), client.IfAbsent()
	for version := uint64(0); !l.isStopping.Load(); l.writeCounts[index].Add(1) {
		startedAt := time.Now()
		result, err := c.client.Put(c.ctx, key, strconv.AppendInt(nil, l.writeCounts[index].Load()+1, 10), condition)
		if wait := time.Since(startedAt); err != nil || result.Version <= version || wait > promisedWait {
			c.t.Errorf("Put(%q) after version %d: version %d, error %v, after %v", key, version, result.Version, err, wait)
			return
		}
		version, condition = result.Version, client.IfVersion(result.Version)
	}
}

// waitForProgress returns when every writer has completed writes that started after the call.
func (l *load) waitForProgress() {
	t := l.cluster.t
	t.Helper()
	var targets [writerCount]int64
	for index := range targets {
		targets[index] = l.writeCounts[index].Load() + 3
	}
	for index, target := range targets {
		waitUntil(t, "every writer made progress", func() bool { return l.writeCounts[index].Load() >= target || t.Failed() })
	}
	if t.Failed() {
		t.FailNow()
	}
}

func (l *load) stop() {
	l.isStopping.Store(true)
	l.group.Wait()
}

// stopAndVerify checks that each key holds exactly its acknowledged writes.
func (l *load) stopAndVerify() {
	l.cluster.t.Helper()
	l.waitForProgress()
	l.stop()
	for index := range writerCount {
		l.cluster.expectValue(getCounterKey(index), strconv.FormatInt(l.writeCounts[index].Load(), 10))
	}
}

func (c *testCluster) waitUntilReady(id string) {
	c.t.Helper()
	waitUntil(c.t, id+" was ready", func() bool {
		response, err := http.Get("http://" + c.GetProcess(id).HTTPAddress + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func TestWritesAndLeaseSurviveKilledOwner(t *testing.T) {
	c := startCluster(t)
	lease, err := c.client.TryLock(c.ctx, "lease", client.LeaseOptions{})
	check(t, err)
	writers := startLoad(c)
	owner := c.getOwner("lease")
	c.Kill(owner)
	writers.waitForProgress()
	_, err = lease.SetValue(c.ctx, []byte("renewed"))
	check(t, err)
	if result := c.expectValue("lease", "renewed"); result.Token != lease.Token() {
		t.Fatalf("token %d after the failover, expected %d", result.Token, lease.Token())
	}
	c.restart(owner)
	check(t, localcluster.WaitUntilHealthy(c.ctx, c.Admin(), 3))
	writers.stopAndVerify()
}

func TestResumedOwnerServesNothingInItsOldEpoch(t *testing.T) {
	c := startCluster(t)
	writers := startLoad(c)
	oldVersion := c.put("key", "old")
	read := &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("key")}
	response, err := c.client.Do(c.ctx, read)
	check(t, err)
	owner := c.getOwner("key")
	connection, err := transport.Dialer{}.Dial(c.ctx, c.GetProcess(owner).Address)
	check(t, err)
	defer connection.Close()

	check(t, c.Signal(owner, syscall.SIGSTOP))
	writers.waitForProgress()
	waitUntil(t, "the key had a new owner", func() bool { return c.getOwner("key") != owner })
	c.put("key", "new")
	read.CallId, read.ClusterId, read.Epoch = 1, response.ClusterId, response.Epoch
	write := read.CloneVT()
	write.CallId, write.Operation, write.Value, write.IfVersion = 2, api.Operation_OPERATION_PUT, []byte("stale"), oldVersion
	write.ClientId, write.Sequence, write.SeenVersion = 1, 1, response.CommitVersion
	_, err = connection.Write(frame.AppendMessage(frame.AppendMessage(nil, read), write))
	check(t, err)
	check(t, c.Signal(owner, syscall.SIGCONT))

	check(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	reader := frame.NewReader(connection, api.MaxClientFrameBytes)
	for range 2 {
		answer, err := transport.ReadResponse(reader)
		check(t, err)
		if answer.Status != api.Status_STATUS_REDIRECT && answer.Status != api.Status_STATUS_IN_DOUBT {
			t.Errorf("the resumed owner answered %v, expected REDIRECT or IN_DOUBT", answer)
		}
	}
	writers.stopAndVerify()
	c.expectValue("key", "new")
}

func TestRollingRestartFailsNoWrite(t *testing.T) {
	c := startCluster(t)
	writers := startLoad(c)
	for _, id := range c.listIDs() {
		check(t, c.Signal(id, syscall.SIGTERM))
		check(t, c.WaitForExit(c.ctx, id))
		c.restart(id)
		c.waitUntilReady(id)
		writers.waitForProgress()
	}
	writers.stopAndVerify()
}

func TestKillingEveryProcessLosesNothing(t *testing.T) {
	for _, losesMarkers := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesMarkers=%t", losesMarkers), func(t *testing.T) {
			c := startCluster(t)
			c.put("recreated", "first")
			deletion, err := c.client.Delete(c.ctx, "recreated")
			check(t, err)
			writers := startLoad(c)

			c.Kill(c.listIDs()...)
			for _, id := range c.listIDs() {
				if losesMarkers {
					check(t, c.DeleteMarker(id))
				}
			}
			c.restart(c.listIDs()...)

			writers.stopAndVerify()
			if _, err := c.client.Get(c.ctx, "recreated"); !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("Get of the deleted key: error %v, expected %v", err, client.ErrNotFound)
			}
			if version := c.put("recreated", "second", client.IfAbsent()); version <= deletion.Version {
				t.Fatalf("recreated with version %d, expected more than %d", version, deletion.Version)
			}
		})
	}
}
