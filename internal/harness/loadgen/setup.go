package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

const (
	// closedLoopWindow and closedLoopBytes bound the operations in progress during the set-up and the final read.
	closedLoopWindow = 1024
	closedLoopBytes  = 8 << 20
	// maxFullWindowCount bounds the sum of all shards' windows, because closed loops queue at the slowest node.
	maxFullWindowCount  = 8
	minClosedLoopWindow = 4
	// maxConnectingWorkerCount bounds the workers of all shards that acquire their leases at once. Each has a handshake
	// with each of its owners, and more of those would make the set-up a cold start.
	maxConnectingWorkerCount = 128
	// A closed loop saturates the cluster, so it repeats a call that its client has shed, up to maxRepeatCount times.
	maxRepeatCount = 100
	repeatDelay    = 100 * time.Millisecond
	// maxFinalReadRepeatCount bounds the repetitions of a final read after any other failure, such as a timeout in the load's backlog.
	maxFinalReadRepeatCount = 2
)

// StoreRecords stores the background records of config.Shard, and acquires no lease.
func StoreRecords(ctx context.Context, config Config) error {
	g := newGenerator(config)
	return errors.Join(g.connectAndStoreRecords(ctx), g.Close())
}

func (g *Generator) connectAndStoreRecords(ctx context.Context) error {
	for _, l := range g.senders {
		if err := g.createClients(l); err != nil {
			return fmt.Errorf("create the clients: %w", err)
		}
	}
	if err := g.runClosedLoop(ctx, g.listRecordCalls(history.KindPut)); err != nil {
		return fmt.Errorf("store the records: %w", err)
	}
	return nil
}

func (g *Generator) setUp(ctx context.Context) error {
	if err := g.connectAndStoreRecords(ctx); err != nil {
		return err
	}
	if g.config.StartsCold {
		for index := range g.listLeases(g.config.Shard.Workers) {
			g.leases[index].isStarting.Store(true)
		}
		return nil
	}
	if g.handles == nil {
		g.startKeepAlive(ctx)
	}
	err := g.runClosedLoopWithWindow(ctx, getAcquisitionWindow(&g.config), g.listLeaseCalls(g.newLeaseWrite))
	if errors.Is(err, client.ErrLeaseHeld) {
		return fmt.Errorf("the leases of an earlier run with seed %d are still held: %w", g.config.Seed, err)
	} else if err != nil {
		return fmt.Errorf("acquire the leases: %w", err)
	}
	if g.handles != nil && g.handles[g.config.Shard.Workers.First] == nil {
		return errors.New("renewal-phase handles: the store's client has no lease handles")
	}
	return nil
}

// createClients starts the event loop of l, and appends the clients that it serves.
func (g *Generator) createClients(l *sender) (err error) {
	if eventloop.CanPoll {
		if l.poller, err = client.NewPoller(1, pollInterval); err != nil {
			return err
		}
	}
	for index := range l.shard.GetClientCount() {
		created, err := g.config.Driver(l.poller)
		switch {
		case err != nil:
			return err
		case index < l.shard.GetWorkerCount():
			g.workers = append(g.workers, created)
		default:
			g.schedulers = append(g.schedulers, created)
		}
	}
	return nil
}

func (g *Generator) listRecordCalls(kind history.Kind) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for localIndex := range g.config.Shard.Records.getLength() {
			if !yield(g.newRecordCall(kind, localIndex)) {
				return
			}
		}
	}
}

// listLeaseCalls yields the non-nil calls for the shard's leases, worker by worker, so that they travel in batches.
func (g *Generator) listLeaseCalls(newCall func(index int) *call) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for index := range g.listLeases(g.config.Shard.Workers) {
			if c := newCall(index); c != nil && !yield(c) {
				return
			}
		}
	}
}

// startKeepAlive renews each lease that has used a quarter of its validity, however long the set-up and the wait for the start take.
func (g *Generator) startKeepAlive(parent context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	done := make(chan struct{})
	g.stopKeepAlive = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			if err := g.runClosedLoop(ctx, g.listLeaseCalls(g.newDueRenewal)); err != nil && ctx.Err() == nil {
				g.untimed.addFailure(err, nil)
			}
			g.sleepUntil(ctx, g.clock.read()+g.validity/16)
		}
	}()
}

