package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/pings-and-route-subscriptions.md has the reasons for these values.
const (
	// maxTickAge is the time without a tick after which the node counts as stuck, and its pings wait like other requests.
	maxTickAge = 500 * time.Millisecond
	// A delay is reported for one to two delayWindows, so that it covers the responses that are still on their way.
	delayWindow = 250 * time.Millisecond
)

// pingState is what a ping's answer tells about the node. The host's readers use only the atomic fields.
type pingState struct {
	clusterID atomic.Uint64
	// tickedAt and requestDelay hold a time.Duration.
	tickedAt, requestDelay atomic.Int64
	windows                [api.RequestClassCount]atomic.Uint32

	// currentDelay is the longest request delay since windowStartedAt, and previousDelay that of the window before.
	currentDelay, previousDelay time.Duration
	windowStartedAt             time.Duration
}

func (p *pingState) newAnswer(callID uint64) *api.Response {
	delayMs := uint32(time.Duration(p.requestDelay.Load()).Milliseconds())
	answer := &api.Response{CallId: callID, RequestDelayMs: delayMs}
	var windows [api.RequestClassCount]uint32
	for class := range windows {
		windows[class] = p.windows[class].Load()
	}
	if slices.Max(windows[:]) != 0 {
		answer.Windows = windows[:]
	}
	return answer
}

// AnswerPing implements host.PingAnswerer.
func (n *Node) AnswerPing(payload []byte, now time.Duration) []byte {
	var request api.Request
	if decodeRequest(payload, &request) != nil || request.CallId == 0 {
		return nil
	}
	state := &n.router.pings
	clusterID, isStuck := state.clusterID.Load(), now-time.Duration(state.tickedAt.Load()) > maxTickAge
	if isStuck || clusterID == 0 || request.ClusterId != 0 && request.ClusterId != clusterID {
		return nil
	}
	response := state.newAnswer(request.CallId)
	answer := make([]byte, response.SizeVT())
	encodeResponse(response, answer)
	return answer
}

// publishPingState measures the time for which the node keeps requests: in its queues, and then for a quorum, a route
// or an owner.
func (n *Node) publishPingState(now time.Duration) {
	var queueDelay time.Duration
	for _, s := range n.shards {
		queueDelay, s.longestQueueDelay = max(queueDelay, s.longestQueueDelay), 0
	}
	waitingSince := n.router.relays.getOldestSendTime(now)
	if held := n.partitions.held.requests; len(held) > 0 {
		waitingSince = min(waitingSince, held[0].deadline-holdTimeout)
	}
	for _, p := range n.partitions.partitionList {
		if owner := p.serving; owner != nil {
			waitingSince = min(waitingSince, owner.committing.getOldestQueuedAt(now), owner.confirming.getOldestQueuedAt(now))
		}
	}
	state := &n.router.pings
	if now-state.windowStartedAt >= delayWindow {
		state.previousDelay, state.currentDelay, state.windowStartedAt = state.currentDelay, 0, now
	}
	state.currentDelay = max(state.currentDelay, queueDelay+min(now-waitingSince, api.MaxReportedCommitWait))
	state.requestDelay.Store(int64(max(state.currentDelay, state.previousDelay)))
	for class := range state.windows {
		state.windows[class].Store(n.ledger.GetWindow(api.RequestClass(class)))
	}
	state.tickedAt.Store(int64(now))
	state.clusterID.Store(n.clusterID)
}
