package loadgen

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// The rates above which a shard gets a further sender. They keep a sender under half busy, since an unbatched request takes it
// about 17 µs on loopback, and a batched one under 2 µs. journal/load-generator.md has the measurements.
const (
	fleetRatePerSender   = 25_000
	batchedRatePerSender = 200_000
)

const (
	// pollInterval is the pause between a busy sender's rounds of sending and receiving. It keeps the sender out of epoll_wait,
	// where on one machine the server's send would pay for waking it. It adds about as much to the mean latency.
	pollInterval = 100 * time.Microsecond
	// maxFleetRoundLength bounds the unbatched requests that a sender sends before it reads answers again.
	maxFleetRoundLength = 32
	// maxSleep bounds the time to notice a cancellation.
	maxSleep = 20 * time.Millisecond
	// maxPendingPerSender and maxPendingBytesPerSender bound memory under overload. An operation beyond them counts as an error.
	// Only renewals may use the last quarter.
	maxPendingPerSender      = 500_000
	maxPendingBytesPerSender = 512 << 20
	// maxOverrun is the time after the end of the load from which a sender that is behind sends nothing more.
	maxOverrun = time.Second
	// neverOffset is the next time of a stream without further slots.
	neverOffset = math.MaxInt64 / 2
)

var (
	errTooManyPending = errors.New("not sent: too many operations are waiting for an answer")
	errTooLate        = errors.New("not sent: the generator fell behind its schedule")
)

// stream is a sequence of scheduled times, one at a random point of each slot.
type stream struct {
	// slotLength is in nanoseconds. It is infinite for a rate of 0.
	slotLength float64
	slotIndex  int
	// burstPeriod, if not 0, compresses each period's slots into its first burstShare.
	burstPeriod, burstShare float64
	// next counts from the start of the load.
	next time.Duration
}

func (s *stream) advance(random *rand.Rand) {
	offset := (float64(s.slotIndex) + random.Float64()) * s.slotLength
	s.slotIndex++
	if s.burstPeriod != 0 {
		offset -= math.Mod(offset, s.burstPeriod) * (1 - s.burstShare)
	}
	if s.next = neverOffset; offset < float64(s.next) {
		s.next = time.Duration(offset)
	}
}

// sender is one thread's share of a process's clients. It sends their requests and handles their answers, so that the
// memory of a client, and that of its sockets, stays in the cache of one core.
type sender struct {
	generator *Generator
	shard     Shard
	// poller is nil on a system without event loops.
	poller          *client.Poller
	random          *rand.Rand
	renewals, reads stream
	// starts has a slot for each worker in a cold start.
	starts stream
	// nextLease is the lease of the next renewal slot. With PhaseWorker it is the first lease of that slot's worker.
	nextLease int
	// nextRoundAt is the earliest time at which the sender sends again.
	nextRoundAt time.Duration
	// readers holds the IDs of the clients that read.
	readers Range
	// draws is a ring. Each entry holds the lease of a coming read, and the random bits for the one after it.
	draws [8]struct {
		index int
		bits  uint64
	}
	drawCount       uint
	maxPendingCount int64
	pendingCount    atomic.Int64
	callBatcher     callBatcher
	recorder        recorder
}

// ChooseSenderCount returns the number of threads, from 1 to coreCount, that generate the load of shard.
func (s *Settings) ChooseSenderCount(shard Shard, coreCount int) int {
	rate, ratePerSender := s.Rate*float64(shard.GetWorkerCount())/float64(s.WorkerCount), float64(fleetRatePerSender)
	if s.Profile == ProfileBatched {
		ratePerSender = batchedRatePerSender
	}
	return max(1, min(int(math.Ceil(rate/ratePerSender)), coreCount, shard.GetWorkerCount()))
}

