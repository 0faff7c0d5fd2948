package leases

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// GetLeaseValidity returns the time, from the first attempt of a renewal, for which the holder may rely on its lease.
// The margin covers clocks whose rates differ by 1%, and a late timer.
func GetLeaseValidity(ttl time.Duration) time.Duration {
	return ttl - ttl/100 - 5*time.Millisecond
}

// Lease is a held lease that renews itself until it ends.
type Lease struct {
	// OnEnd, if set, is called once, with the error that Err returns from then on.
	OnEnd func(cause error)
	// OnExtend, if set, is called after each successful renewal.
	OnExtend func()

	manager   *Manager
	taskID    uint64
	key       []byte
	holder    string
	clusterID uint64
	token     uint64
	ttl       time.Duration
	deadline  time.Duration
	// timer runs at the next renewal, or at the deadline while a renewal is in flight.
	timer   scheduler.Timer
	renewal *calls.Call
	err     error
	// next belongs to the leaseIndex.
	next *Lease
	// isShared is set if the key can have other holders.
	isShared bool
	// isResumed is set if the caller has supplied the token.
	isResumed bool
	// scheduledAt is the last time at which that of the next renewal was chosen, or 0.
	scheduledAt time.Duration
	attachment
}

// newLease returns the handle of a lease that the write with the result confirmation has acquired or renewed.
func (m *Manager) newLease(options *LeaseOptions, token uint64, confirmation calls.Result) *Lease {
	l := &Lease{
		manager: m, key: options.Key, holder: string(options.Holder), clusterID: confirmation.Response.ClusterId,
		token: token, ttl: options.TTL, isShared: options.PermitCount != 0, isResumed: options.Token != 0,
	}
	m.removeOrphan(l.key, token)
	l.sessionProof = confirmation.Response.SessionProof
	l.attachTo(options.Session)
	l.timer.Value = l
	l.taskID = m.scheduler.AddTask(l.end)
	m.leases.add(l)
	l.extend(confirmation.FirstAttemptAt)
	return l
}

// Token returns the fencing token.
func (l *Lease) Token() uint64 { return l.token }

// ClusterID returns the ID of the cluster that holds the lease.
func (l *Lease) ClusterID() uint64 { return l.clusterID }

// Deadline returns the time at which the lease ends unless a renewal succeeds, or at which the handle has ended.
func (l *Lease) Deadline() time.Duration { return l.deadline }

// Err returns nil if the lease is valid now, by the clock. Otherwise it returns the same error for ever:
// ErrLeaseUnconfirmed, ErrLeaseLost, ErrLeaseReleased, ErrWrongCluster or ErrClosed.
func (l *Lease) Err() error {
	if l.err == nil && l.session != nil {
		_ = l.session.Err() // It ends the attached handles.
		return l.err
	}
	if l.err == nil && l.manager.scheduler.Now() >= l.deadline {
		cause := l.NewUnconfirmedError()
		if l.renewal != nil {
			cause = l.renewal.AddLastError(cause)
		}
		l.end(cause)
	}
	return l.err
}

// NewUnconfirmedError returns the error for a lease whose deadline has passed. Any goroutine may call it.
func (l *Lease) NewUnconfirmedError() error {
	return fmt.Errorf("%w: key %q, token %d", failure.ErrLeaseUnconfirmed, l.key, l.token)
}

// SetValue renews the lease with a new value. It fails with Err if the lease has ended.
func (l *Lease) SetValue(value []byte, timeout time.Duration, onDone func(calls.Result)) *calls.Call {
	if err := l.Err(); err != nil {
		onDone(calls.Result{Err: err})
		return nil
	}
	request := l.newRequest(api.Operation_OPERATION_LEASE_RENEW)
	request.Value, request.HasValue, request.IsOrdered = value, true, l.manager.OrdersWrites
	return l.manager.calls.Do(request, timeout, func(result calls.Result) {
		l.handleRenewal(result)
		onDone(result)
	})
}

// Release ends the handle, and then sends the release. It does so even if the handle has already ended,
// because the lease may outlive it.
func (l *Lease) Release(timeout time.Duration, onDone func(calls.Result)) *calls.Call {
	return l.giveUp(l.newRequest(api.Operation_OPERATION_LEASE_RELEASE), timeout, onDone)
}

