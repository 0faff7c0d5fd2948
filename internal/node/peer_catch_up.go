package node

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// catchUpAppendCount is the size of a catchUpWindow, in units of Tuning.AppendBytes.
const catchUpAppendCount = 2

// fetchAppendCount is the size of the window for fetch replies, in the same units.
const fetchAppendCount = 16

// catchUpWindow bounds the missed entries in flight to a restarted peer, over all partitions. Their own windows add up to
// the whole backlog, and the node would serve no request while it encodes that.
type catchUpWindow struct {
	byteCount int
	// lastRound is at most the round of the last message with such entries.
	lastRound uint64
}

func (w *catchUpWindow) observeEcho(round uint64) {
	if round >= w.lastRound {
		w.byteCount = 0
	}
}

// HasCatchUpWindow implements replication.Peers.
func (s *peerSet) HasCatchUpWindow(node ids.Node) bool {
	p := s.find(node)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.catchUp.byteCount < catchUpAppendCount*s.tuning.AppendBytes
}

// CountCatchUp implements replication.Peers.
func (s *peerSet) CountCatchUp(node ids.Node, entryBytes int) {
	p := s.find(node)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w := &p.catchUp
	w.byteCount, w.lastRound = w.byteCount+entryBytes, s.getNextRound()
}

// reserve adds byteCount to the window, unless that has reached maxBytes. round is at most that of their message.
func (w *catchUpWindow) reserve(byteCount, maxBytes int, round uint64) (isReserved bool) {
	if w.byteCount >= maxBytes {
		return false
	}
	w.byteCount, w.lastRound = w.byteCount+byteCount, round
	return true
}

// ReserveFetchReply implements replication.Peers.
func (s *outboxSet) ReserveFetchReply(node ids.Node, entryBytes int) *wire.PeerMessage {
	p := s.find(node)
	p.mutex.Lock()
	isReserved := p.fetchWindow.reserve(entryBytes, fetchAppendCount*s.tuning.AppendBytes, s.getNextRound())
	p.mutex.Unlock()
	if !isReserved {
		// The echo of this message empties the window.
		s.enqueue(p)
		return nil
	}
	return s.reserveOutbox(node, entryBytes)
}

// RequestEcho implements replication.Peers.
func (s *outboxSet) RequestEcho(node ids.Node) (round uint64) {
	s.GetOutbox(node)
	return s.getNextRound()
}

// HasEchoed implements replication.Peers.
func (s *peerSet) HasEchoed(node ids.Node, round uint64) bool {
	p := s.find(node)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.echoedRound >= round
}
