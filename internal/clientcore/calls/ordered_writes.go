package calls

import (
	"crypto/rand"
	"errors"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// A client resolves its unknown writes before its next ones, but a process that has exited resolves nothing. So the owner
// rejects a write with is_ordered that another has overtaken, and the Engine starts it again. In all other respects it is
// an ordinary write. See journal/conflicting-writes.md.

var errOvertaken = errors.New("other writes of the key have overtaken the earlier attempts")

// isOvertaken reports whether response rejects all attempts of call so far, and a newer seen version can succeed.
func (c *Call) isOvertaken(response *api.Response) bool {
	return c.Request.IsOrdered && !c.hasCallerSeenVersion && response.Status == api.Status_STATUS_NEVER_APPLIED && response.IsSeenVersionStale
}

// restartWrite sends call as a new write. None of its earlier attempts can apply.
func (e *Engine) restartWrite(call *Call, reason error) {
	e.superseded.remove(call)
	e.assignRequestID(call.Request)
	call.Request.SeenVersion = call.route.seenVersion
	call.isInDoubt, call.attemptCount, call.lastError = false, 0, reason
	e.dispatch(call)
}

// adaptToEarlierOwner sends call again after response, the rejection of is_ordered by a node of release 0.4.0, which orders
// only a write that has CanOverwrite and an idempotency key.
func (e *Engine) adaptToEarlierOwner(call *Call, response *api.Response) {
	switch {
	case !call.Request.CanOverwrite() || call.IsKeyed():
		e.retryWithoutOrder(call)
	case call.isInDoubt:
		e.resolveBeforeRestart(call, failure.DescribeRejection(call.target.Address, response))
	default:
		e.restartWithGeneratedKey(call)
	}
}

// retryWithoutOrder keeps the identity of call, so that it gets the outcome of any earlier attempt.
func (e *Engine) retryWithoutOrder(call *Call) {
	call.Request.IsOrdered = false
	e.dispatch(call)
}

func (e *Engine) restartWithGeneratedKey(call *Call) {
	call.Request.IdempotencyKey = []byte(api.GeneratedKeyPrefix + rand.Text())
	e.restartWrite(call, nil)
}

// resolveBeforeRestart gives call a generated key once no attempt with its request ID can apply.
func (e *Engine) resolveBeforeRestart(call *Call, rejection error) {
	waiting, resolution := &callSet{}, getWriteID(call.Request).NewResolveRequest()
	resolution.Scope, call.lastError = call.Request.Scope, rejection
	e.block(call, waiting)
	e.Do(resolution, 0, func(result Result) {
		waiting.visit(func(call *Call) {
			switch response := result.Response; {
			case response == nil || !failure.IsOutcome(response.Status):
				e.fail(call, rejection)
			case response.Status == api.Status_STATUS_NEVER_APPLIED:
				e.restartWithGeneratedKey(call)
			default:
				e.retryWithoutOrder(call)
			}
		})
	})
}

// IsRejectedOrder reports whether response, which can be nil, is that rejection.
func IsRejectedOrder(response *api.Response) bool {
	return response.GetStatus() == api.Status_STATUS_INVALID && strings.Contains(response.Message, "accepts is_ordered only with an idempotency key")
}
