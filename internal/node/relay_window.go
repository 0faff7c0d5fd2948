package node

import (
	"bytes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/wire"
)

// These bound the relayed payloads in flight to one peer. See journal/bugs/relays-displace-heartbeats.md.
const (
	minLargeRelayBytes = 4 << 10
	// maxMainRelayBytes bounds the payloads on host.ChannelMain, where they delay heartbeats.
	maxMainRelayBytes = 256 << 10
	// maxLargeRelayBytes bounds the large requests and the large responses of reads.
	maxLargeRelayBytes = 8 << 20
	// maxQueuedRelayBytes bounds the large responses to relayed reads that a partition encodes before they reach a window.
	maxQueuedRelayBytes = maxLargeRelayBytes * 3 / 2
	// maxOtherRelayBytes bounds all other payloads. The host's queue of 64 MiB then still has room for snapshot chunks.
	maxOtherRelayBytes = 40 << 20
	// minOmittedRelayBytes is the size below which the substitute for a response would save little.
	minOmittedRelayBytes = 128
	relayWindowMessage   = "the link between the relaying node and the owner is busy"
)

// relayWindow counts the payloads whose messages the peer has not echoed.
type relayWindow struct {
	byteCount int
	// messages is in ascending order of round.
	messages fifo.Queue[relayMessage]
}

type relayMessage struct {
	round     uint64
	byteCount int
}

// reserve adds byteCount to the window, unless that has reached maxBytes. round is at most that of their message.
func (w *relayWindow) reserve(byteCount, maxBytes int, round uint64) (isReserved bool) {
	if w.byteCount >= maxBytes {
		return false
	}
	if count := w.messages.Len(); count == 0 || w.messages.At(count-1).round != round {
		w.messages.Push(relayMessage{round: round})
	}
	w.messages.At(w.messages.Len() - 1).byteCount += byteCount
	w.byteCount += byteCount
	return true
}

func (w *relayWindow) observeEcho(round uint64) {
	for w.messages.Len() > 0 && w.messages.At(0).round <= round {
		w.byteCount -= w.messages.Pop().byteCount
	}
}

// sendRelayedRequest returns false, and sends nothing, if the window for the request's payload is full.
func (s *outboxSet) sendRelayedRequest(owner *peer, connection uint64, payload []byte) (isSent bool) {
	relay := &wire.Relay{Connection: connection, Payload: payload}
	if !s.reserveMainWindow(owner, len(payload), true) {
		return s.sendBulkRelay(owner, &wire.PeerMessage{RelayedRequests: []*wire.Relay{relay}}, len(payload), true)
	}
	relay.Payload = bytes.Clone(payload)
	outbox := s.reserveOutbox(owner.node, len(payload))
	outbox.RelayedRequests = append(outbox.RelayedRequests, relay)
	return true
}

// sendWithinWindow is sendPayload for the response of pending. If a relay's window has no room for it, the client is
// told to repeat its request.
func (r *responder) sendWithinWindow(pending *pendingResponse, payload []byte) {
	destination, isRead := pending.destination, pending.isUnlogged()
	if destination.via == 0 || r.peers.GetIncarnation(destination.via) != destination.viaIncarnation ||
		r.peers.reserveMainWindow(r.peers.find(destination.via), len(payload), false) {
		r.sendPayload(destination, payload)
		return
	}
	message := &wire.PeerMessage{RelayedResponses: []*wire.Relay{{Connection: destination.connection, Payload: payload}}}
	switch isSent := r.peers.sendBulkRelay(r.peers.find(destination.via), message, len(payload), isRead); {
	case isSent:
	case len(payload) < minOmittedRelayBytes:
		r.sendPayload(destination, payload)
	default:
		r.sendResponse(destination, newRetryResponse(pending, payload))
	}
}

// newRetryResponse returns a small substitute for payload, the encoded response of pending.
func newRetryResponse(pending *pendingResponse, payload []byte) *api.Response {
	var omitted api.Response
	switch {
	case pending.round == 0:
		return &api.Response{CallId: pending.callID, Status: api.Status_STATUS_IN_DOUBT, Message: relayWindowMessage}
	case pending.isWoken && omitted.UnmarshalVTUnsafe(payload) == nil && len(omitted.Events) > 0:
		// The cursor advances, since the history may have been trimmed while the watch waited.
		return &api.Response{CallId: pending.callID, Epoch: omitted.Epoch, CommitVersion: omitted.Events[0].Record.Version - 1, HasMore: true}
	default:
		return &api.Response{CallId: pending.callID, Status: api.Status_STATUS_OVERLOADED, Message: relayWindowMessage}
	}
}

// reserveMainWindow reports whether a payload of byteCount may take host.ChannelMain, and counts it if so.
func (s *outboxSet) reserveMainWindow(p *peer, byteCount int, isRequest bool) (isReserved bool) {
	maxBytes := maxMainRelayBytes
	if byteCount >= minLargeRelayBytes {
		if !isRequest {
			return false
		}
		maxBytes -= byteCount // It must fit whole. Where only p can dial, host.ChannelBulk first waits for a dial to fail.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReserved = p.mainRelays.reserve(byteCount, maxBytes, s.getNextRound()); !isReserved {
		// The echo of this message empties the window.
		s.enqueue(p)
	}
	return isReserved
}

// sendBulkRelay sends message, which has one payload of byteCount, on host.ChannelBulk. If its window is full,
// it sends an empty message instead, whose echo empties the window even if the earlier ones were lost.
func (s *outboxSet) sendBulkRelay(p *peer, message *wire.PeerMessage, byteCount int, isRequestOrRead bool) (isSent bool) {
	window, maxBytes := &p.otherRelays, maxOtherRelayBytes
	if isRequestOrRead && byteCount >= minLargeRelayBytes {
		window, maxBytes = &p.largeRelays, maxLargeRelayBytes
	}
	p.mutex.Lock()
	round := s.lastRound.Add(1)
	if isSent = window.reserve(byteCount, maxBytes, round); !isSent {
		message.Reset()
	}
	p.mutex.Unlock()
	if message.BulkRound = round; !p.isShared {
		message.FromAddress = s.config.Address
	}
	s.send(p, host.ChannelBulk, message)
	return isSent
}

func (s *outboxSet) echoBulkRound(p *peer, round uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.receivedBulkRound = max(p.receivedBulkRound, round)
	s.enqueue(p)
}
