package clientcore

import (
	"errors"

	"github.com/epochkv/epochkv/api"
)

// An owner of release 0.1.0 replays the outcome of an idempotency key without looking at its lease, which may have ended.
// So the client does what later owners do: it renews the lease, and reports LEASE_LOST if that fails. It recognizes
// a replay by a version that the partition had already reached when the call probed it.

// mayGetUncheckedReplay reports whether the call starts a TTL under an idempotency key, at an owner that has sent no greeting
// or is behind a relay.
func (c *Call) mayGetUncheckedReplay(target *peer) bool {
	return c.isKeyed() && c.Request.StartsTTL() && (target != c.route.members[0] || target.greeting == nil)
}

// runSubcall blocks call during request, and then passes the result to onDone unless call has ended.
func (s *Session) runSubcall(call *Call, request *api.Request, onDone func(Result)) {
	var waiting callSet
	s.block(call, &waiting)
	request.ClusterId, request.Scope = call.Request.ClusterId, call.Request.Scope
	s.Do(request, seenVersionTimeout, func(result Result) { waiting.visit(func(*Call) { onDone(result) }) })
}

// probeForReplay sets the probedVersion of call, and dispatches it again.
func (s *Session) probeForReplay(call *Call) {
	s.runSubcall(call, &api.Request{Operation: api.Operation_OPERATION_PROBE, RouteHash: call.hash}, func(result Result) {
		if result.Err == nil {
			call.probedVersion, call.hasProbed = result.Response.CommitVersion, true
		} else if result.Response != nil || errors.Is(result.Err, ErrPermissionDenied) {
			s.fail(call, result.Err)
			return
		}
		s.dispatch(call)
	})
}

func (c *Call) isUncheckedReplay(response *api.Response) bool {
	return response.Status == api.Status_STATUS_OK && response.Token != 0 && response.Version <= c.probedVersion &&
		c.mayGetUncheckedReplay(c.target)
}

// confirmReplay ends call with response once the TTL of its lease has restarted. An owner that reports a lease's times has
// done that already, and a renewal would only change the version. If that epoch does not answer the read, the call is repeated.
func (s *Session) confirmReplay(call *Call, response *api.Response) {
	call.isInDoubt = true
	read := &api.Request{Operation: api.Operation_OPERATION_GET, Key: call.Request.Key, KeysOnly: true, WithLeaseTimes: true}
	s.runSubcall(call, read, func(result Result) {
		switch {
		case result.Response != nil && !isOutcome(result.Response.Status), errors.Is(result.Err, ErrPermissionDenied):
			s.fail(call, result.Err)
		case result.Response == nil || result.Response.Epoch != response.Epoch:
			s.dispatch(call)
		case result.Response.GetLeaseTimes() != nil:
			s.finish(call, response, nil)
		default:
			s.renewReplayedLease(call, response)
		}
	})
}

func (s *Session) renewReplayedLease(call *Call, response *api.Response) {
	renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: call.Request.Key, Token: response.Token}
	s.runSubcall(call, renewal, func(result Result) {
		switch {
		case result.Err == nil:
			s.finish(call, response, nil)
		case result.Response.GetStatus() == api.Status_STATUS_LEASE_LOST:
			result.Response.Version = response.Version
			s.finish(call, result.Response, result.Err)
		default:
			s.fail(call, result.Err)
		}
	})
}