func (g *Generator) newDueRenewal(index int) *call {
	l := &g.leases[index]
	l.mutex.Lock()
	isDue := l.token != 0 && l.validUntil-g.clock.read() < g.validity*3/4
	l.mutex.Unlock()
	if !isDue {
		return nil
	}
	return g.newLeaseWrite(index)
}

// readFinalState reads every key that the shard has written.
func (g *Generator) readFinalState(ctx context.Context) {
	reads := func(yield func(*call) bool) {
		newRead := func(index int) *call { return g.newLeaseRead(index, index%g.config.WorkerCount) }
		for _, calls := range []iter.Seq[*call]{g.listLeaseCalls(newRead), g.listRecordCalls(history.KindGet)} {
			for c := range calls {
				if c.isFinal = true; !yield(c) {
					return
				}
			}
		}
	}
	if err := g.runClosedLoop(ctx, reads); err != nil {
		g.untimed.addFailure(fmt.Errorf("final read: %w", err), nil)
	}
}

// closedLoop is the sink of calls that are sent as fast as they are answered. It receives one error or nil for each.
type closedLoop chan error

func (results closedLoop) handleEnd(c *call, _ time.Duration, err, wrongAnswer error) {
	if wrongAnswer != nil {
		c.generator.untimed.addFailure(nil, wrongAnswer)
	}
	// A lease may expire between the end of the load and its final read.
	if err == nil || c.isFinal && errors.Is(err, client.ErrNotFound) {
		results <- nil
	} else {
		results <- fmt.Errorf("%s of %q: %w", c.request.Kind, c.request.Key, err)
	}
}

// shouldRepeat reports whether err ends only one attempt of a closed loop's call.
func (c *call) shouldRepeat(err error) bool {
	if _, isClosedLoop := c.sink.(closedLoop); !isClosedLoop {
		return false
	}
	if errors.Is(err, client.ErrTooManyRequests) && !errors.Is(err, client.ErrUnknown) {
		return c.repeatCount < maxRepeatCount
	}
	return c.isFinal && !GetOutcome(err).IsAnswer() && c.repeatCount < maxFinalReadRepeatCount
}

func (c *call) repeat() {
	c.repeatCount++
	c.start()
}

// start sends the call alone.
func (c *call) start() {
	c.sentAt = c.generator.clock.read()
	c.generator.getClient(c.clientID).Start([]*Request{&c.request})
}

func getClosedLoopWindow(config *Config) int {
	window := min(closedLoopWindow, closedLoopBytes/max(config.MaxValueBytes, config.RecordBytes))
	shardWindow := window * maxFullWindowCount * config.Shard.Workers.getLength() / config.WorkerCount
	return min(window, max(shardWindow, minClosedLoopWindow))
}

func getAcquisitionWindow(config *Config) int {
	leasesPerWorker := (config.LeaseCount + config.WorkerCount - 1) / config.WorkerCount
	window := leasesPerWorker * maxConnectingWorkerCount * config.Shard.Workers.getLength() / config.WorkerCount
	return min(getClosedLoopWindow(config), max(window, minClosedLoopWindow))
}

// runClosedLoop sends calls until one fails or ctx ends, and waits for those sent.
func (g *Generator) runClosedLoop(ctx context.Context, calls iter.Seq[*call]) error {
	return g.runClosedLoopWithWindow(ctx, getClosedLoopWindow(&g.config), calls)
}

func (g *Generator) runClosedLoopWithWindow(ctx context.Context, window int, calls iter.Seq[*call]) error {
	results := make(closedLoop, window)
	callBatcher := callBatcher{generator: g, sink: results}
	pendingCount := 0
	var err error
	for c := range calls {
		callBatcher.add(c)
		if pendingCount++; pendingCount == cap(results) {
			callBatcher.flush()
			for ; pendingCount > cap(results)*3/4; pendingCount-- {
				err = cmp.Or(err, <-results)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
	}
	callBatcher.flush()
	for range pendingCount {
		err = cmp.Or(err, <-results)
	}
	return err
}
