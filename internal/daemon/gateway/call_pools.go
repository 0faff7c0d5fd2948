package gateway

import (
	"context"

	"github.com/epochkv/epochkv/internal/limiter"
)

// Bounds of one callPool. Each element of a batch counts as a call. One identity may use a quarter.
const (
	maxCallBytes  = 256 << 20
	maxCallCount  = 64 << 10
	identityShare = 4
)

// maxPollCount bounds the partitions that all prefix watches poll, each of which takes about 2 KiB of resident memory.
const maxPollCount = 128 << 10

// callPool bounds the unfinished calls of one kind.
type callPool struct {
	calls, bytes limiter.Pool
}

func newCallPool(kind string, maxBytes int64) *callPool {
	return &callPool{
		calls: limiter.Pool{Unit: kind, MaxTotal: maxCallCount, MaxPerIdentity: maxCallCount / identityShare},
		bytes: limiter.Pool{Unit: "bytes of " + kind, MaxTotal: maxBytes, MaxPerIdentity: maxBytes / identityShare},
	}
}

// reservation is the share of a callPool that one call holds.
type reservation struct {
	pool       *callPool
	senderName string
	byteCount  int64
}

// reserveCall counts a call whose request has byteCount bytes. If it succeeds, the caller must call release.
func (p *callPool) reserveCall(ctx context.Context, byteCount int) (reservation, error) {
	r := reservation{p, getSenderName(ctx), int64(byteCount)}
	if err := p.calls.Acquire(r.senderName, 1); err != nil {
		return r, newOverloadedError(err)
	}
	if err := p.bytes.Acquire(r.senderName, r.byteCount); err != nil {
		p.calls.Release(r.senderName, 1)
		return r, newOverloadedError(err)
	}
	return r, nil
}

func (r reservation) release() {
	r.pool.bytes.Release(r.senderName, r.byteCount)
	r.pool.calls.Release(r.senderName, 1)
}

// callPools keeps calls that wait indefinitely from displacing others, and all of them from displacing renewals.
type callPools struct {
	renewals, waiting, withdrawals, others *callPool
	polls                                  *limiter.Pool
}

func newCallPools() callPools {
	return callPools{
		renewals:    newCallPool("unfinished renewals", maxCallBytes/4),
		waiting:     newCallPool("watches, observers and waits for locks", maxCallBytes/4),
		withdrawals: newCallPool("withdrawals of waiters", maxCallBytes/8),
		others:      newCallPool("unfinished calls", maxCallBytes),
		polls: &limiter.Pool{
			Unit: "partitions in which watches have fallen behind", MaxTotal: maxPollCount, MaxPerIdentity: maxPollCount - maxPollCount/4,
		},
	}
}

// getPool returns the pool for the method of Store with methodName.
func (p callPools) getPool(methodName string) *callPool {
	switch methodName {
	case "RenewLease", "BatchRenew":
		return p.renewals
	case "Watch", "ObserveLeader", "Lock":
		return p.waiting
	default:
		return p.others
	}
}

// reserve takes amount from pool for the sender of a call. If it succeeds, the caller must call release.
func reserve(ctx context.Context, pool *limiter.Pool, amount int) (release func(), _ error) {
	name := getSenderName(ctx)
	if err := pool.Acquire(name, int64(amount)); err != nil {
		return nil, newOverloadedError(err)
	}
	return func() { pool.Release(name, int64(amount)) }, nil
}
