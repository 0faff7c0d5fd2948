package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// The contended lock and lease are in the target partition, and their TTL is short enough for a fault to end them.
const (
	lockKey      = "lock/{0}"
	leaseKey     = "lease/{0}"
	fencedKey    = "lease/{0}/output"
	contendedTTL = 700 * time.Millisecond
)

// holding is a lease handle, with the time at which its client got it.
type holding struct {
	*client.Lease
	caller *caller
	start  time.Duration
}

func (c *caller) lock(ctx context.Context, key string, ttl time.Duration) (*holding, error) {
	lease, err := c.client.Lock(ctx, key, client.LeaseOptions{Holder: c.name, TTL: ttl})
	if err != nil {
		return nil, fmt.Errorf("%s locking %q: %w", c.name, key, err)
	}
	return &holding{lease, c, c.run.readClock()}, nil
}

func (c *caller) requireLock(key string, ttl time.Duration) *holding {
	ctx, cancel := context.WithTimeout(c.run.ctx, requestTimeout)
	defer cancel()
	held, err := c.lock(ctx, key, ttl)
	c.run.requireNoError(err)
	return held
}

// record records the hold up to now, or up to its deadline.
func (h *holding) record() {
	recorder := h.caller.run.recorder
	recorder.addHold(h.caller.id, h.Key(), h.Token(), period{h.start, min(recorder.readClock(), h.Deadline().Sub(recorder.origin))})
}

// release records the hold, and returns an error if the lease had ended before.
func (h *holding) release() error {
	h.record()
	return errors.Join(h.Err(), h.Release(h.caller.run.ctx))
}

func (l *load) startLeaseWorkers(gateways *gatewaySet, grpcCaller *caller) {
	for index := range l.run.setup.leaseCount {
		held := l.callers[index%len(l.callers)].requireLock(fmt.Sprintf("held/%d", index), l.run.setup.leaseTTL)
		l.holdings = append(l.holdings, held)
		l.workers.Go(func() { l.holdLease(held) })
	}
	for _, c := range l.callers[:2] {
		l.workers.Go(func() { l.contendForLock(c) })
	}
	l.workers.Go(func() { l.contendThroughGateway(gateways) })
	for _, c := range []*caller{l.callers[0], grpcCaller} {
		l.startWorker(func(random *rand.Rand) {
			for sleepContext(l.ctx, lockThinkTime) {
				useLease(c, random)
			}
		})
	}
}

// holdLease keeps a lease until the load ends. Its holder is alive, so no scenario may end it.
func (l *load) holdLease(held *holding) {
	select {
	case <-l.ctx.Done():
	case <-held.Context().Done():
	}
	if err := held.release(); err != nil && l.run.ctx.Err() == nil {
		l.leaseLossCount.Add(1)
		l.run.addFailure("the live holder %s lost %q: %v", held.caller.name, held.Key(), err)
	}
}

// checkRemainingValidity returns an error unless each of holdings is valid for minValidity.
func (l *load) checkRemainingValidity(minValidity time.Duration) error {
	for _, held := range l.holdings {
		if validity := time.Until(held.Deadline()); validity < minValidity {
			return fmt.Errorf("%q is valid for %v, expected at least %v", held.Key(), validity, minValidity)
		}
	}
	return nil
}

func (l *load) contendForLock(c *caller) {
	for sleepContext(l.ctx, lockThinkTime) {
		if held, err := c.lock(l.ctx, lockKey, contendedTTL); err == nil {
			l.lockGrantCount.Add(1)
			sleepContext(held.Context(), lockThinkTime)
			_ = held.release() // A fault may outlast contendedTTL.
		}
	}
}

// contendThroughGateway takes the lock as a gRPC client must: it holds only from its first renewal.
func (l *load) contendThroughGateway(gateways *gatewaySet) {
	for index := 0; sleepContext(l.ctx, lockThinkTime); index++ {
		ctx, cancel := context.WithTimeout(l.ctx, gatewayAttemptTimeout)
		store := gateways.get(index).store
		if grant, err := store.Lock(ctx, &api.LockRequest{Key: lockKey, TtlMs: uint32(contendedTTL.Milliseconds())}); err == nil {
			sentAt := l.run.readClock()
			if renewal, err := store.RenewLease(ctx, &api.RenewLeaseRequest{Key: lockKey, Token: grant.Token}); err == nil {
				l.lockGrantCount.Add(1)
				start := l.run.readClock()
				sleepContext(ctx, lockThinkTime)
				end := min(l.run.readClock(), sentAt+time.Duration(renewal.ValidMs)*time.Millisecond)
				l.run.recorder.addHold(getClientID("grpc"), lockKey, grant.Token, period{start, end})
			}
			_, _ = store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: lockKey, Token: grant.Token}) // Otherwise it expires.
		}
		cancel()
	}
}

// useLease acquires the contended lease, renews it, writes under its token, and then releases or abandons it.
func useLease(c *caller, random *rand.Rand) {
	acquisition, _ := c.call(newAcquireRequest(leaseKey, contendedTTL), requestTimeout)
	if acquisition.Outcome != history.OutcomeOK {
		return
	}
	token, validity := acquisition.Result.Token, client.GetLeaseValidity(contendedTTL)
	held := period{acquisition.Return, acquisition.Call + validity}
	if renewal, _ := c.call(newRenewRequest(leaseKey, token), requestTimeout); renewal.Outcome == history.OutcomeOK {
		held.end = renewal.Call + validity
	}
	c.call(newTransactionRequest(&api.Condition{Key: []byte(leaseKey), Token: token}, fencedKey, fencedKey), requestTimeout)
	const releasesPerExpiry = 4
	if random.IntN(releasesPerExpiry+1) > 0 {
		release, _ := c.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte(leaseKey), Token: token}, requestTimeout)
		held.end = min(held.end, release.Call)
	}
	c.run.recorder.addHold(c.id, leaseKey, token, held)
}
