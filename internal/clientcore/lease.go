package clientcore

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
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

	session   *Session
	taskID    uint64
	key       []byte
	holder    string
	clusterID uint64
	token     uint64
	ttl       time.Duration
	deadline  time.Duration
	// timer runs at the next renewal, or at the deadline while a renewal is in flight.
	timer   timer
	renewal *Call
	err     error
	// next belongs to the leaseIndex.
	next *Lease
}

// newLease returns the handle of a lease that a write, first sent at confirmedAt, has acquired or renewed.
func (s *Session) newLease(key []byte, ttl time.Duration, token uint64, confirmedAt time.Duration) *Lease {
	l := &Lease{session: s, key: key, clusterID: s.clusterID, token: token, ttl: ttl}
	l.timer.handler = l
	l.taskID = s.addTask(l.end)
	s.leases.add(l)
	l.extend(confirmedAt)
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
	if l.err == nil && l.session.host.Now() >= l.deadline {
		cause := l.NewUnconfirmedError()
		if l.renewal != nil {
			cause = l.session.addLastError(cause, l.renewal)
		}
		l.end(cause)
	}
	return l.err
}

// NewUnconfirmedError returns the error for a lease whose deadline has passed. Any goroutine may call it.
func (l *Lease) NewUnconfirmedError() error {
	return fmt.Errorf("%w: key %q, token %d", ErrLeaseUnconfirmed, l.key, l.token)
}

// SetValue renews the lease with a new value. It fails with Err if the lease has ended.
func (l *Lease) SetValue(value []byte, timeout time.Duration, onDone func(Result)) *Call {
	if err := l.Err(); err != nil {
		onDone(Result{Err: err})
		return nil
	}
	request := l.newRequest(api.Operation_OPERATION_LEASE_RENEW)
	request.Value, request.HasValue = value, true
	return l.session.Do(request, timeout, func(result Result) {
		l.handleRenewal(result)
		onDone(result)
	})
}

// Release ends the handle, and then sends the release. It does so even if the handle has already ended,
// because the lease may outlive it.
func (l *Lease) Release(timeout time.Duration, onDone func(Result)) *Call {
	l.endWith(ErrLeaseReleased)
	return l.session.Do(l.newRequest(api.Operation_OPERATION_LEASE_RELEASE), timeout, onDone)
}

func (l *Lease) newRequest(operation api.Operation) *api.Request {
	return &api.Request{Operation: operation, ClusterId: l.clusterID, Key: l.key, Token: l.token}
}

func (l *Lease) handleTimer() {
	if l.Err() != nil {
		return
	}
	l.session.timers.set(&l.timer, l.deadline)
	l.startRenewal()
}

func (l *Lease) handleRenewal(result Result) {
	switch {
	case l.Err() != nil:
	case result.Err == nil:
		l.extend(result.FirstAttemptAt)
	case isLeaseGone(result.Err):
		l.endAsLost()
	case errors.Is(result.Err, ErrWrongCluster):
		l.end(ErrWrongCluster)
	}
}

func isLeaseGone(err error) bool { return errors.Is(err, ErrLeaseLost) || errors.Is(err, ErrNotFound) }

func (l *Lease) extend(confirmedAt time.Duration) {
	s := l.session
	validity := GetLeaseValidity(l.ttl)
	l.deadline = max(l.deadline, confirmedAt+validity)
	if l.OnExtend != nil {
		l.OnExtend()
	}
	if l.renewal != nil {
		s.timers.set(&l.timer, l.deadline)
	} else {
		s.timers.set(&l.timer, l.chooseRenewalTime(l.deadline-validity))
	}
}

func (l *Lease) endAsLost() {
	if l.Err() == nil {
		l.end(fmt.Errorf("%w: key %q, token %d has expired or been revoked", ErrLeaseLost, l.key, l.token))
	}
}

// endWith ends the handle with cause, unless it has ended or its deadline has passed.
func (l *Lease) endWith(cause error) {
	if l.Err() == nil {
		l.end(cause)
	}
}

func (l *Lease) end(cause error) {
	l.err, l.deadline = cause, min(l.deadline, l.session.host.Now())
	l.session.timers.stop(&l.timer)
	delete(l.session.tasks, l.taskID)
	l.session.leases.remove(l)
	if l.OnEnd != nil {
		l.OnEnd(cause)
	}
	l.session.Cancel(l.renewal, cause)
}

// Detach ends the handle with ErrClosed, and sends nothing. The lease lasts until its TTL ends or its token releases it.
func (l *Lease) Detach() { l.endWith(ErrClosed) }
