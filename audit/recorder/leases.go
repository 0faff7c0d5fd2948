package recorder

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
)

const (
	contendedKeyCount = 4
	longHoldCount     = 100
	batchLeaseCount   = 32
)

func (r *recorder) startLeaseWorkers() {
	for range contendedKeyCount {
		leaseKey, lockKey := r.newLeaseKey(), r.newLeaseKey()
		r.startWorkers(2, 50*time.Millisecond, func() { r.usePlainLease(r.pickStore, trace.Acquire, leaseKey) })
		r.startWorkers(1, 50*time.Millisecond, func() { r.usePlainLease(r.getProxied, trace.Acquire, leaseKey) })
		r.startWorkers(1, 200*time.Millisecond, func() { r.usePlainLease(r.pickGateway, trace.Lock, lockKey) })
		for _, pickEndpoint := range []func() *endpoint{r.pickDirect, r.getProxied} {
			r.startWorkers(1, 200*time.Millisecond, func() { r.useHandle(pickEndpoint(), lockKey, drawShortTTL(), rand.N(2*time.Second)) })
		}
		r.startWorkers(1, 50*time.Millisecond, func() {
			r.execute(r.pickStore(), &trace.Request{Kind: trace.Get, Key: pickRandom([]string{leaseKey, lockKey})})
		})
		r.startWorkers(1, time.Second, func() { r.observeLeaders(lockKey) })
	}
	r.startWorkers(longHoldCount, time.Second, func() { r.useHandle(r.pickDirect(), r.newLeaseKey(), api.DefaultTTL, rand.N(10*time.Minute)) })
	r.startWorkers(1, time.Second, r.renewInBatches)
	r.startWorkers(4, time.Second, r.abandonLease)
	r.startWorkers(4, time.Second, r.useLockQueue)
	r.startWorkers(2, 200*time.Millisecond, r.revokeLeases)
}

func (r *recorder) newLeaseKey() string {
	return fmt.Sprintf("%s%s{%s-%s}/lease", r.prefix, trace.LeaseDirectory, r.prefix, r.newLabel())
}

func drawShortTTL() time.Duration { return time.Duration(200+rand.N(1800)) * time.Millisecond }

// buildFencedWrite returns a write that applies only while the lease on key has token.
func (r *recorder) buildFencedWrite(key string, token uint64) *trace.Request {
	return &trace.Request{
		Kind: trace.Transaction, Key: key, Token: token, Conditions: []trace.Condition{{Key: key, Token: token}},
		Steps: []trace.Step{{Kind: trace.Put, Key: key + "-output", Value: r.newLabel()}},
	}
}

// usePlainLease obtains the lease on key with a request of kind, and uses it with pauses that can outlast it.
func (r *recorder) usePlainLease(pickEndpoint func() *endpoint, kind trace.Kind, key string) {
	request := &trace.Request{Kind: kind, Key: key, Holder: r.newLabel(), TTL: drawShortTTL()}
	var grant trace.Result
	if kind == trace.Lock {
		grant = r.execute(pickEndpoint(), request)
	} else {
		grant = r.executeWrite(pickEndpoint(), request)
	}
	if grant.Outcome != trace.OK {
		return
	}
	token, ttl := grant.Record.Token, request.TTL
	for range 1 + rand.N(4) {
		r.executeWrite(pickEndpoint(), &trace.Request{Kind: trace.Renew, Key: key, Token: token, TTL: ttl})
		pause := rand.N(ttl / 4)
		if drawPercent(15) {
			pause = rand.N(2 * ttl)
		}
		r.sleep(pause)
		r.executeWrite(pickEndpoint(), r.buildFencedWrite(key, token))
	}
	if drawPercent(70) {
		r.executeWrite(pickEndpoint(), &trace.Request{Kind: trace.Release, Key: key, Token: token})
	}
	if drawPercent(30) {
		r.execute(pickEndpoint(), r.buildFencedWrite(key, token))
	}
}