func newSender(g *Generator, shard Shard) *sender {
	config := &g.config
	l := &sender{
		generator:       g,
		shard:           shard,
		random:          rand.New(rand.NewPCG(config.Seed, uint64(shard.Workers.First))),
		nextLease:       shard.Workers.First,
		maxPendingCount: int64(min(maxPendingPerSender, maxPendingBytesPerSender/config.MaxValueBytes)),
		recorder:        recorder{measurement: newMeasurement(config.Settings)},
	}
	l.callBatcher = callBatcher{generator: g, sink: l}
	slotCount := shard.GetWorkerCount()
	if config.RenewalPhase != PhaseWorker {
		remainder := config.LeaseCount % config.WorkerCount
		slotCount = config.LeaseCount/config.WorkerCount*slotCount + max(0, min(remainder, shard.Workers.End)-shard.Workers.First)
	}
	renewalsPerLease := config.Rate * (1 - config.ReadShare) / float64(config.LeaseCount)
	l.renewals.slotLength = float64(time.Second) / (renewalsPerLease * float64(slotCount))
	switch config.RenewalPhase {
	case PhaseBurst:
		l.renewals.burstPeriod, l.renewals.burstShare = float64(config.BurstPeriod), config.BurstShare
	case PhaseHandles:
		l.renewals.slotLength = math.Inf(1)
	}

	readerCount := config.WorkerCount
	if l.readers = shard.Workers; config.SchedulerCount > 0 {
		readerCount = config.SchedulerCount
		l.readers = Range{First: config.WorkerCount + shard.Schedulers.First, End: config.WorkerCount + shard.Schedulers.End}
	}
	readRate := config.Rate * config.ReadShare * float64(l.readers.getLength()) / float64(readerCount)
	l.reads.slotLength = float64(time.Second) / readRate
	l.renewals.advance(l.random)
	l.reads.advance(l.random)
	if l.starts.next = neverOffset; config.StartsCold {
		l.starts.slotLength = float64(coldStartSpread) / float64(shard.GetWorkerCount())
		l.starts.advance(l.random)
	}
	for range 2 * len(l.draws) {
		l.drawLease() // It fills draws.
	}
	return l
}

// run sends each operation at its scheduled time from start until end, and then waits for the answers.
func (l *sender) run(ctx context.Context, start, end time.Duration) {
	step := func() (delay time.Duration, isDone bool) {
		if ctx.Err() != nil || start+l.getNextOffset() >= end {
			return time.Millisecond, l.pendingCount.Load() == 0
		}
		return l.sendRound(start, end), false
	}
	if l.poller != nil {
		l.poller.Run(step)
		return
	}
	for delay, isDone := step(); !isDone; delay, isDone = step() {
		time.Sleep(delay)
	}
}

// sendRound sends a bounded number of the operations that are due, and returns the time until the next round.
func (l *sender) sendRound(start, end time.Duration) time.Duration {
	now := l.generator.clock.read()
	if delay := max(start+l.getNextOffset(), l.nextRoundAt) - now; delay > 0 {
		return min(delay, maxSleep)
	}
	isFleet, roundLength := l.generator.config.Profile == ProfileFleet, maxBatchLength
	if isFleet {
		roundLength = maxFleetRoundLength
	}
	defer l.callBatcher.flush()
	for range roundLength {
		scheduledAt := start + l.getNextOffset()
		if scheduledAt > now || scheduledAt >= end {
			l.nextRoundAt = now + pollInterval
			break
		}
		// In a fleet, the generator's own delay must not turn separate requests into a batch.
		if l.sendNext(scheduledAt, now, end); isFleet {
			l.callBatcher.flush()
		}
	}
	return 0
}

func (l *sender) getNextOffset() time.Duration {
	return min(l.renewals.next, l.reads.next, l.starts.next)
}

