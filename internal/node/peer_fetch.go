package node

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// fetchAppendCount is the size of a fetchWindow, in units of Tuning.AppendBytes.
const fetchAppendCount = 16

// fetchWindow bounds the fetch replies in flight to a new owner, over all partitions.
type fetchWindow struct {
	byteCount int
	// lastRound is at most the round of the last message with such a reply.
	lastRound uint64
}

func (w *fetchWindow) observeEcho(round uint64) {
	if round >= w.lastRound {
		w.byteCount = 0
	}
}

// reserve adds byteCount to the window, unless that has reached maxBytes. round is at most that of their message.
func (w *fetchWindow) reserve(byteCount, maxBytes int, round uint64) (isReserved bool) {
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
