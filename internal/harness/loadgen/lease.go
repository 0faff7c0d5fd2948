package loadgen

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
)

// lease is what one process knows of a lease. It fits in one cache line.
type lease struct {
	mutex sync.Mutex
	// version is the highest one that any answer has shown, and sequence identifies its value.
	// A read loads version without the mutex when it is sent.
	version  atomic.Uint64
	sequence uint32

	// The remaining fields are set only for the leases of this process's workers.
	sentSequence uint32
	// token is 0 if the lease is to be acquired.
	token uint64
	// The worker believes that it holds the lease from heldSince until validUntil. validUntil is 0 if it does not.
	heldSince, validUntil time.Duration
	// isStarting is set in a cold start until the lease's first acquisition has ended. Its renewals are omitted meanwhile.
	isStarting atomic.Bool
	_          [12]byte
}

// observe stores an answer, and returns an error if it contradicts an earlier one.
// knownVersion is the lease's version when the request was sent. With hasHandle, renewals keep the value.
func (l *lease) observe(version uint64, sequence uint32, knownVersion uint64, isWrite, hasHandle bool) error {
	switch latest := l.version.Load(); {
	case version < knownVersion, isWrite && version == knownVersion:
		return fmt.Errorf("version %d, but version %d was known before the request", version, knownVersion)
	case version == latest && sequence != l.sequence, version != latest && sequence == l.sequence && !hasHandle:
		return fmt.Errorf("write %d at version %d, but another answer had write %d at version %d", sequence, version, l.sequence, latest)
	case l.sentSequence != 0 && sequence > l.sentSequence:
		return fmt.Errorf("the value of write %d, but only %d were sent", sequence, l.sentSequence)
	case version > latest:
		l.version.Store(version)
		l.sequence = sequence
	}
	return nil
}

// prefetchLease prefetches what a request on lease index reads.
func (g *Generator) prefetchLease(index int) {
	prefetch.Object(&g.leases[index])
	prefetch.String(g.leaseKeys.getKey(index))
}

// endHold ends the worker's belief that it holds lease index, if it has one. The caller holds the lease's mutex.
func (g *Generator) endHold(index int, now time.Duration) (wasHeld bool) {
	l := &g.leases[index]
	if l.validUntil == 0 {
		return false
	}
	if g.config.History != nil {
		g.config.History.Append(history.Operation{
			Kind: history.KindHold, Key: g.leaseKeys.getKey(index), Client: uint32(index % g.config.WorkerCount),
			Token: l.token, Call: l.heldSince, Return: max(l.heldSince, min(now, l.validUntil)),
		})
	}
	l.validUntil = 0
	return true
}

// endLapsedHold counts a loss if the worker's deadline for lease index has passed. The caller holds the lease's mutex.
func (g *Generator) endLapsedHold(index int, now time.Duration) {
	g.followHandle(index)
	if now > g.leases[index].validUntil {
		g.endLostHold(index, now)
	}
}

// endLostHold counts a loss if lease index is held. The caller holds the lease's mutex.
func (g *Generator) endLostHold(index int, now time.Duration) {
	lossTime := min(now, g.leases[index].validUntil)
	if g.endHold(index, now) {
		g.lossMutex.Lock()
		defer g.lossMutex.Unlock()
		g.lossTimes = append(g.lossTimes, lossTime)
	}
}

func (g *Generator) getLossTimes() []time.Duration {
	g.lossMutex.Lock()
	defer g.lossMutex.Unlock()
	return g.lossTimes
}

// endAllHolds ends each of the shard's holds. It counts those that had lapsed when the load ended.
func (g *Generator) endAllHolds(loadEnd time.Duration) {
	for index := range g.listLeases(g.config.Shard.Workers) {
		g.leases[index].mutex.Lock()
		g.endLapsedHold(index, loadEnd)
		g.endHold(index, g.clock.read())
		g.leases[index].mutex.Unlock()
	}
}
