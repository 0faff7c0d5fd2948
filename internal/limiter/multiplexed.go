package limiter

import (
	"container/list"
	"time"
)

// maxInspectedStreamCount bounds the streams that one update of a connection's progress visits.
const maxInspectedStreamCount = 16

// MultiplexedAccount counts one direction of a connection that carries many streams. The connection has progressed
// as recently as its slowest streams, so that one stream's messages do not hide the stall of others.
// It is not safe for concurrent use, except for Close.
type MultiplexedAccount struct {
	account    *Account
	totalBytes int
	// streams holds each *StreamUsage that has bytes, in the order of progressAt.
	streams list.List
}

// StreamUsage is one stream's part of a MultiplexedAccount. Its zero value is empty.
type StreamUsage struct {
	byteCount  int
	progressAt time.Time
	element    *list.Element
}

// NewMultiplexedAccount returns an empty account. Its parameters are those of NewAccount.
func (b *Buffers) NewMultiplexedAccount(identity string, abort func()) *MultiplexedAccount {
	return &MultiplexedAccount{account: &Account{buffers: b, identity: identity, abort: abort, isMultiplexed: true}}
}

// GetTotalBytes returns the sum of all streams.
func (m *MultiplexedAccount) GetTotalBytes() int { return m.totalBytes }

// AddBytes changes the size of stream by byteCount, as Resize does if mayReject, and otherwise as ForceResize does.
// A negative byteCount is progress of stream.
func (m *MultiplexedAccount) AddBytes(stream *StreamUsage, byteCount int, mayReject bool) error {
	if byteCount == 0 {
		return nil
	}
	if !mayReject {
		m.account.ForceResize(m.totalBytes + byteCount)
	} else if err := m.account.Resize(m.totalBytes + byteCount); err != nil {
		return err
	}
	m.totalBytes += byteCount
	switch stream.byteCount += byteCount; {
	case stream.byteCount == 0:
		m.streams.Remove(stream.element)
		stream.element = nil
	case stream.element == nil:
		stream.element, stream.progressAt = m.streams.PushBack(stream), time.Now()
	}
	if byteCount < 0 {
		m.MarkProgress(stream)
	}
	return nil
}

// MarkProgress records that a part of stream has passed, although its size may be unchanged.
func (m *MultiplexedAccount) MarkProgress(stream *StreamUsage) {
	if stream.element != nil {
		stream.progressAt = time.Now()
		m.streams.MoveToBack(stream.element)
	}
	if m.totalBytes > UncountedBytes {
		m.account.advanceProgress(m.findSlowStream().progressAt)
	}
}

// findSlowStream skips the slowest streams while they hold less than half of the bytes.
func (m *MultiplexedAccount) findSlowStream() (stream *StreamUsage) {
	element := m.streams.Front()
	for count, byteCount := 0, 0; count < maxInspectedStreamCount && 2*byteCount < m.totalBytes; count++ {
		stream, element = element.Value.(*StreamUsage), element.Next()
		byteCount += stream.byteCount
	}
	return stream
}

// ClearStream releases all bytes of stream.
func (m *MultiplexedAccount) ClearStream(stream *StreamUsage) {
	_ = m.AddBytes(stream, -stream.byteCount, false) // Only growth can fail.
}

// Close releases the account's bytes. It cannot grow afterwards.
func (m *MultiplexedAccount) Close() { m.account.Close() }
