package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// A relay's unanswered requests count toward the request delay that it reports, so its clients repeat none of them.
// It therefore pings the owner as a client would, and stops counting the requests that the owner no longer has.
// See journal/bugs/lost-relay-delays-all-clients.md.

const (
	// relayPingConnection is the connection of a relay's own pings. No client has it.
	relayPingConnection = 0
	// relayPingInterval is also the age from which a relayed request is overdue.
	relayPingInterval = 100 * time.Millisecond
)

// pingRelayedOwners pings each owner that has an overdue request. A ping's call ID is its send time.
func (r *router) pingRelayedOwners(now time.Duration) {
	for _, l := range r.relays.active {
		if now-max(l.getOldestSendTime(now), l.pingedAt) < relayPingInterval || l.owner.hasBulkRelays() {
			continue
		}
		l.pingedAt = now
		payload, _ := (&api.Request{Operation: api.Operation_OPERATION_PING, CallId: uint64(now)}).MarshalVT() // It cannot fail.
		r.peers.sendRelayedRequest(l.owner, relayPingConnection, payload)
	}
}

// answerPing sends no answer that could overtake the responses on their way to a relay.
func (r *router) answerPing(source replyAddress, callID uint64) {
	if relay := r.peers.find(source.via); relay == nil || !relay.hasBulkRelays() {
		r.sendResponse(source, r.pings.newAnswer(callID))
	}
}

// handlePingAnswer takes the encoded answer of owner.
func (t *relayTable) handlePingAnswer(owner ids.Node, payload []byte) {
	var answer api.Response
	if answer.UnmarshalVTUnsafe(payload) != nil || answer.Status != api.Status_STATUS_OK {
		return
	}
	lostUntil := time.Duration(answer.CallId) - max(relayPingInterval, 2*time.Duration(answer.RequestDelayMs)*time.Millisecond)
	for _, l := range t.active {
		for l.owner.node == owner && l.recent.Len() > 0 && l.recent.At(0).sentAt <= lostUntil {
			l.recent.Pop()
		}
	}
}

// hasBulkRelays reports whether relayed payloads may be on their way to p on host.ChannelBulk.
func (p *peer) hasBulkRelays() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.largeRelays.byteCount+p.otherRelays.byteCount > 0
}
