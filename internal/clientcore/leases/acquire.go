package leases

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

const (
	// longPollWait is the wait_ms of LOCK_WAIT. It bounds the time to notice a silent owner.
	longPollWait = 2 * time.Second
	// DefaultWithdrawalTimeout applies if LeaseOptions.WithdrawalTimeout is 0.
	DefaultWithdrawalTimeout = 500 * time.Millisecond
	// maxCloseDelay is the time, from the start of such a withdrawal, for which it delays the client's close. It covers a failover.
	maxCloseDelay = 5 * time.Second
	// An Acquisition fails once maxSlowWriteCount of its writes, and maxSlowWriteTime in all, have each used half of the TTL.
	maxSlowWriteCount = 4
	maxSlowWriteTime  = 15 * time.Second
)

// LeaseOptions describes a lease to acquire.
type LeaseOptions struct {
	Key, Holder, Value []byte
	TTL                time.Duration
	// Waits joins the key's queue if the lease is held, instead of failing with ErrLeaseHeld.
	Waits bool
	// SkipsFirstRenewal ends the Acquisition without a Lease when the queue grants it. The Result then has the token.
	SkipsFirstRenewal bool
	// IdempotencyKey, within Scope, makes all Acquisitions that have it share one ticket. It needs Waits.
	IdempotencyKey []byte
	Scope          uint64
	// SeenVersion, if not 0, is the caller's proof of age for IdempotencyKey.
	SeenVersion uint64
	// PermitCount and IsSession are as in api.Request.
	PermitCount uint32
	IsSession   bool
	// SessionKey, SessionToken and SessionProof attach the lease. Session is the handle of that session, and sets them.
	// Without it, a Lease must be detached at once.
	SessionKey   []byte
	SessionToken uint64
	SessionProof uint32
	Session      *Lease
	// Claims takes the lease that a transfer has offered to Holder, instead of a free key.
	Claims bool
	// Token, if not 0, is that of a lease that the caller has. The Acquisition only renews it, and never gives it back.
	Token uint64
	// WithdrawalTimeout bounds the time for which a cancelled Acquisition delays its callback to give back what it got.
	WithdrawalTimeout time.Duration
}

// isKeyed reports whether another Acquisition can have the same ticket. This one then neither gives it back, which
// would end the other's lease, nor replaces it once it has ended.
func (a *Acquisition) isKeyed() bool { return len(a.options.IdempotencyKey) > 0 }

// mayRestart reports whether the Acquisition replaces a ticket or a lease that has ended.
func (a *Acquisition) mayRestart() bool { return !a.isKeyed() && a.options.Token == 0 }

// Acquisition obtains a lease. It has one call active at a time.
type Acquisition struct {
	manager   *Manager
	options   LeaseOptions
	onDone    func(*Lease, calls.Result)
	taskID    uint64
	clusterID uint64
	call      *calls.Call
	// ticket is the position in the queue, and token the grant that awaits its first renewal. Both can be 0.
	ticket, token uint64
	refreshAt     time.Duration
	// slowWriteCount and slowWriteTime describe the successes that have left too little of the TTL for a Lease.
	slowWriteCount int
	slowWriteTime  time.Duration
	// mayHaveHeld is true once the lease may have been granted, which others can have seen. Any failure is then unknown.
	mayHaveHeld bool
	// A resumption sends no renewal while a release of its token is unfinished, and repeats one that a release has overlapped.
	isWaitingForRelease, hasConcurrentRelease bool
	// cause is not nil once the Acquisition has failed. timer then bounds the wait for its withdrawal.
	cause error
	timer scheduler.Timer
}

// Acquire calls onDone once, with a valid Lease, an unrenewed grant or an error. With ErrLeaseHeld, the Result's Response
// describes the holder. There is no time limit: the caller uses Cancel.
func (m *Manager) Acquire(options LeaseOptions, onDone func(*Lease, calls.Result)) *Acquisition {
	a := &Acquisition{manager: m, options: options, onDone: onDone}
	a.options.TTL = options.TTL.Truncate(time.Millisecond)
	a.taskID = m.scheduler.AddTask(a.Cancel)
	if session := options.Session; session != nil {
		a.options.SessionKey, a.options.SessionToken, a.clusterID = session.key, session.token, session.clusterID
		a.options.SessionProof = session.sessionProof
	}
	if a.token = options.Token; a.token != 0 {
		m.resumptions[string(options.Key)] = append(m.resumptions[string(options.Key)], a)
		a.confirm()
	} else {
		a.request()
	}
	return a
}

