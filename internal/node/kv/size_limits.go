package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// The bounds on what an Evaluator produces, in encoded bytes. journal/size-bounds.md derives them.
const (
	// maxRequestEffectBytes bounds the effects of a write, without its outcome and its handoffs.
	// Only a call of a namespace can reach it. A member of release 0.4.0 accepts messages of up to 64 MiB.
	maxRequestEffectBytes = 40 << 20
	// maxExpiryBytes ends an entry of expiries, whatever the backlog. A watch's page must hold their events, which share a version.
	maxExpiryBytes = 1 << 20
	// maxResultBytes leaves room in a frame for the fields that the node adds to a response.
	maxResultBytes = api.MaxClientFrameBytes - 1<<10
)

// entryPosition is a point in the entry under construction.
type entryPosition struct {
	entryBytes, pendingCount int
	tailVersion              ids.Version
}

func (e *Evaluator) getEntryPosition() entryPosition {
	return entryPosition{len(e.entry), e.pending.writes.Len(), e.tailVersion}
}

// enforceWriteLimits rejects a write of several keys that has exceeded a limit. It then discards the effects from start on,
// which include no outcome, and replaces response.
func (e *Evaluator) enforceWriteLimits(start entryPosition, response *api.Response) {
	switch partition := &e.namespaces.partition; {
	case partition.IsAbandoned:
		partition.IsAbandoned = false
		*response = api.Response{Status: api.Status_STATUS_TOO_LARGE, Message: "the transaction's ranges pass too often over keys that are being deleted"}
		if start.pendingCount > 0 {
			response.Status = api.Status_STATUS_OVERLOADED // The deletions can be those of the pending entries.
		}
	case len(e.entry) > maxRequestEffectBytes || len(response.Value) > maxResultBytes:
		*response = api.Response{
			Status: api.Status_STATUS_TOO_LARGE,
			Message: fmt.Sprintf("the write needs %d bytes in the log and %d for its result, the limits are %d and %d",
				len(e.entry), len(response.Value), maxRequestEffectBytes, maxResultBytes),
		}
	default:
		return
	}
	e.entry, e.tailVersion, e.hasWallTime, e.freedLocks = e.entry[:start.entryBytes], start.tailVersion, false, nil
	e.pending.truncate(start.pendingCount)
	e.dependency = min(e.dependency, e.tailVersion)
}