// Transfer is Release for a lease that passes to the holder named successor.
func (l *Lease) Transfer(successor []byte, timeout time.Duration, onDone func(calls.Result)) *calls.Call {
	request := l.newRequest(api.Operation_OPERATION_LEASE_TRANSFER)
	request.Holder = successor
	return l.giveUp(request, timeout, onDone)
}

func (l *Lease) giveUp(request *api.Request, timeout time.Duration, onDone func(calls.Result)) *calls.Call {
	l.endWith(failure.ErrLeaseReleased)
	l.addOrphan(l.ttl)
	request.IsOrdered = l.manager.OrdersWrites
	return l.manager.calls.Do(request, timeout, func(result calls.Result) {
		l.handleReleaseEnd(result)
		onDone(result)
	})
}

// IsShared reports whether the key can have other holders.
func (l *Lease) IsShared() bool { return l.isShared }

func (l *Lease) newRequest(operation api.Operation) *api.Request {
	return &api.Request{Operation: operation, ClusterId: l.clusterID, Key: l.key, Token: l.token}
}

// HandleTimer implements scheduler.Handler.
func (l *Lease) HandleTimer() {
	if l.Err() != nil {
		return
	}
	l.manager.scheduler.SetTimer(&l.timer, l.deadline)
	l.startRenewal()
}

func (l *Lease) handleRenewal(result calls.Result) {
	switch {
	case l.Err() != nil:
	case result.Err == nil:
		l.extend(result.FirstAttemptAt)
	case isLeaseGone(result.Err):
		l.endAsLost()
	case errors.Is(result.Err, failure.ErrWrongCluster):
		l.end(failure.ErrWrongCluster)
	}
}

func isLeaseGone(err error) bool {
	return errors.Is(err, failure.ErrLeaseLost) || errors.Is(err, failure.ErrNotFound)
}

func (l *Lease) extend(confirmedAt time.Duration) {
	if l.session != nil {
		l.setDeadline(l.session.deadline)
		return
	}
	m := l.manager
	validity := GetLeaseValidity(l.ttl)
	l.setDeadline(max(l.deadline, confirmedAt+validity))
	if l.renewal != nil {
		m.scheduler.SetTimer(&l.timer, l.deadline)
	} else {
		m.scheduler.SetTimer(&l.timer, l.chooseRenewalTime(l.deadline-validity))
	}
}

func (l *Lease) setDeadline(deadline time.Duration) {
	l.deadline = deadline
	if l.OnExtend != nil {
		l.OnExtend()
	}
	for _, attached := range l.attached {
		attached.setDeadline(deadline)
	}
}

func (l *Lease) endAsLost() {
	if l.Err() == nil {
		l.end(fmt.Errorf("%w: key %q, token %d has expired or been revoked", failure.ErrLeaseLost, l.key, l.token))
	}
}

// endWith ends the handle with cause, unless it has ended or its deadline has passed.
func (l *Lease) endWith(cause error) {
	if l.Err() == nil {
		l.end(cause)
	}
}

func (l *Lease) end(cause error) {
	l.err, l.deadline = cause, min(l.deadline, l.manager.scheduler.Now())
	l.manager.scheduler.StopTimer(&l.timer)
	l.manager.scheduler.RemoveTask(l.taskID)
	l.manager.leases.remove(l)
	l.endAttachments(cause)
	if l.OnEnd != nil {
		l.OnEnd(cause)
	}
	l.manager.calls.Cancel(l.renewal, cause)
}

// Detach ends the handle with ErrClosed, and sends nothing. The lease lasts until its TTL or its session ends, or its token releases it.
func (l *Lease) Detach() { l.endWith(failure.ErrClosed) }

// Expire ends the handle, whose holder has seen its deadline pass, although a renewal may have succeeded meanwhile.
func (l *Lease) Expire() {
	if l.Err() == nil {
		l.end(l.NewUnconfirmedError())
		l.addOrphan(l.manager.scheduler.AddJitter(maxRetryDelay))
	}
}
