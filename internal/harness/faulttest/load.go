package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/history"
)

const (
	// watchedPrefix starts the keys of the first watchedTagCount tags.
	watchedPrefix   = "watched/"
	watchedTagCount = 8
	recordBytes     = 2048
	// gatewayThinkTime and lockThinkTime pace the closed-loop workers.
	gatewayThinkTime = 10 * time.Millisecond
	lockThinkTime    = 20 * time.Millisecond
)

// register is a key, with the version that a client last saw. The version may be old, which makes a condition fail.
type register struct {
	key     string
	version atomic.Uint64
}

// load is the traffic that runs throughout every scenario.
type load struct {
	run *run
	// ctx ends when no further request may start.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// callers send the open-loop requests. Registers 2i and 2i+1 share tag i.
	callers   []*caller
	registers []register
	watchers  []*watcher
	// holdings are the leases that are held throughout.
	holdings []*holding

	workerCount                    uint64
	leaseLossCount, lockGrantCount atomic.Int64
}

func (r *run) startLoad() {
	l := &load{run: r, registers: make([]register, 2*r.setup.tagCount)}
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	r.load = l
	for index := range l.registers {
		prefix := "data/"
		if index/2 < watchedTagCount {
			prefix = watchedPrefix
		}
		l.registers[index].key = fmt.Sprintf("%s{%d}/%c", prefix, index/2, 'a'+index%2)
	}
	r.runConcurrently(r.setup.recordCount, func(index int) {
		r.probe.requireSuccess(newPutRequest(fmt.Sprintf("record/%d", index), recordBytes))
	})
	for index := range r.setup.clientCount {
		c := r.newCaller(fmt.Sprintf("client%d", index+1))
		c.traffic = trafficNative
		l.callers = append(l.callers, c)
	}
	gateways := r.newGatewaySet()
	grpcCaller := gateways.newCaller("grpc", sendGRPC)
	l.startWatchers(gateways)
	l.startLeaseWorkers(gateways, grpcCaller)
	l.startWorker(func(random *rand.Rand) { l.runClosedLoop(grpcCaller, random, true) })
	l.startWorker(func(random *rand.Rand) { l.runClosedLoop(gateways.newCaller("http", sendHTTP), random, false) })
	l.startWorker(func(random *rand.Rand) {
		runOpenLoop(l.ctx, r.setup.rate, func() { l.startRequest(random) })
	})
}

// startWorker runs work with its own source of randomness. work must return once l.ctx has ended.
func (l *load) startWorker(work func(*rand.Rand)) {
	l.workerCount++
	random := rand.New(rand.NewPCG(l.run.Seed, l.workerCount))
	l.workers.Go(func() { work(random) })
}

// stop returns once every request has ended. The watchers go on.
func (l *load) stop() {
	l.cancel()
	l.workers.Wait()
}

// runConcurrently calls action for each index below count. A failed requirement ends one of its goroutines.
func (r *run) runConcurrently(count int, action func(index int)) {
	const concurrency = 128
	var workers sync.WaitGroup
	for first := range min(concurrency, count) {
		workers.Go(func() {
			for index := first; index < count; index += concurrency {
				action(index)
			}
		})
	}
	workers.Wait()
}

// runOpenLoop calls start rate times a second until ctx ends. start must not wait for an answer.
func runOpenLoop(ctx context.Context, rate int, start func()) {
	origin := time.Now()
	for startedCount := 0; sleepContext(ctx, time.Millisecond); {
		for dueCount := int(time.Since(origin).Seconds() * float64(rate)); startedCount < dueCount; startedCount++ {
			start()
		}
	}
}

// startRequest sends one request from any of the callers, without waiting.
func (l *load) startRequest(random *rand.Rand) {
	c := pick(random, l.callers...)
	target, request := l.drawRequest(random, true)
	l.workers.Go(func() { target.send(c, request) })
}

func (l *load) runClosedLoop(c *caller, random *rand.Rand, hasTransactions bool) {
	for sleepContext(l.ctx, gatewayThinkTime) {
		target, request := l.drawRequest(random, hasTransactions)
		target.send(c, request)
	}
}

func (l *load) drawRequest(random *rand.Rand, hasTransactions bool) (*register, *api.Request) {
	index := random.IntN(len(l.registers))
	target, sibling := &l.registers[index], &l.registers[index^1]
	version := target.version.Load()
	switch percentile := random.IntN(100); {
	case percentile < 5:
		return target, newDeleteRequest(target.key, version)
	case l.run.setup.isSwapLoad || percentile < 40:
		return target, newSwapRequest(target.key, version)
	case percentile < 50:
		return target, newPutRequest(target.key, valueBytes)
	case percentile < 60 && hasTransactions:
		condition := &api.Condition{Key: []byte(target.key), Version: version, Absent: version == 0}
		return target, newTransactionRequest(condition, sibling.key, target.key, sibling.key)
	default:
		return target, newGetRequest(target.key)
	}
}

func (r *register) send(c *caller, request *api.Request) {
	operation, _ := c.call(request, requestTimeout)
	switch {
	case operation.Kind == history.KindDelete && operation.Outcome == history.OutcomeOK:
		r.version.Store(0)
	case operation.Outcome.IsAnswer():
		r.version.Store(operation.Result.Version)
	}
}
