package leases

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

type leaseID struct {
	key   string
	token uint64
}

// orphan is an attached lease whose handle has ended. No TTL frees it, so the Manager releases it at its timer, until an
// answer shows its end, its session ends, or the caller renews it. See journal/bugs/failed-release-keeps-attached-lock.md.
type orphan struct {
	lease *Lease
	timer scheduler.Timer
}

// addOrphan schedules the release of the lease, whose handle l has ended, after delay. It does nothing without a live session.
func (l *Lease) addOrphan(delay time.Duration) {
	if l.session == nil || l.session.Err() != nil {
		return
	}
	m, added := l.manager, &orphan{lease: l}
	m.removeOrphan(l.key, l.token)
	if l.session.orphans == nil {
		l.session.orphans = map[*orphan]struct{}{}
	}
	m.orphans[leaseID{string(l.key), l.token}], l.session.orphans[added] = added, struct{}{}
	added.timer.Value = added
	m.scheduler.SetTimer(&added.timer, m.scheduler.Now()+delay)
}

func (m *Manager) removeOrphan(key []byte, token uint64) {
	if found := m.orphans[leaseID{string(key), token}]; found != nil {
		found.remove()
	}
}

// restartOrphanTimer follows a call with token. The caller has another TTL to repeat that call.
func (m *Manager) restartOrphanTimer(key []byte, token uint64) {
	if found := m.orphans[leaseID{string(key), token}]; found != nil {
		m.scheduler.SetTimer(&found.timer, m.scheduler.Now()+found.lease.ttl)
	}
}

// handleReleaseEnd follows a call that should have freed the lease, whose handle l has ended.
func (l *Lease) handleReleaseEnd(result calls.Result) {
	m := l.manager
	switch found := m.orphans[leaseID{string(l.key), l.token}]; {
	case found == nil:
	case isLeaseGone(result.Err):
		found.remove()
	default:
		m.scheduler.SetTimer(&found.timer, m.scheduler.Now()+m.scheduler.AddJitter(maxRetryDelay))
	}
}

func (o *orphan) remove() {
	l := o.lease
	l.manager.scheduler.StopTimer(&o.timer)
	delete(l.manager.orphans, leaseID{string(l.key), l.token})
	delete(l.session.orphans, o)
}

// HandleTimer implements scheduler.Handler.
func (o *orphan) HandleTimer() {
	l, m := o.lease, o.lease.manager
	switch request := l.newRequest(api.Operation_OPERATION_LEASE_RELEASE); {
	case l.session.Err() != nil:
	case m.hasHandle(l.key, l.token):
		o.remove()
	case m.isInUse(request): // The end of that call restarts the timer.
	default:
		// A later renewal must not succeed while the release can still apply.
		m.calls.Abandon(m.calls.Do(request, l.session.ttl, l.handleReleaseEnd))
	}
}
