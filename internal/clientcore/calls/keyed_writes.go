package calls

import (
	"bytes"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// An unknown write with an idempotency key is normally settled by its caller's repetition. So it is resolved only when
// another write of one of its keys needs that, or when the time for repetitions has passed.
// See journal/unknown-keyed-writes.md.

// keyedWrite is an unresolved write with an idempotency key. It stands for all unknown calls with that key.
type keyedWrite struct {
	resolution *api.Request
	keys       []string
	// undoneTokens is the write's ListUndoneTokens.
	undoneTokens []uint64
	timer        scheduler.Timer
	isResolving  bool
	// calls holds the writes that wait for the answer to resolution.
	calls callSet
}

// needsResolution reports whether call, which has an idempotency key, is a keyedWrite while its outcome is unknown.
// The waiter of an idempotency key is meant to outlast its call. A proxy's callers order their own writes.
func (c *Call) needsResolution() bool {
	return c.Request.CanUndoWrite() && !c.ReturnsOverload && (c.Request.Operation != api.Operation_OPERATION_LOCK_ENQUEUE || !c.IsKeyed())
}

// canUndo reports whether a late attempt of w can undo call, which shares a key with it.
func (w *keyedWrite) canUndo(call *Call) bool {
	if request := call.Request; request.Operation == api.Operation_OPERATION_LEASE_RENEW && !request.HasValue {
		return !call.ReturnsOverload &&
			(request.IfVersion != 0 || slices.Contains(w.undoneTokens, request.Token) || slices.Contains(w.undoneTokens, 0))
	}
	return call.needsResolution()
}

func (w *keyedWrite) isRepeatedBy(request *api.Request) bool {
	return bytes.Equal(w.resolution.IdempotencyKey, request.IdempotencyKey) && w.resolution.Scope == request.Scope
}

// listKeyedWrites returns those that share a key with request.
func (e *Engine) listKeyedWrites(request *api.Request) (writes []*keyedWrite) {
	visitKeys(request, func(key []byte) { writes = append(writes, e.keyedWrites[string(key)]...) })
	return writes
}

// ListUnresolvedKeys returns the keys with prefix that have a keyedWrite, in order.
func (e *Engine) ListUnresolvedKeys(prefix string) (keys []string) {
	for key := range e.keyedWrites {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// addKeyedWrite records that an attempt of request may still apply.
func (e *Engine) addKeyedWrite(request *api.Request) {
	id := getWriteID(request)
	if id.Key == "" {
		return
	}
	added := &keyedWrite{resolution: id.NewResolveRequest(), undoneTokens: request.ListUndoneTokens()}
	added.resolution.Scope, added.resolution.IdempotencyKey = request.Scope, bytes.Clone(request.IdempotencyKey)
	visitKeys(request, func(key []byte) { added.keys = append(added.keys, string(key)) })
	for _, earlier := range e.listKeyedWrites(request) {
		if earlier.isRepeatedBy(request) && !earlier.isResolving {
			added.resolution.SeenVersion = max(added.resolution.SeenVersion, earlier.resolution.SeenVersion)
			added.keys, added.undoneTokens = append(added.keys, earlier.keys...), append(added.undoneTokens, earlier.undoneTokens...)
			e.removeKeyedWrite(earlier)
		}
	}
	slices.Sort(added.keys)
	slices.Sort(added.undoneTokens)
	added.keys, added.undoneTokens = slices.Compact(added.keys), slices.Compact(added.undoneTokens)
	for _, key := range added.keys {
		e.keyedWrites[key] = append(e.keyedWrites[key], added)
	}
	added.timer.Value = scheduler.Func(func() { e.resolveKeyedWrite(added) })
	e.scheduler.SetTimer(&added.timer, e.scheduler.Now()+api.IdempotencyRetention)
}

func (e *Engine) removeKeyedWrite(removed *keyedWrite) {
	e.scheduler.StopTimer(&removed.timer)
	for _, key := range removed.keys {
		e.keyedWrites[key] = slices.DeleteFunc(e.keyedWrites[key], func(other *keyedWrite) bool { return other == removed })
		if len(e.keyedWrites[key]) == 0 {
			delete(e.keyedWrites, key)
		}
	}
}

// waitForKeyedWrites blocks call if it must follow a keyedWrite, and starts the resolution of all such writes.
func (e *Engine) waitForKeyedWrites(call *Call) (isBlocked bool) {
	if len(e.keyedWrites) == 0 || call.attemptCount > 0 || !call.isWrite {
		return false
	}
	earlier := slices.DeleteFunc(e.listKeyedWrites(call.Request), func(write *keyedWrite) bool {
		return !write.canUndo(call) || write.isRepeatedBy(call.Request) && !write.isResolving
	})
	if len(earlier) == 0 {
		return false
	}
	call.lastError = errUnresolvedWrite
	e.block(call, &earlier[0].calls)
	for _, write := range earlier {
		e.resolveKeyedWrite(write)
	}
	return true
}

func (e *Engine) resolveKeyedWrite(write *keyedWrite) {
	if write.isResolving {
		return
	}
	write.isResolving = true
	e.scheduler.StopTimer(&write.timer)
	e.Do(write.resolution, 0, func(Result) {
		e.removeKeyedWrite(write)
		write.calls.visit(e.dispatch)
	})
}

// settleKeyedWrite takes the owner's response to a call with an idempotency key. Late attempts replay its outcome,
// except QUOTA_EXCEEDED, which a later attempt can replace.
func (e *Engine) settleKeyedWrite(call *Call, response *api.Response) {
	if !call.needsResolution() || !failure.IsOutcome(response.Status) || response.Status == api.Status_STATUS_QUOTA_EXCEEDED {
		return
	}
	for _, write := range e.listKeyedWrites(call.Request) {
		if write.isRepeatedBy(call.Request) && !write.isResolving {
			e.removeKeyedWrite(write)
		}
	}
}