// Cancel ends the Acquisition with cause, unless it has ended. It gives back any ticket or grant, and calls onDone
// when that is done or after WithdrawalTimeout. The error is an UnknownError if the lease may have been granted, or may still be.
func (a *Acquisition) Cancel(cause error) {
	if a.cause == nil && a.onDone != nil {
		a.cause = cause
		if a.isWaitingForRelease {
			a.finish(nil, calls.Result{Err: fmt.Errorf("%w (a release of token %d is unfinished)", cause, a.token)})
		} else {
			a.manager.calls.Cancel(a.call, cause)
		}
	}
}

// do starts the next call. It withdraws, instead of calling handle, if the Acquisition has been cancelled.
func (a *Acquisition) do(request *api.Request, handle func(calls.Result)) {
	request.Key, request.ClusterId = a.options.Key, a.clusterID
	a.call = &calls.Call{Request: request, Handler: calls.HandlerFunc(func(result calls.Result) {
		if session := a.options.Session; a.cause == nil && session != nil && session.Err() != nil {
			a.cause = session.describeSessionEnd(session.Err())
			if result.Err == nil && a.token|a.ticket == 0 {
				a.ticket, a.token = result.Response.Ticket, result.Response.Token
			}
		}
		if a.cause != nil {
			a.withdraw(result)
		} else {
			handle(result)
		}
	})}
	a.manager.calls.Start(a.call)
}

// restart follows the end of a ticket or lease that the caller has not been given.
func (a *Acquisition) restart() {
	a.mayHaveHeld = true
	a.request()
}

func (a *Acquisition) request() {
	a.ticket, a.token = 0, 0
	request := &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE,
		Holder:    a.options.Holder,
		Value:     a.options.Value,
		TtlMs:     calls.GetMilliseconds(a.options.TTL),

		PermitCount: a.options.PermitCount, IsSession: a.options.IsSession,
		SessionKey: a.options.SessionKey, SessionToken: a.options.SessionToken, SessionProof: a.options.SessionProof,
	}
	if a.options.Claims {
		request.Operation, request.Value = api.Operation_OPERATION_LEASE_CLAIM, nil // The lease keeps its value.
	}
	if a.options.Waits {
		request.Operation = api.Operation_OPERATION_LOCK_ENQUEUE
		request.IdempotencyKey, request.Scope, request.SeenVersion = a.options.IdempotencyKey, a.options.Scope, a.options.SeenVersion
	}
	a.do(request, func(result calls.Result) {
		if result.Err != nil {
			a.handleFailure(result)
			return
		}
		a.clusterID = result.Response.ClusterId
		a.ticket, a.token = result.Response.Ticket, result.Response.Token
		switch {
		case a.token != 0:
			a.handleConfirmation(result)
		case a.isKeyed():
			a.refresh() // A replayed ticket has an unknown part of its TTL left.
		default:
			a.handleRefresh(result)
		}
	})
}

func (a *Acquisition) refresh() {
	a.do(&api.Request{Operation: api.Operation_OPERATION_LOCK_REFRESH, Ticket: a.ticket}, a.handleRefresh)
}

func (a *Acquisition) handleRefresh(result calls.Result) {
	if result.Err != nil {
		a.handleFailure(result)
		return
	}
	a.refreshAt = result.FirstAttemptAt + a.manager.scheduler.AddJitter(a.options.TTL/renewalsPerTTL)
	a.wait()
}

