package workload

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// minSleep makes one wake-up serve several operations at a high rate. It adds half as much to their mean latency.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds the time to notice a cancellation.
	maxSleep = 20 * time.Millisecond
	// maxPendingPerLane and maxPendingBytesPerLane bound memory under overload. An operation beyond them counts as an error.
	maxPendingPerLane      = 500_000
	maxPendingBytesPerLane = 512 << 20
	// maxOverrun is the time after the end of the load from which a lane that is behind sends nothing more.
	maxOverrun = time.Second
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
	if s.next = math.MaxInt64 / 2; offset < float64(s.next) {
		s.next = time.Duration(offset)
	}
}

// lane is one goroutine's share of a process's renewals and reads.
type lane struct {
	generator       *Generator
	random          *rand.Rand
	renewals, reads stream
	// units are the lane's local lease indexes, or with PhaseWorker its local worker indexes. Each renewal slot takes the next.
	units    Range
	nextUnit int
	// readers holds the IDs of the clients that read.
	readers Range
	// drawn[:drawnCount] holds the leases of the next reads. prefetched keeps the loads that fetch them from being optimized away.
	drawn           [64]int
	drawnCount      int
	prefetched      uint64
	maxPendingCount int64
	pendingCount    atomic.Int64
	sender          sender
	recorder        recorder
}

func newLane(g *Generator, index, count int) *lane {
	config := &g.config
	l := &lane{
		generator:       g,
		random:          rand.New(rand.NewPCG(config.Seed, uint64(config.Shard.Workers.First)<<32|uint64(index))),
		maxPendingCount: int64(min(maxPendingPerLane, maxPendingBytesPerLane/config.MaxValueBytes)),
		recorder:        recorder{measurement: newMeasurement(config.Settings)},
	}
	l.sender = sender{generator: g, sink: l}
	unitCount := g.localLeaseCount
	if config.RenewalPhase == PhaseWorker {
		unitCount = config.Shard.GetWorkerCount()
	}
	l.units = Range{End: unitCount}.split(index, count)
	l.nextUnit = l.units.First
	roundsPerSecond := config.Rate * (1 - config.ReadShare) / float64(config.LeaseCount)
	l.renewals.slotLength = float64(time.Second) / (roundsPerSecond * float64(l.units.getLength()))
	if config.RenewalPhase == PhaseBurst {
		l.renewals.burstPeriod, l.renewals.burstShare = float64(config.BurstPeriod), config.BurstShare
	}

	readerCount := config.WorkerCount
	if l.readers = config.Shard.Workers; config.SchedulerCount > 0 {
		readerCount = config.SchedulerCount
		l.readers = Range{First: config.WorkerCount + config.Shard.Schedulers.First, End: config.WorkerCount + config.Shard.Schedulers.End}
	}
	readRate := config.Rate * config.ReadShare * float64(l.readers.getLength()) / float64(readerCount*count)
	l.reads.slotLength = float64(time.Second) / readRate
	l.renewals.advance(l.random)
	l.reads.advance(l.random)
	return l
}

// run sends each operation at its scheduled time from start until end, and then waits for the answers.
func (l *lane) run(ctx context.Context, start, end time.Duration) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	for ctx.Err() == nil && err == nil && start+l.getNextOffset() < end {
		now := l.generator.clock.read()
		if wait := start + l.getNextOffset() - now; wait > 0 {
			err = timer.sleep(min(max(wait, minSleep), maxSleep))
			continue
		}
		for range maxBatchLength {
			scheduledAt := start + l.getNextOffset()
			if scheduledAt > now || scheduledAt >= end {
				break
			}
			// In a fleet, the generator's own delay must not turn separate requests into a batch.
			if l.sendNext(scheduledAt, now, end); l.generator.config.Profile == ProfileFleet {
				l.sender.flush()
			}
		}
		l.sender.flush()
	}
	for l.pendingCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	return err
}

func (l *lane) getNextOffset() time.Duration { return min(l.renewals.next, l.reads.next) }

func (l *lane) sendNext(scheduledAt, now, end time.Duration) {
	g := l.generator
	if l.reads.next <= l.renewals.next {
		l.reads.advance(l.random)
		if l.reserve(scheduledAt, now, end) {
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
	for index := g.getLeaseIndex(l.nextUnit); index < g.config.LeaseCount; index += stride {
		if l.reserve(scheduledAt, now, end) {
			l.send(g.newLeaseWrite(index), scheduledAt)
		}
	}
	if l.nextUnit++; l.nextUnit == l.units.End {
		l.nextUnit = l.units.First
	}
}

// drawLease returns the lease of the next read. It draws many at a time, so that their cache misses overlap.
func (l *lane) drawLease() int {
	if g := l.generator; l.drawnCount == 0 {
		for index := range l.drawn {
			l.drawn[index] = g.popularity.draw(l.random.Uint64())
		}
		for _, index := range l.drawn {
			l.prefetched += g.leases[index].version.Load() + uint64(g.leaseKeys.getKey(index)[0])
		}
		l.drawnCount = len(l.drawn)
	}
	l.drawnCount--
	return l.drawn[l.drawnCount]
}

// reserve counts an operation as pending, or else as an error.
func (l *lane) reserve(scheduledAt, now, end time.Duration) bool {
	if now > end+maxOverrun {
		l.recorder.addUnsent(scheduledAt, errTooLate)
		return false
	}
	if l.pendingCount.Add(1) > l.maxPendingCount {
		l.pendingCount.Add(-1)
		l.recorder.addUnsent(scheduledAt, errTooManyPending)
		return false
	}
	return true
}

func (l *lane) send(c *call, scheduledAt time.Duration) {
	c.scheduledAt = scheduledAt
	l.sender.add(c)
}

func (l *lane) handleEnd(c *call, now time.Duration, err, wrongAnswer error) {
	l.recorder.addCall(c, now, err, wrongAnswer)
	l.pendingCount.Add(-1)
}
