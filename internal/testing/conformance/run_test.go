package conformance

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	caseTimeout = 2 * time.Minute
	// callTimeout is the default timeout of a command, and that of every wait for a condition.
	callTimeout  = 15 * time.Second
	pollInterval = 20 * time.Millisecond
)

var errPassed = errors.New("the case has passed")

// run is one execution of a case. Its first failure, in any goroutine, cancels ctx and is its result.
type run struct {
	t      *testing.T
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
	origin time.Time

	adapter *adapter
	network *faultnet.Network
	cluster *localcluster.Cluster
	// reference is a Go client in the test's process. No filter applies to it.
	reference  *client.Client
	lastNumber atomic.Uint32

	mutex      sync.Mutex
	operations []history.Operation
	leases     []*lease
}

// runCase returns the first failure of the client behind adapterCommand, or nil.
func runCase(t *testing.T, c testCase, adapterCommand string) error {
	r := &run{t: t, origin: time.Now(), network: faultnet.New(func(faultnet.Link, *wire.Envelope) {})}
	t.Cleanup(r.network.Close)
	ctx, cancel := context.WithTimeout(t.Context(), caseTimeout)
	defer cancel()
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.tasks.Go(func() {
		r.adapter = r.startAdapter(adapterCommand)
		r.cluster, r.reference = r.startCluster(c.layout, r.network)
		c.run(r)
		r.checkHistory()
		r.cancel(errPassed)
	})
	r.tasks.Wait()
	if err := context.Cause(r.ctx); !errors.Is(err, errPassed) {
		return err
	}
	return nil
}

// startCluster puts the processes behind the proxies of network, unless that is nil or they use TLS.
func (r *run) startCluster(layout localcluster.Layout, network *faultnet.Network) (*localcluster.Cluster, *client.Client) {
	config := localcluster.Config{
		Layout:  layout,
		Prepare: func(process *localcluster.Process) { process.Environment = []string{"GOMAXPROCS=2"} },
	}
	if network != nil && !layout.UsesTLS {
		config.Advertise = func(process localcluster.Process) (string, error) {
			return network.AddProcess(process.ID, process.ListenAddress)
		}
	}
	cluster, err := localcluster.Start(r.ctx, config)
	r.requireNoError(err)
	r.t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			r.t.Error(err)
		}
	})
	clientConfig := client.Config{Endpoints: cluster.ListEndpoints()}
	if layout.UsesTLS {
		clientConfig.TLS, err = client.LoadTLS(cluster.GetIdentityDirectory(security.RoleAdmin))
		r.requireNoError(err)
	}
	reference, err := client.New(clientConfig)
	r.requireNoError(err)
	r.t.Cleanup(func() { reference.Close() })
	return cluster, reference
}

func (r *run) readClock() time.Duration { return time.Since(r.origin) }

// newName returns a name or a value that is unique in the run.
func (r *run) newName(prefix string) string { return fmt.Sprint(prefix, r.lastNumber.Add(1)) }

// require ends the run and the calling goroutine unless isMet.
func (r *run) require(isMet bool, format string, arguments ...any) {
	if !isMet {
		r.cancel(fmt.Errorf("at %v: %s", r.readClock().Round(time.Millisecond), fmt.Sprintf(format, arguments...)))
		runtime.Goexit()
	}
}

func (r *run) requireNoError(err error) { r.require(err == nil, "%v", err) }

// sleep ends the calling goroutine if the run ends.
func (r *run) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-r.ctx.Done():
		runtime.Goexit()
	}
}

func (r *run) waitUntil(description string, isMet func() bool) {
	for deadline := r.readClock() + callTimeout; !isMet(); r.sleep(pollInterval) {
		r.require(r.readClock() < deadline, "timeout of %v before %s", callTimeout, description)
	}
}

// startTask runs task concurrently. waitForEnd ends its calling goroutine if the run has ended.
func (r *run) startTask(task func()) (waitForEnd func()) {
	ended := make(chan struct{})
	r.tasks.Go(func() {
		defer close(ended)
		task()
	})
	return func() {
		<-ended
		r.requireNoError(r.ctx.Err())
	}
}

// runConcurrently calls task with each index below count, and waits for all.
func (r *run) runConcurrently(count int, task func(index int)) {
	var waits []func()
	for index := range count {
		waits = append(waits, r.startTask(func() { task(index) }))
	}
	for _, waitForEnd := range waits {
		waitForEnd()
	}
}

func (r *run) locatePartition(key string) *wire.PartitionStatus {
	partition, err := r.cluster.Admin().LocatePartition(r.ctx, []byte(key))
	r.requireNoError(err)
	return partition
}

func (r *run) listNodes() (ids []string) {
	for _, process := range r.cluster.ListProcesses() {
		if process.Role == localcluster.RoleNode {
			ids = append(ids, process.ID)
		}
	}
	return ids
}

// readRecord reads key with the reference client. The record of an absent key has version 0.
func (r *run) readRecord(key string) client.Record {
	result, err := r.reference.Get(r.ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return client.Record{}
	}
	r.requireNoError(err)
	return result.Record
}

func (r *run) waitUntilAbsent(key string) {
	r.waitUntil("the removal of "+key, func() bool { return r.readRecord(key).Version == 0 })
}
