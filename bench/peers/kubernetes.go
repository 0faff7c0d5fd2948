package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
)

const (
	leasePrefix = "/registry/leases/kube-node-lease/"
	// leaseObjectBytes is about the size of a node's Lease, with its managed fields.
	leaseObjectBytes = 480
	// hotShare is the part of the updates that goes to one hundredth of the objects, as for leader elections.
	hotShare       = 0.05
	updaterCount   = 4096
	drainTimeout   = 20 * time.Second
	generatorGCMiB = 2048
)

// leaseObject is a Lease of Kubernetes. Its mutex keeps one update in flight.
type leaseObject struct {
	sync.Mutex
	key         string
	modRevision int64
	// isInDoubt is set after an update without an answer, so that the next comparison may fail.
	isInDoubt bool
}

// kubernetesLoad updates Lease objects as API servers do: each has one connection, and a watch of all objects.
type kubernetesLoad struct {
	endpoints                                   []string
	serverPIDs                                  []int
	rate, objectCount                           int
	warmup, duration, timeout, compactionPeriod time.Duration
	avoidsFirst                                 bool

	clients []*etcd.Client
	objects []leaseObject
	start   time.Time
	figures kubernetesFigures
	// lastRevision is the highest that an update has returned, and watchedRevisions holds that of each watch.
	lastRevision     atomic.Int64
	watchedRevisions []atomic.Int64
}

// update runs the transaction of an API server's GuaranteedUpdate. The value holds the time at which it was due.
func (l *kubernetesLoad) update(ctx context.Context, objectIndex int, dueAt time.Duration) error {
	object, value := &l.objects[objectIndex], make([]byte, leaseObjectBytes)
	for offset := 0; offset < len(value); offset += 8 {
		binary.LittleEndian.PutUint64(value[offset:], rand.Uint64())
	}
	binary.LittleEndian.PutUint64(value, uint64(dueAt))
	ctx, cancel := context.WithTimeout(ctx, l.timeout)
	defer cancel()
	object.Lock()
	defer object.Unlock()
	response, err := l.clients[objectIndex%len(l.clients)].Txn(ctx).
		If(etcd.Compare(etcd.ModRevision(object.key), "=", object.modRevision)).
		Then(etcd.OpPut(object.key, string(value))).Else(etcd.OpGet(object.key)).Commit()
	switch {
	case err != nil:
		object.isInDoubt = true
		return err
	case response.Succeeded:
		object.modRevision = response.Header.Revision
		raiseTo(&l.lastRevision, object.modRevision)
	case object.isInDoubt:
		object.modRevision = response.Responses[0].GetResponseRange().Kvs[0].ModRevision
	default:
		l.figures.wrongCount.Add(1)
	}
	return nil
}

// watch counts each event that does not follow the previous one as wrong.
func (l *kubernetesLoad) watch(ctx context.Context, index int, events etcd.WatchChan) {
	for response := range events {
		now := time.Since(l.start)
		for _, event := range response.Events {
			if l.watchedRevisions[index].Swap(event.Kv.ModRevision) != event.Kv.ModRevision-1 || event.PrevKv.GetVersion() != event.Kv.Version-1 {
				l.figures.wrongCount.Add(1)
			}
			if dueAt := time.Duration(binary.LittleEndian.Uint64(event.Kv.Value)); dueAt >= l.warmup {
				l.figures.events.record(now - dueAt)
			}
		}
	}
	if ctx.Err() == nil {
		l.figures.errorCount.Add(1)
	}
}

// compactPeriodically compacts the revision of one period before, as an API server does every five minutes.
func (l *kubernetesLoad) compactPeriodically(ctx context.Context) {
	for revision := l.lastRevision.Load(); l.compactionPeriod > 0; revision = l.lastRevision.Load() {
		select {
		case <-time.After(l.compactionPeriod):
			_, _ = l.clients[0].Compact(ctx, revision) // It fails if no update has followed the last one.
		case <-ctx.Done():
			return
		}
	}
}

