package clientcore

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/flow"
	"github.com/epochkv/epochkv/internal/validation"
)

// Call is one operation with all its attempts.
type Call = calls.Call

// Result is the end of a call.
type Result = calls.Result

// HandlerFunc is a function as a Call's Handler.
type HandlerFunc = calls.HandlerFunc

// SendQueue is implemented by a Host that can hold a request back after Send has returned.
type SendQueue = calls.SendQueue

// SendBuffer is implemented by a Host whose Send can outpace its connections.
type SendBuffer = flow.SendBuffer

// MinSharedValueBytes is the size above which Config.SharesValues applies.
const MinSharedValueBytes = calls.MinSharedValueBytes

// Start begins call, which must not be active.
func (c *Core) Start(call *Call) { c.calls.Start(call) }

// Do starts a new Call with the given fields.
func (c *Core) Do(request *api.Request, timeout time.Duration, onDone func(Result)) *Call {
	return c.calls.Do(request, timeout, onDone)
}

// Cancel ends call with cause, or with an UnknownError if it is a write that may apply. It ignores an ended call.
func (c *Core) Cancel(call *Call, cause error) { c.calls.Cancel(call, cause) }

// Abandon lets the write call go on although its caller has been told ErrUnknown, and holds back the later calls on
// its keys until it ends. It ignores an ended call.
func (c *Core) Abandon(call *Call) { c.calls.Abandon(call) }

// HandleResponse receives a response from the node at address. The Core and its callbacks may keep it, except that
// of a pushed response they keep only the update.
func (c *Core) HandleResponse(address string, response *api.Response) {
	if response.CallId == api.StreamUpdateCallID {
		c.handleStreamUpdate(address, response.StreamUpdate)
		return
	}
	c.calls.HandleResponse(address, response)
}

// FindCall returns the call that a response with callID would go to, or nil. It lets a driver prefetch that call.
func (c *Core) FindCall(callID uint64) *Call { return c.calls.FindCall(callID) }

// ListUnresolvedKeys returns the keys with prefix that an unknown write with an idempotency key may still write.
func (c *Core) ListUnresolvedKeys(prefix string) []string { return c.calls.ListUnresolvedKeys(prefix) }

// EndReleasedHandles ends the handles whose leases request can free, and reports whether there was one. Start does so too.
func (c *Core) EndReleasedHandles(request *api.Request) bool {
	return c.leases.EndReleasedHandles(request)
}

// NewKeyResolution returns a RESOLVE that ends the attempts of write in the ended session with sessionKey and sessionToken,
// and leaves its idempotency key to a call in another session.
func NewKeyResolution(write *api.Request, sessionKey []byte, sessionToken uint64) *api.Request {
	resolution := &api.Request{
		Operation: api.Operation_OPERATION_RESOLVE, Key: validation.GetRoutedKey(write),
		Scope: write.Scope, IdempotencyKey: write.IdempotencyKey, SeenVersion: write.SeenVersion,
	}
	if !write.HasGeneratedKey() { // No other write has a generated key, so its outcome can be final.
		resolution.SetEndedSession(validation.ComputeSessionProof(sessionKey, sessionToken), sessionToken)
	}
	return resolution
}

// IsReplayable reports whether a RESOLVE's response, which can be nil, is an outcome that a repetition of the write replays.
func IsReplayable(response *api.Response) bool {
	return response != nil && failure.IsOutcome(response.Status) &&
		response.Status != api.Status_STATUS_NEVER_APPLIED && response.Status != api.Status_STATUS_QUOTA_EXCEEDED
}

// IsRejectedOrder reports whether response, which can be nil, is the rejection of is_ordered by a node of release 0.4.0.
func IsRejectedOrder(response *api.Response) bool { return calls.IsRejectedOrder(response) }

// IncludeEarlierCalls returns the error of result as it applies to the write that request names.
func IncludeEarlierCalls(request *api.Request, result Result) error {
	return calls.IncludeEarlierCalls(request, result)
}

// GetTTLMilliseconds converts ttl for a request. A value outside the field's range stays outside the allowed range.
func GetTTLMilliseconds(ttl time.Duration) uint32 { return calls.GetMilliseconds(ttl) }
