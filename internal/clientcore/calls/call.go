package calls

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/flow"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

// Result is the end of a call.
type Result struct {
	// Err is nil for STATUS_OK. Unless it matches ErrUnknown, a failed write has not applied and never will.
	Err error
	// Response is the owner's final answer, or nil if there is none. Its ClusterId is always set.
	Response *api.Response
	// Partition is the partition that the last attempt addressed, or 0.
	Partition routing.Partition
	// FirstAttemptAt is the time at which the first attempt was sent, if there was one.
	FirstAttemptAt time.Duration
}

type callState uint8

const (
	stateIdle callState = iota
	// stateBlocked waits for a route, a seen version, a connection, a REDIRECT or the resolution of an earlier write.
	stateBlocked
	// stateQueued waits for flow control or the retry budget.
	stateQueued
	stateBackingOff
	stateInFlight
	// stateAbandoned is about to be cancelled, because the Engine has discarded its cluster.
	stateAbandoned
)

// Handler receives the end of a call.
type Handler interface{ HandleEnd(Result) }

// HandlerFunc is a function as a Handler.
type HandlerFunc func(Result)

// HandleEnd implements Handler.
func (f HandlerFunc) HandleEnd(result Result) { f(result) }

// Call is one operation with all its attempts. A Call can be started again once it has ended.
type Call struct {
	// Request belongs to the Engine until the call ends. The Engine sets the call ID, the epoch and the request ID,
	// except that RESOLVE keeps its request ID. A non-zero ClusterId restricts the call to that cluster.
	// A write with an idempotency key keeps a non-zero SeenVersion, and otherwise has 0 there again at its end.
	// A request that has no routing key goes to Partition, failing with ErrPartitionSplit if that has been
	// split, or to the partition that contains RouteHash if Partition is 0.
	Request *api.Request
	// Timeout ends the call with context.DeadlineExceeded. 0 means no limit.
	Timeout time.Duration
	// CallerTimeout, if Timeout is 0, is the time after which the caller will cancel the call. Nodes are told either,
	// and no write is sent after it.
	CallerTimeout time.Duration
	// MaxQueueDelay, if not 0, ends the call with ErrTooManyRequests once it has waited that long for an overloaded node.
	// It applies neither to the class of renewals, nor to a write that may have applied.
	MaxQueueDelay time.Duration
	// ReturnsOverload exempts the call from the owner's window. A response with retry_after_ms ends it with ErrTooManyRequests.
	ReturnsOverload bool
	// IsAutomaticRenewal marks a handle's own renewal. It has no value or condition, and no user gets its version or its WriteID.
	IsAutomaticRenewal bool
	// OnAncestorRoute, if set, is called whenever the call waits for the route of its Partition while the cache has that
	// of an ancestor. It must not call the Engine.
	OnAncestorRoute func()
	// Handler is called exactly once.
	Handler Handler

	progress
}

type progress struct {
	// startSequence orders the call among those of its Engine, for the barriers.
	startSequence uint64
	engine        *Engine
	behavior      *Behavior
	state         callState
	isWrite       bool
	isRenewal     bool
	// isInDoubt is true if an attempt other than the current one may have applied, or may still apply.
	isInDoubt bool
	// hasCallerSeenVersion is true if the request has come with an idempotency key and a seen version.
	hasCallerSeenVersion bool
	hasEndedLease        bool
	isRelease            bool
	// skipsBarriers is true if no further barrier applies to the call.
	skipsBarriers bool
	// isOverdueRenewal is true while the call is in Engine.overdueRenewals.
	isOverdueRenewal bool
	// hasToken is true if the retry budget has paid for an attempt.
	hasToken            bool
	timer               scheduler.Timer
	startedAt, deadline time.Duration
	hash                uint64
	// lastTaskID is that of the scheduler at the start of the call.
	lastTaskID uint64
	// partition is not 0 if the call addresses exactly that partition.
	partition routing.Partition
	// set holds the call, between previous and next, while the call is active.
	set            *callSet
	previous, next *Call
	route          *partition
	// followers holds the calls that share this one's request, or is nil.
	followers *callSet

	// attemptCount counts the attempts with the current request ID.
	attemptCount   int
	firstAttemptAt time.Duration
	// supersededCallID is the key of the call in Engine.superseded, or 0.
	supersededCallID uint64
	// laterCallIDs holds the further keys of a write in Engine.superseded.
	laterCallIDs []uint64
	// redirectDeadline ends the wait for the REDIRECT of a resumable call's superseded attempt.
	redirectDeadline time.Duration
	// isOutdated is true if a REDIRECT has advanced the after_version of the call beyond that of its attempt.
	isOutdated bool
	// needsConnection is true once an attempt has lacked one beside a working session.
	needsConnection bool
	// target and dueAt describe the current attempt. dueAt is its send time plus its wait_ms.
	target       *pool.Peer
	dueAt        time.Duration
	backoffCount int
	flow         flow.Entry
	// queueDeadline is the end of MaxQueueDelay, or 0 until the call first waits for an overloaded node.
	queueDeadline time.Duration
	// retry is in the queue of route while the call waits for the retry budget.
	retry scheduler.Item[*Call]
	// lastError is the latest reason for a delay.
	lastError error
}

// GetQueueDelay returns the time from the start of the call to its first attempt, or 0 if it has had none.
func (c *Call) GetQueueDelay() time.Duration { return max(c.firstAttemptAt-c.startedAt, 0) }

// HasEndedLease reports whether the start of the call has ended a Lease. Its CallerTimeout then acts as its Timeout.
func (c *Call) HasEndedLease() bool { return c.hasEndedLease }

func getDeadline(now, timeout time.Duration) time.Duration {
	if timeout <= 0 {
		return scheduler.NoDeadline
	}
	return now + min(timeout, scheduler.NoDeadline/2)
}

func (c *Call) getCallerDeadline() time.Duration {
	return min(c.deadline, getDeadline(c.startedAt, c.CallerTimeout))
}

// mayHaveUnknownOutcome reports whether giving call up would leave a write unresolved.
func (c *Call) mayHaveUnknownOutcome() bool {
	return c.isWrite && c.isInDoubt || c.Request.Operation == api.Operation_OPERATION_RESOLVE
}

// IsKeyed reports whether the call is a write with an idempotency key.
func (c *Call) IsKeyed() bool { return c.isWrite && len(c.Request.IdempotencyKey) > 0 }

// IsActive reports whether the call has started and not ended.
func (c *Call) IsActive() bool { return c.state != stateIdle }

// GetLastTaskID returns the ID of the newest task of the scheduler that is older than the call.
func (c *Call) GetLastTaskID() uint64 { return c.lastTaskID }

// GetLastError returns the reason for which the call, which must have been started, has no answer yet, if one is known.
func (c *Call) GetLastError() error {
	switch {
	case c.set == &c.engine.unrouted:
		return c.engine.router.GetLookupError()
	case c.lastError == nil && c.route != nil:
		return c.route.Owner.LastError
	default:
		return c.lastError
	}
}

// AddLastError appends the text of GetLastError to cause. The result matches only what cause matches.
func (c *Call) AddLastError(cause error) error {
	if lastError := c.GetLastError(); lastError != nil {
		return fmt.Errorf("%w (%s)", cause, lastError.Error())
	}
	return cause
}

// Validate returns the error with which a call of request would be rejected, or nil.
func Validate(request *api.Request) error {
	return failure.GetStatusError(validation.Validate(request))
}

// GetMilliseconds converts a TTL or a timeout for a request. A value outside the field's range stays outside the allowed range.
func GetMilliseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Milliseconds(), 1), 1<<32-1))
}
