package clientcore

import (
	"bytes"
	"slices"

	"github.com/epochkv/epochkv/api"
)

// An unknown write with an idempotency key is normally settled by its caller's repetition. So it is resolved only when
// another write of one of its keys needs that, or when the time for repetitions has passed.
// See journal/unknown-keyed-writes.md.

// keyedWrite is an unresolved write with an idempotency key. It stands for all unknown calls with that key.
type keyedWrite struct {
	resolution  *api.Request
	keys        []string
	timer       timer
	isResolving bool
	// calls holds the writes that wait for the answer to resolution.
	calls callSet
}

// needsOrder reports whether the order of call relative to a keyedWrite matters. A plain renewal replaces no data, and
// the waiter of an idempotency key is meant to outlast its call. A proxy's callers order their own writes.
func (c *Call) needsOrder() bool {
	switch request := c.Request; request.Operation {
	case api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_LOCK_REFRESH:
		return false
	case api.Operation_OPERATION_LEASE_RENEW:
		return request.HasValue && !c.ReturnsOverload
	case api.Operation_OPERATION_LOCK_ENQUEUE:
		return !c.isKeyed() && !c.ReturnsOverload
	default:
		return c.isWrite && !c.ReturnsOverload
	}
}

func (w *keyedWrite) isRepeatedBy(request *api.Request) bool {
	return bytes.Equal(w.resolution.IdempotencyKey, request.IdempotencyKey) && w.resolution.Scope == request.Scope
}

// listKeyedWrites returns those that share a key with request.
func (s *Session) listKeyedWrites(request *api.Request) (writes []*keyedWrite) {
	visitKeys(request, func(key []byte) { writes = append(writes, s.keyedWrites[string(key)]...) })
	return writes
}

// addKeyedWrite records that an attempt of request may still apply.
func (s *Session) addKeyedWrite(request *api.Request) {
	id := getWriteID(request)
	if id.Key == "" {
		return
	}
	added := &keyedWrite{resolution: id.NewResolveRequest()}
	added.resolution.Scope, added.resolution.IdempotencyKey = request.Scope, bytes.Clone(request.IdempotencyKey)
	visitKeys(request, func(key []byte) { added.keys = append(added.keys, string(key)) })
	for _, earlier := range s.listKeyedWrites(request) {
		if earlier.isRepeatedBy(request) && !earlier.isResolving {
			added.resolution.SeenVersion = max(added.resolution.SeenVersion, earlier.resolution.SeenVersion)
			added.keys = append(added.keys, earlier.keys...)
			s.removeKeyedWrite(earlier)
		}
	}
	slices.Sort(added.keys)
	added.keys = slices.Compact(added.keys)
	for _, key := range added.keys {
		s.keyedWrites[key] = append(s.keyedWrites[key], added)
	}
	added.timer.handler = timerFunc(func() { s.resolveKeyedWrite(added) })
	s.timers.set(&added.timer, s.host.Now()+api.IdempotencyRetention)
}

func (s *Session) removeKeyedWrite(removed *keyedWrite) {
	s.timers.stop(&removed.timer)
	for _, key := range removed.keys {
		s.keyedWrites[key] = slices.DeleteFunc(s.keyedWrites[key], func(other *keyedWrite) bool { return other == removed })
		if len(s.keyedWrites[key]) == 0 {
			delete(s.keyedWrites, key)
		}
	}
}

// waitForKeyedWrites blocks call if it must follow a keyedWrite, and starts the resolution of all such writes.
func (s *Session) waitForKeyedWrites(call *Call) (isBlocked bool) {
	if len(s.keyedWrites) == 0 || call.attemptCount > 0 || !call.needsOrder() {
		return false
	}
	earlier := slices.DeleteFunc(s.listKeyedWrites(call.Request), func(write *keyedWrite) bool {
		return write.isRepeatedBy(call.Request) && !write.isResolving
	})
	if len(earlier) == 0 {
		return false
	}
	call.lastError = errUnresolvedWrite
	s.block(call, &earlier[0].calls)
	for _, write := range earlier {
		s.resolveKeyedWrite(write)
	}
	return true
}

func (s *Session) resolveKeyedWrite(write *keyedWrite) {
	if write.isResolving {
		return
	}
	write.isResolving = true
	s.timers.stop(&write.timer)
	s.Do(write.resolution, 0, func(Result) {
		s.removeKeyedWrite(write)
		write.calls.visit(s.dispatch)
	})
}

// settleKeyedWrite takes the owner's response to a call with an idempotency key. Late attempts replay its outcome,
// except QUOTA_EXCEEDED, which a later attempt can replace.
func (s *Session) settleKeyedWrite(call *Call, response *api.Response) {
	if !call.needsOrder() || !isOutcome(response.Status) || response.Status == api.Status_STATUS_QUOTA_EXCEEDED {
		return
	}
	for _, write := range s.listKeyedWrites(call.Request) {
		if write.isRepeatedBy(call.Request) && !write.isResolving {
			s.removeKeyedWrite(write)
		}
	}
}