func (l *sender) sendNext(scheduledAt, now, end time.Duration) {
	g := l.generator
	if l.starts.next == l.getNextOffset() {
		l.startWorker(scheduledAt)
		return
	}
	if l.reads.next <= l.renewals.next {
		l.reads.advance(l.random)
		if l.reserve(scheduledAt, now, end, l.maxPendingCount*3/4) {
			clientID := l.readers.First + l.random.IntN(l.readers.getLength())
			l.send(g.newLeaseRead(l.drawLease(), clientID), scheduledAt)
		}
		return
	}
	l.renewals.advance(l.random)
	stride := g.config.LeaseCount
	if g.config.RenewalPhase == PhaseWorker {
		stride = g.config.WorkerCount
	}
	for index := l.nextLease; index < g.config.LeaseCount; index += stride {
		if !g.leases[index].isStarting.Load() && l.reserve(scheduledAt, now, end, l.maxPendingCount) {
			l.send(g.newLeaseWrite(index), scheduledAt)
		}
	}
	l.advanceLease()
	g.prefetchLease(l.nextLease)
}

// startWorker sends the acquisitions of the next worker of a cold start.
func (l *sender) startWorker(scheduledAt time.Duration) {
	end := l.shard.Workers.First + l.starts.slotIndex
	for index := range l.generator.listLeases(Range{First: end - 1, End: end}) {
		l.pendingCount.Add(1)
		l.send(l.generator.newLeaseWrite(index), scheduledAt)
	}
	if l.starts.advance(l.random); end == l.shard.Workers.End {
		l.starts.next = neverOffset
	}
}

// advanceLease moves nextLease to the sender's next worker, and after the last one to the first one's next lease.
func (l *sender) advanceLease() {
	config, workers := &l.generator.config, l.shard.Workers
	if l.nextLease%config.WorkerCount == workers.End-1 {
		l.nextLease += config.WorkerCount - workers.getLength()
	}
	if l.nextLease++; l.nextLease >= config.LeaseCount || config.RenewalPhase == PhaseWorker && l.nextLease >= config.WorkerCount {
		l.nextLease = workers.First
	}
}

// drawLease returns the lease of the next read. It works ahead, so that the cache misses of the popularity table, and
// then those of the lease and its key, overlap with other work.
func (l *sender) drawLease() int {
	g, slot := l.generator, &l.draws[l.drawCount%uint(len(l.draws))]
	l.drawCount++
	index := slot.index
	slot.index, slot.bits = g.popularity.draw(slot.bits), l.random.Uint64()
	g.popularity.prefetchDraw(slot.bits)
	g.prefetchLease(slot.index)
	return index
}

// reserve counts an operation as pending, or else as an error.
func (l *sender) reserve(scheduledAt, now, end time.Duration, maxPendingCount int64) bool {
	if now > end+maxOverrun {
		l.recorder.addUnsent(scheduledAt, errTooLate)
		return false
	}
	if l.pendingCount.Add(1) > maxPendingCount {
		l.pendingCount.Add(-1)
		l.recorder.addUnsent(scheduledAt, errTooManyPending)
		return false
	}
	return true
}

func (l *sender) send(c *call, scheduledAt time.Duration) {
	c.scheduledAt = scheduledAt
	l.callBatcher.add(c)
}

func (l *sender) handleEnd(c *call, now time.Duration, err, wrongAnswer error) {
	if g := l.generator; g.config.StartsCold {
		if c.request.Kind == history.KindAcquire {
			g.leases[c.index].isStarting.Store(false)
			if err == nil && now-c.sentAt > g.ttl/2 {
				l.renewAtOnce(c.index, now)
			}
		} else if c.knownVersion == 0 && errors.Is(err, client.ErrNotFound) {
			err = nil // The lease may not have been acquired yet. The history's check decides.
		}
	}
	l.recorder.addCall(c, now, err, wrongAnswer)
	l.pendingCount.Add(-1)
}

// renewAtOnce follows an acquisition that has taken half of its TTL, as a handle does. The lease could end before its next slot.
// Any goroutine may call it.
func (l *sender) renewAtOnce(index int, now time.Duration) {
	c := l.generator.newLeaseWrite(index)
	c.sink, c.scheduledAt = l, now
	l.pendingCount.Add(1)
	c.start()
}
