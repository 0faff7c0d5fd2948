package leases

import (
	"math/bits"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// renewalsPerTTL is the number of renewal periods in a TTL.
	renewalsPerTTL = 4
	// maxRenewalGroupSize is the number of renewals from which a larger write saves little. More would be a burst.
	maxRenewalGroupSize = 32
	// maxRetryDelay bounds the time from a failed renewal to the next.
	maxRetryDelay = 512 * time.Millisecond
)

// renewalGroup is a time at which several handles renew at one owner, so that their requests share a write.
type renewalGroup struct {
	renewAt time.Duration
	size    int
}

// renewalGroups holds an owner's newest group for the TTLs of each bit length.
type renewalGroups map[int]renewalGroup

// chooseRenewalTime returns a time in the second half of the renewal period that starts at confirmedAt. The first renewal, and
// the first after the client's isolation, can have any time in it, so that a fleet that has started or returned together does not stay in phase.
func (l *Lease) chooseRenewalTime(confirmedAt time.Duration) time.Duration {
	m, period := l.manager, l.ttl/renewalsPerTTL
	minDelay, newDelay := period/2, m.scheduler.AddJitter(period)
	if l.scheduledAt <= m.owners.GetIsolationEnd() {
		minDelay, newDelay = 0, time.Duration(m.scheduler.Random.Int64N(int64(period)))+1
	}
	l.scheduledAt = m.scheduler.Now()
	owner := m.owners.FindOwner(routing.HashKey(l.key))
	if owner == nil {
		return confirmedAt + newDelay
	}
	groups, hasGroups := owner.LeaseState.(renewalGroups)
	if !hasGroups {
		groups = renewalGroups{}
		owner.LeaseState = groups
	}
	class := bits.Len64(uint64(l.ttl))
	group := groups[class]
	if delay := group.renewAt - confirmedAt; delay <= minDelay || delay > period || group.size == maxRenewalGroupSize {
		group = renewalGroup{renewAt: confirmedAt + newDelay}
	}
	group.size++
	groups[class] = group
	return group.renewAt
}

// renewalCall is the memory of one automatic renewal.
type renewalCall struct {
	calls.Call
	request api.Request
	lease   *Lease
}

// renewalCallPool keeps renewals from causing collections, each of which scans all handles.
var renewalCallPool = sync.Pool{New: func() any { return new(renewalCall) }}

func (l *Lease) startRenewal() {
	m, r := l.manager, renewalCallPool.Get().(*renewalCall)
	r.request = api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, ClusterId: l.clusterID, Key: l.key, Token: l.token}
	r.Call, r.lease = calls.Call{Request: &r.request, CallerTimeout: l.deadline - m.scheduler.Now(), IsAutomaticRenewal: true, Handler: r}, l
	l.renewal = &r.Call
	m.calls.Start(l.renewal)
}

// HandleEnd implements Handler.
func (r *renewalCall) HandleEnd(result calls.Result) {
	l, m := r.lease, r.lease.manager
	l.renewal = nil
	l.handleRenewal(result)
	if result.Err != nil && l.err == nil {
		m.scheduler.SetTimer(&l.timer, min(l.deadline, m.scheduler.Now()+m.scheduler.AddJitter(min(l.ttl/16, maxRetryDelay))))
	}
	m.endedRenewals = append(m.endedRenewals, r)
}

// RecycleRenewals gives the ended renewals to all clients. It must not run within a call's Handler, whose callers
// can still read their calls.
func (m *Manager) RecycleRenewals() {
	for index, ended := range m.endedRenewals {
		m.endedRenewals[index] = nil
		renewalCallPool.Put(ended)
	}
	m.endedRenewals = m.endedRenewals[:0]
}