// renewInBatches acquires leases, renews them together for a minute, and lets them expire.
func (r *recorder) renewInBatches() {
	const ttl = 5 * time.Second
	var renewals []*trace.Request
	for range batchLeaseCount {
		key := r.newLeaseKey()
		grant := r.execute(r.pickDirect(), &trace.Request{Kind: trace.Acquire, Key: key, Holder: r.newLabel(), TTL: ttl})
		if grant.Outcome != trace.OK {
			return
		}
		renewals = append(renewals, &trace.Request{Kind: trace.Renew, Key: key, Token: grant.Record.Token, TTL: ttl})
	}
	for end := r.getTime() + time.Minute; r.getTime() < end && r.sleep(ttl/4); {
		r.executeBatch(r.pickBatchExecutor(), renewals)
	}
}

// abandonLease acquires a lease, and reads it until it has expired.
func (r *recorder) abandonLease() {
	key := r.newLeaseKey()
	outcome := r.execute(r.pickStore(), &trace.Request{Kind: trace.Acquire, Key: key, Holder: r.newLabel(), TTL: time.Second + rand.N(10*time.Second).Truncate(time.Millisecond)}).Outcome
	for outcome != trace.NotFound && r.sleep(200*time.Millisecond) {
		outcome = r.execute(r.pickDirect(), &trace.Request{Kind: trace.Get, Key: key}).Outcome
	}
}

// revokeLeases acquires and revokes one lease several times, and uses each token again after its revocation.
func (r *recorder) revokeLeases() {
	key := r.newLeaseKey()
	for range 8 {
		grant := r.executeWrite(r.pickStore(), &trace.Request{Kind: trace.Acquire, Key: key, Holder: r.newLabel(), TTL: api.DefaultTTL})
		if grant.Outcome != trace.OK || !r.sleep(rand.N(500*time.Millisecond)) {
			return
		}
		// After an unknown outcome the key is abandoned, because the revocation could still end a later grant.
		token, revoker := grant.Record.Token, pickRandom([]*endpoint{r.pickDirect(), r.pickGateway(), r.proxied})
		if r.executeWrite(revoker, &trace.Request{Kind: trace.Revoke, Key: key, Token: token}).Outcome != trace.OK {
			return
		}
		r.execute(r.pickStore(), &trace.Request{Kind: trace.Renew, Key: key, Token: token, TTL: api.DefaultTTL})
		r.execute(r.pickStore(), r.buildFencedWrite(key, token))
		// The former holder still relies on its lease, so the key must not be free.
		r.execute(r.pickStore(), &trace.Request{Kind: trace.Acquire, Key: key, Holder: r.newLabel(), TTL: api.DefaultTTL})
		// The release acknowledges the revocation, and so frees the key.
		if r.executeWrite(r.pickStore(), &trace.Request{Kind: trace.Release, Key: key, Token: token}).Outcome != trace.LeaseLost {
			return
		}
	}
}

// useLockQueue queues waiters behind a holder, of which some expire, and then reads and releases each grant.
func (r *recorder) useLockQueue() {
	key := r.newLeaseKey()
	if r.execute(r.pickDirect(), &trace.Request{Kind: trace.Acquire, Key: key, Holder: r.newLabel(), TTL: api.DefaultTTL}).Outcome != trace.OK {
		return
	}
	for range 4 {
		r.execute(r.pickDirect(), &trace.Request{Kind: trace.Enqueue, Key: key, Holder: r.newLabel(), TTL: pickRandom([]time.Duration{time.Second, api.DefaultTTL})})
	}
	for r.sleep(rand.N(3 * time.Second)) {
		current := r.execute(r.pickDirect(), &trace.Request{Kind: trace.Get, Key: key})
		if current.Outcome != trace.OK {
			return
		}
		r.execute(r.pickDirect(), &trace.Request{Kind: trace.Release, Key: key, Token: current.Record.Token})
		r.execute(r.pickDirect(), &trace.Request{Kind: trace.Get, Key: key})
	}
}