func (a *Acquisition) wait() {
	wait := min(max(a.refreshAt-a.manager.scheduler.Now(), 0), longPollWait)
	request := &api.Request{
		Operation: api.Operation_OPERATION_LOCK_WAIT, Ticket: a.ticket, WaitMs: uint32(wait.Milliseconds()), Scope: a.options.Scope,
	}
	a.do(request, func(result calls.Result) {
		switch isGranted := result.Err == nil && result.Response.Token != 0; {
		case isGranted && a.options.SkipsFirstRenewal:
			a.finish(nil, result)
		case isGranted:
			a.token = result.Response.Token
			a.confirm()
		case result.Err != nil:
			a.handleFailure(result)
		case wait < longPollWait || a.manager.scheduler.Now() >= a.refreshAt:
			a.refresh()
		default:
			a.wait()
		}
	})
}

// confirm renews a grant, whose TTL started at a time that this client does not know.
func (a *Acquisition) confirm() {
	m, key := a.manager, a.options.Key
	a.hasConcurrentRelease = false
	if a.isWaitingForRelease = a.options.Token != 0 && (m.isReleasing(key, a.token) || m.isReleasing(key, 0)); !a.isWaitingForRelease {
		a.do(&api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Token: a.token}, a.handleConfirmation)
	}
}

// handleConfirmation handles the result of a write that starts the lease's TTL.
func (a *Acquisition) handleConfirmation(result calls.Result) {
	m := a.manager
	switch {
	case result.Err != nil:
		a.handleFailure(result)
	case isReplayOfEndedLease(result.Response) && !a.mayRestart():
		a.finish(nil, calls.Result{Err: failure.ErrLeaseLost})
	case isReplayOfEndedLease(result.Response):
		a.restart()
	case a.hasConcurrentRelease:
		a.confirm()
	case a.options.Token != 0 && !a.adoptLease(result.Response):
		a.finish(nil, calls.Result{Err: fmt.Errorf("%w: the lease has session %q with token %d, expected %q with token %d", failure.ErrInvalid,
			result.Response.SessionKey, result.Response.SessionToken, a.options.SessionKey, a.options.SessionToken)})
	case a.options.SessionToken == 0 && m.scheduler.Now()-result.FirstAttemptAt > a.options.TTL/2:
		a.handleSlowConfirmation(m.scheduler.Now() - result.FirstAttemptAt)
	default:
		a.finish(m.newLease(&a.options, a.token, result), result)
	}
}

// handleSlowConfirmation follows a success after latency, which has left too little of the TTL to be useful.
func (a *Acquisition) handleSlowConfirmation(latency time.Duration) {
	a.slowWriteCount++
	if a.slowWriteTime += latency; a.slowWriteCount < maxSlowWriteCount || a.slowWriteTime < maxSlowWriteTime {
		a.confirm()
		return
	}
	a.cause = fmt.Errorf("%w: the TTL of %v is too short for this cluster: %d writes have each taken over half of it, the last %v",
		failure.ErrUnavailable, a.options.TTL, a.slowWriteCount, latency)
	a.withdraw(calls.Result{})
}

// adoptLease completes the options from the renewal of an existing lease. It reports whether that has the expected session.
func (a *Acquisition) adoptLease(renewal *api.Response) bool {
	options := &a.options
	options.TTL, options.Holder = time.Duration(renewal.TtlMs)*time.Millisecond, bytes.Clone(renewal.Holder)
	options.PermitCount = renewal.PermitCount
	return renewal.SessionToken == options.SessionToken && bytes.Equal(renewal.SessionKey, options.SessionKey)
}

func (a *Acquisition) handleFailure(result calls.Result) {
	isExpired := errors.Is(result.Err, failure.ErrOutcomeExpired)
	switch {
	case isExpired && a.token != 0:
		a.confirm()
	case isExpired && a.ticket != 0:
		a.wait()
	case a.mayRestart() && (isExpired || isLeaseGone(result.Err) && a.token|a.ticket != 0):
		a.restart()
	default:
		a.cause = result.Err
		a.withdraw(result)
	}
}

