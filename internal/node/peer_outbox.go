package node

import (
	"slices"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxOutboxBytes is the amount of entries and relayed payloads at which a message is sent before Flush ends.
const maxOutboxBytes = 4 << 20

// outboxSet batches one strand's items for each peer into one message for each Flush. It implements replication.Peers.
type outboxSet struct {
	*environment
	*peerSet
	byReceiver map[ids.Node]*outbox
	// queued lists the outboxes with a message to be sent.
	queued   []*outbox
	envelope wire.Envelope
}

// outbox holds the next message for one incarnation of a peer.
type outbox struct {
	receiver    *peer
	incarnation ids.Incarnation
	message     wire.PeerMessage
	byteCount   int
	isQueued    bool
}

func (s *peerSet) newOutboxSet(e *environment) *outboxSet {
	return &outboxSet{environment: e, peerSet: s, byReceiver: map[ids.Node]*outbox{}}
}

// getNextRound returns a round above that of every message that any strand has sent, and at most that of any later one.
// The confirmation of such a round covers a read that arrives now.
func (s *peerSet) getNextRound() uint64 { return s.lastRound.Load() + 1 }

// sendChunk sends chunk to node at once, on host.ChannelBulk.
func (s *outboxSet) sendChunk(node ids.Node, chunk *wire.SnapshotChunk) {
	s.send(s.get(node), host.ChannelBulk, &wire.PeerMessage{SnapshotChunk: chunk})
}

// GetOutbox implements replication.Peers.
func (s *outboxSet) GetOutbox(node ids.Node) *wire.PeerMessage { return s.reserveOutbox(node, 0) }

// AddAppend implements replication.Peers.
func (s *outboxSet) AddAppend(node ids.Node, entryBytes int) *wire.Append {
	return extendReusing(&s.reserveOutbox(node, entryBytes).Appends)
}

// AddAppendReply implements replication.Peers.
func (s *outboxSet) AddAppendReply(node ids.Node) *wire.AppendReply {
	reply := extendReusing(&s.GetOutbox(node).AppendReplies)
	reply.Reset()
	return reply
}

// extendReusing adds an item to *items, reusing the one that an earlier, longer slice held there.
func extendReusing[T any](items *[]*T) *T {
	length := len(*items)
	*items = slices.Grow(*items, 1)[:length+1]
	if (*items)[length] == nil {
		(*items)[length] = new(T)
	}
	return (*items)[length]
}

// reserveOutbox returns the next message for node, having made room for byteCount bytes.
func (s *outboxSet) reserveOutbox(node ids.Node, byteCount int) *wire.PeerMessage {
	o := s.byReceiver[node]
	if o == nil || !o.isQueued {
		receiver := s.find(node)
		if receiver == nil {
			return &wire.PeerMessage{} // It has no address.
		}
		o = s.enqueue(receiver)
	}
	o.discardIfOutdated()
	if o.byteCount >= maxOutboxBytes {
		s.sendOutbox(o)
	}
	o.byteCount += byteCount
	return &o.message
}

// enqueue makes the next Flush send receiver a message.
func (s *outboxSet) enqueue(receiver *peer) *outbox {
	o := s.byReceiver[receiver.node]
	if o == nil {
		o = &outbox{receiver: receiver}
		s.byReceiver[receiver.node] = o
	}
	if !o.isQueued {
		o.isQueued = true
		s.queued = append(s.queued, o)
	}
	return o
}

func (s *outboxSet) sendAll() {
	for _, o := range s.queued {
		s.sendOutbox(o)
		o.isQueued = false
	}
	s.queued = s.queued[:0]
}

func (s *outboxSet) sendOutbox(o *outbox) {
	o.discardIfOutdated()
	s.send(o.receiver, host.ChannelMain, &o.message)
	o.clearItems()
}

// discardIfOutdated drops the items that were meant for an earlier incarnation of the receiver.
func (o *outbox) discardIfOutdated() {
	if o.incarnation != o.receiver.incarnation {
		o.incarnation = o.receiver.incarnation
		o.clearItems()
	}
}

func (o *outbox) clearItems() {
	m := &o.message
	for _, item := range m.Appends {
		item.Entries = nil
	}
	*m = wire.PeerMessage{
		Appends: m.Appends[:0], AppendReplies: m.AppendReplies[:0],
		ConfirmRequests: m.ConfirmRequests[:0], Confirmations: m.Confirmations[:0],
		ReadIndexRequests: m.ReadIndexRequests[:0], ReadIndexes: m.ReadIndexes[:0],
	}
	o.byteCount = 0
}

// send addresses message and hands it to the host. It drops a message for a peer that is unknown or removed.
func (s *outboxSet) send(p *peer, channel host.Channel, message *wire.PeerMessage) {
	if !p.isAddressable() {
		return
	}
	message.From, message.FromIncarnation = uint32(s.self), uint64(s.incarnation)
	message.To, message.ToIncarnation = uint32(p.node), uint64(p.incarnation)
	if channel == host.ChannelMain {
		// The mutex covers Send, so that a link carries its rounds in order.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		message.Round, message.EchoedRound, p.sentAt = s.lastRound.Add(1), p.receivedRound, s.host.Now()
		message.EchoedBulkRound = p.receivedBulkRound
		p.timer.stampMessage(message, s.host.Now())
		s.fillStatus(message)
		if p.needsPadding {
			message.Padding, p.needsPadding = linkPadding[:], false
		}
		if !p.isShared {
			message.FromAddress = s.config.Address
		}
	}
	s.envelope.ClusterId, s.envelope.Peer = s.clusterID, message
	s.host.Send(p.address, channel, &s.envelope)
}