// leadFromFirst makes the first endpoint etcd's leader, as bench/run makes it the namespace's owner.
func leadFromFirst(ctx context.Context, clients []*etcd.Client) error {
	first, err := clients[0].Status(ctx, clients[0].Endpoints()[0])
	if err != nil || first.Leader == first.Header.MemberId {
		return err
	}
	var errs []error
	for _, client := range clients[1:] {
		if _, err = client.MoveLeader(ctx, first.Header.MemberId); err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// setUp connects, creates the objects and starts the watches, which end with ctx.
func (l *kubernetesLoad) setUp(ctx context.Context) error {
	for _, endpoint := range l.endpoints {
		client, err := etcd.New(etcd.Config{Endpoints: []string{endpoint}, Context: ctx, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		l.clients = append(l.clients, client)
	}
	if err := leadFromFirst(ctx, l.clients); err != nil {
		return err
	}
	if l.avoidsFirst {
		l.clients = l.clients[1:]
	}
	var creations errgroup.Group
	creations.SetLimit(64)
	l.objects, l.watchedRevisions = make([]leaseObject, l.objectCount), make([]atomic.Int64, len(l.clients))
	for index := range l.objects {
		l.objects[index].key = fmt.Sprintf("%snode-%08x", leasePrefix, uint32(index)*0x9e3779b1)
		creations.Go(func() error { return l.update(ctx, index, 0) })
	}
	if err := creations.Wait(); err != nil {
		return err
	}
	l.start = time.Now()
	for index, client := range l.clients {
		l.watchedRevisions[index].Store(l.lastRevision.Load())
		go l.watch(ctx, index, client.Watch(ctx, leasePrefix, etcd.WithPrefix(), etcd.WithPrevKV(), etcd.WithRev(l.lastRevision.Load()+1)))
	}
	return nil
}

// runSchedule starts the updates at the rate, whatever their latency, and waits for them.
func (l *kubernetesLoad) runSchedule(ctx context.Context) {
	type dueUpdate struct {
		objectIndex int
		dueAt       time.Duration
	}
	queue := make(chan dueUpdate, int((l.warmup+l.duration).Seconds()+1)*l.rate)
	var updaters sync.WaitGroup
	for range updaterCount {
		updaters.Go(func() {
			for due := range queue {
				if err := l.update(ctx, due.objectIndex, due.dueAt); due.dueAt >= l.warmup {
					l.figures.recordUpdate(due.dueAt, time.Since(l.start), l.warmup+l.duration, err)
				}
			}
		})
	}
	for index, dueAt := 0, time.Duration(0); dueAt < l.warmup+l.duration; index++ {
		time.Sleep(dueAt - time.Since(l.start))
		objectIndex := index % l.objectCount
		if rand.Float64() < hotShare {
			objectIndex = rand.IntN(l.objectCount/100 + 1)
		}
		l.figures.lags.record(time.Since(l.start) - dueAt)
		queue <- dueUpdate{objectIndex, dueAt}
		dueAt += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(l.rate))
	}
	close(queue)
	updaters.Wait()
}

func (l *kubernetesLoad) run(ctx context.Context, log io.Writer) (kubernetesSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute+l.warmup+l.duration+drainTimeout)
	defer cancel()
	if err := l.setUp(ctx); err != nil {
		return kubernetesSummary{}, err
	}
	fmt.Fprintln(log, "running")
	defer time.AfterFunc(l.warmup+l.duration+drainTimeout, cancel).Stop()
	go l.compactPeriodically(ctx)
	var samples [2]usageSample
	var sampler errgroup.Group
	sampler.Go(func() (err error) {
		for index, instant := range []time.Duration{l.warmup, l.warmup + l.duration} {
			time.Sleep(instant - time.Since(l.start))
			samples[index].servers, _ = launch.ReadUsage(l.serverPIDs) // It fails for a server that has been killed.
			samples[index].generator, _ = launch.ReadUsage([]int{os.Getpid()})
			if samples[index].machine, err = launch.ReadMachineStat(); err != nil {
				return err
			}
		}
		return nil
	})
	l.runSchedule(ctx)
	for index := range l.watchedRevisions {
		for l.watchedRevisions[index].Load() < l.lastRevision.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	if ctx.Err() != nil {
		l.figures.errorCount.Add(1)
	}
	err := sampler.Wait()
	return l.figures.summarize(l.duration, samples), err
}

func newKubernetesCommand() *cobra.Command {
	l := new(kubernetesLoad)
	command := &cobra.Command{
		Use: "kubernetes", Short: "Update and watch Kubernetes' Lease objects through etcd's API, and print the figures", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(l.endpoints) < 2 || l.rate < 1 || l.objectCount < 1 || l.duration <= 0 {
				return errors.New("expected at least two --endpoints, and a positive --rate, --objects and --duration")
			}
			debug.SetGCPercent(-1)
			debug.SetMemoryLimit(generatorGCMiB << 20)
			summary, err := l.run(command.Context(), command.ErrOrStderr())
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(summary)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&l.endpoints, "endpoints", nil, "addresses of etcd's API; each gets one connection and one watch")
	flags.IntSliceVar(&l.serverPIDs, "server-pids", nil, "processes whose CPU time is measured")
	flags.IntVar(&l.rate, "rate", 1000, "updates a second")
	flags.IntVar(&l.objectCount, "objects", 10_000, "Lease objects")
	flags.DurationVar(&l.warmup, "warmup", 2*time.Second, "time before the measurement")
	flags.DurationVar(&l.duration, "duration", 10*time.Second, "measured time")
	flags.DurationVar(&l.timeout, "timeout", 10*time.Second, "time limit of an update")
	flags.DurationVar(&l.compactionPeriod, "compaction-period", 0, "time between two compactions (default: none)")
	flags.BoolVar(&l.avoidsFirst, "avoid-first", false, "send nothing to the first endpoint, which is about to fail")
	return command
}