// withdraw gives back what the Acquisition has, or may have got with the call that ended with result.
func (a *Acquisition) withdraw(result calls.Result) {
	m := a.manager
	if result.Err == nil {
		result.Err = a.cause
	}
	unknown, isUnknown := errors.AsType[*failure.UnknownError](result.Err)
	if !isUnknown && a.token|a.ticket == 0 || a.options.Token != 0 {
		a.finish(nil, result)
		return
	}
	if a.isKeyed() {
		if !isUnknown && !isLeaseGone(result.Err) {
			result.Err = &failure.UnknownError{Cause: fmt.Errorf("%w; the waiter stays in the queue", result.Err)}
		}
		a.finish(nil, calls.Result{Err: result.Err})
		return
	}
	cause := result.Err
	if isUnknown {
		cause = unknown.Cause
	}
	a.timer.Value = scheduler.Func(func() {
		m.calls.Abandon(a.call)
		a.finish(nil, calls.Result{Err: &failure.UnknownError{Cause: fmt.Errorf("%w; the lease may be taken until its TTL ends", cause)}})
	})
	m.scheduler.SetTimer(&a.timer, m.scheduler.Now()+cmp.Or(a.options.WithdrawalTimeout, DefaultWithdrawalTimeout))
	if a.options.WithdrawalTimeout == 0 {
		m.withdrawals[a] = m.scheduler.Now() + maxCloseDelay
	}
	handleEnd := func(last calls.Result) {
		delete(m.withdrawals, a)
		if last.Response != nil && failure.IsOutcome(last.Response.Status) {
			a.finish(nil, calls.Result{Err: cause})
		} else {
			a.timer.Value.HandleTimer()
		}
	}
	if a.token|a.ticket != 0 {
		a.giveBack(handleEnd)
		return
	}
	a.clusterID = unknown.Write.ClusterID
	resolution := unknown.Write.NewResolveRequest()
	resolution.Scope = a.options.Scope
	a.call = m.calls.Do(resolution, a.options.TTL, func(outcome calls.Result) {
		if outcome.Err != nil {
			if outcome.Response == nil || !failure.IsOutcome(outcome.Response.Status) {
				a.options.Session.releaseLater(unknown.Write.NewResolveRequest())
			}
			handleEnd(outcome)
			return
		}
		a.ticket, a.token = outcome.Response.Ticket, outcome.Response.Token
		a.giveBack(handleEnd)
	})
}

func newGiveBackRequest(key []byte, clusterID, ticket, token uint64) *api.Request {
	if ticket != 0 {
		return &api.Request{Operation: api.Operation_OPERATION_LOCK_CANCEL, ClusterId: clusterID, Key: key, Ticket: ticket}
	}
	return &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, ClusterId: clusterID, Key: key, Token: token}
}

func (a *Acquisition) giveBack(onDone func(calls.Result)) {
	request, predecessor := newGiveBackRequest(a.options.Key, a.clusterID, a.ticket, a.token), a.call
	if a.manager.isInUse(request) {
		a.options.Session.releaseLater(request)
		onDone(calls.Result{})
		return
	}
	a.call = a.manager.calls.Do(request.CloneVT(), a.options.TTL, func(result calls.Result) {
		if result.Err != nil && !isLeaseGone(result.Err) {
			a.options.Session.releaseLater(request)
		}
		// Only the removal of a waiter is answered with its ticket.
		a.mayHaveHeld = a.mayHaveHeld || result.Response.GetTicket() == 0
		onDone(result)
	})
	if a.onDone == nil {
		a.manager.calls.AbandonAfter(a.call, predecessor)
	}
}

// ErrGrantEnded is part of the unknown outcome of an Acquisition that has left neither a lease nor a waiter.
var ErrGrantEnded = errors.New("the lease may have been granted, and has ended")

func (a *Acquisition) finish(lease *Lease, result calls.Result) {
	a.manager.scheduler.StopTimer(&a.timer)
	a.manager.scheduler.RemoveTask(a.taskID)
	if a.options.Token != 0 {
		a.isWaitingForRelease = false
		a.manager.removeResumption(a)
	}
	if a.mayHaveHeld && result.Err != nil && !errors.Is(result.Err, failure.ErrUnknown) {
		result = calls.Result{Err: &failure.UnknownError{Cause: fmt.Errorf("%w; %w", result.Err, ErrGrantEnded)}}
	}
	if onDone := a.onDone; onDone != nil {
		a.onDone = nil
		onDone(lease, result)
	}
}
