package flow

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// A connection delivers its requests in order. While the host cannot write what it has been given, calls
// therefore stay in their queues, where renewals pass them.

// congestionPollInterval is the time between two checks of a congested connection that delivers no response.
const congestionPollInterval = time.Millisecond

// SendBuffer is implemented by a network whose Send can outpace its connections.
type SendBuffer interface {
	// IsCongested reports whether a further request to address would wait behind many unsent bytes.
	IsCongested(address string) bool
}

// recordPayload follows the sending of request, for a partition of owner, to target.
func (c *Control) recordPayload(owner *node, target *pool.Peer, request *api.Request) {
	if len(request.Value) > 0 || request.Transaction != nil {
		owner.congestedTarget = target
		c.checkCongestion(owner)
	}
}

// checkCongestion clears owner.congestedTarget once that has room, or is suspected, so that its calls seek another path.
func (c *Control) checkCongestion(owner *node) {
	target := owner.congestedTarget
	if target == nil {
		return
	}
	if c.buffer == nil || target.IsSuspected() || !c.buffer.IsCongested(target.Address) {
		owner.congestedTarget = nil
	}
}
