package calls

import (
	"crypto/rand"
	"errors"
	"strings"

	"github.com/epochkv/epochkv/api"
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

// adaptToEarlierOwner restarts call if response is the rejection of is_ordered by a node of release 0.4.0, which orders
// only a write that has CanOverwrite and an idempotency key.
func (e *Engine) adaptToEarlierOwner(call *Call, response *api.Response) (isRestarted bool) {
	request := call.Request
	if !request.IsOrdered || call.hasCallerSeenVersion || !IsRejectedOrder(response) {
		return false
	}
	if request.IsOrdered = request.CanOverwrite() && !call.IsKeyed(); request.IsOrdered {
		request.IdempotencyKey = []byte(api.GeneratedKeyPrefix + rand.Text())
	}
	e.restartWrite(call, nil)
	return true
}

// IsRejectedOrder reports whether response, which can be nil, is that rejection.
func IsRejectedOrder(response *api.Response) bool {
	return response.GetStatus() == api.Status_STATUS_INVALID && strings.Contains(response.Message, "accepts is_ordered only with an idempotency key")
}
