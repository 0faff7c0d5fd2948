package kv

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// DefaultHistoryBytes is a Store's history budget until SetHistoryLimit is called.
	DefaultHistoryBytes = 1 << 20
	// renewalBudgetDivisor gives the renewals' share of the history budget.
	renewalBudgetDivisor = 4
	// HistoryRetention is the serving time for which a store keeps events beyond its budget, as far as a
	// HistoryLimiter has room. It covers a failover and the restart of a watcher.
	HistoryRetention = 30 * time.Second
	// DefaultRecentHistoryBytes is that room. The renewals have recentRenewalSixteenths of it.
	DefaultRecentHistoryBytes = 64 << 20
	recentRenewalSixteenths   = 3
	historyBlockBytes         = 4096
	historyPrefetchBytes      = 640
	// An event is its version (8 bytes), the record's length (4 bytes), its type (1 byte) and the record.
	eventHeaderBytes = 13
)

// historyBlockPool keeps the blocks that one burst of events has used for the next.
var historyBlockPool = sync.Pool{New: func() any { return new([historyBlockBytes]byte) }}

// storedEvent is an event whose encoded record aliases the history.
type storedEvent struct {
	version ids.Version
	kind    api.EventType
	encoded []byte
}

type historyBlock struct {
	data        []byte
	lastVersion ids.Version
	lastTime    time.Duration
	// nameIndex is nil, except in the first block of a segment that has been searched.
	nameIndex []eventPosition
}

// eventLog is a bounded sequence of events. It holds all those with a version above floor.
type eventLog struct {
	blocks     fifo.Queue[historyBlock]
	floor      ids.Version
	totalBytes int
	spare      []byte
	// droppedCount counts the calls of dropOldestBlock.
	droppedCount int
}

func (l *eventLog) add(event storedEvent, now time.Duration) {
	eventBytes := eventHeaderBytes + len(event.encoded)
	if count := l.blocks.Len(); count == 0 || len(l.blocks.At(count-1).data)+eventBytes > historyBlockBytes {
		l.startBlock(eventBytes)
	}
	block := l.blocks.At(l.blocks.Len() - 1)
	l.totalBytes -= cap(block.data)
	block.data = binary.LittleEndian.AppendUint64(block.data, uint64(event.version))
	block.data = binary.LittleEndian.AppendUint32(block.data, uint32(len(event.encoded)))
	block.data = append(append(block.data, byte(event.kind)), event.encoded...)
	block.lastVersion, block.lastTime = event.version, now
	l.totalBytes += cap(block.data)
	l.prefetchNext(block.data[len(block.data):cap(block.data)])
}

// prefetchNext loads the memory for the next event, which is the last block's unused bytes or else the spare block.
func (l *eventLog) prefetchNext(unused []byte) {
	prefetch.Slice(unused[:min(len(unused), historyPrefetchBytes)])
	if len(unused) < historyPrefetchBytes && l.spare != nil {
		prefetch.Slice(l.spare[:historyPrefetchBytes])
	}
}

// startBlock adds a block for an event of eventBytes. The first block starts small, and grows by append.
func (l *eventLog) startBlock(eventBytes int) {
	var data []byte
	switch {
	case eventBytes > historyBlockBytes || l.blocks.Len() == 0:
		data = make([]byte, 0, eventBytes)
	case l.spare != nil:
		data, l.spare = l.spare, nil
	default:
		data = historyBlockPool.Get().(*[historyBlockBytes]byte)[:0]
	}
	l.blocks.Push(historyBlock{data: data})
	l.totalBytes += cap(data)
}

// trim drops the oldest blocks while the log exceeds budgetBytes, except recent ones while it is within maxBytes.
func (l *eventLog) trim(budgetBytes, maxBytes int, now time.Duration) {
	for l.totalBytes > budgetBytes && (l.totalBytes > maxBytes || now-l.blocks.At(0).lastTime >= HistoryRetention) {
		l.dropOldestBlock()
	}
}

func (l *eventLog) dropOldestBlock() {
	dropped := l.blocks.Pop()
	l.floor = dropped.lastVersion
	l.droppedCount++
	l.totalBytes -= cap(dropped.data)
	switch {
	case cap(dropped.data) != historyBlockBytes:
	case l.spare == nil:
		l.spare = dropped.data[:0]
	default:
		historyBlockPool.Put((*[historyBlockBytes]byte)(dropped.data[:historyBlockBytes]))
	}
}

// getLastVersion returns a version above which the log has had no event.
func (l *eventLog) getLastVersion() ids.Version {
	if count := l.blocks.Len(); count > 0 {
		return l.blocks.At(count - 1).lastVersion
	}
	return l.floor
}

// eventReader iterates over an eventLog, which must not change meanwhile. The zero value is exhausted.
type eventReader struct {
	blockFilter
	blockIndex int
	unread     []byte
	// event is the current event. Its version is 0 once the reader is exhausted.
	event storedEvent
}

// findBlock returns the index of the first block with a version above after.
func (l *eventLog) findBlock(after ids.Version) int {
	return l.blocks.Search(func(block *historyBlock) bool { return block.lastVersion > after })
}

// readAfter returns a reader at the first event with a version above after.
func (l *eventLog) readAfter(after ids.Version) eventReader { return l.readMatching(nil, true, after) }

// readMatching is readAfter without most events of other keys than name, which is a prefix with isPrefix.
func (l *eventLog) readMatching(name []byte, isPrefix bool, after ids.Version) eventReader {
	reader := eventReader{blockFilter: blockFilter{log: l, name: name, isPrefix: isPrefix}, blockIndex: l.findBlock(after) - 1}
	reader.advance()
	for reader.hasEvent() && reader.event.version <= after {
		reader.advance()
	}
	return reader
}

func (r *eventReader) hasEvent() bool { return r.event.version != 0 }

func (r *eventReader) advance() {
	for len(r.unread) == 0 {
		if r.blockIndex++; r.blockIndex >= r.log.blocks.Len() {
			r.event = storedEvent{}
			return
		}
		if r.mayMatch(r.blockIndex) {
			r.unread = r.log.blocks.At(r.blockIndex).data
		}
	}
	r.event, r.unread = decodeEvent(r.unread)
}

// decodeEvent returns the first event in data, and the bytes that follow it.
func decodeEvent(data []byte) (event storedEvent, rest []byte) {
	end := eventHeaderBytes + binary.LittleEndian.Uint32(data[8:])
	return storedEvent{
		version: ids.Version(binary.LittleEndian.Uint64(data)),
		kind:    api.EventType(data[eventHeaderBytes-1]),
		encoded: data[eventHeaderBytes:end],
	}, data[end:]
}

// split copies each event to the child that chooseChild returns for its routing hash.
func (l *eventLog) split(children [2]*eventLog, chooseChild func(routingHash uint64) int) {
	for _, child := range children {
		child.floor = l.floor
	}
	for reader := l.readAfter(l.floor); reader.hasEvent(); reader.advance() {
		child := children[chooseChild(routing.HashKey(records.DecodeKey(reader.event.encoded).Name))]
		child.add(reader.event, l.blocks.At(reader.blockIndex).lastTime)
	}
}

// history holds recent events for watches. Renewals have their own log, so that they displace no other event.
type history struct {
	changes, renewals eventLog
	// endedLeases serves LEASE_HISTORY. Writes of plain keys do not displace its events.
	endedLeases eventLog
	budgetBytes int
	// maxChangeBytes and maxRenewalBytes are the sizes up to which those logs keep recent events.
	maxChangeBytes, maxRenewalBytes int
}

func newHistory() history {
	const renewalBytes = DefaultRecentHistoryBytes / 16 * recentRenewalSixteenths
	return history{
		budgetBytes: DefaultHistoryBytes, maxChangeBytes: DefaultRecentHistoryBytes - renewalBytes, maxRenewalBytes: renewalBytes,
	}
}

func (h *history) add(event storedEvent, now time.Duration) {
	if event.kind == api.EventType_EVENT_TYPE_RENEW {
		h.renewals.add(event, now)
	} else {
		h.changes.add(event, now)
	}
}

func (h *history) trim(now time.Duration) {
	renewalBytes := h.budgetBytes / renewalBudgetDivisor
	h.renewals.trim(renewalBytes, h.maxRenewalBytes, now)
	h.changes.trim(h.budgetBytes-renewalBytes, h.maxChangeBytes, now)
	h.endedLeases.trim(h.budgetBytes/endedLeaseBudgetDivisor, 0, now)
}

// reset drops all events, and makes floor the oldest valid cursor.
func (h *history) reset(floor ids.Version) {
	h.changes, h.renewals, h.endedLeases = eventLog{floor: floor}, eventLog{floor: floor}, eventLog{floor: floor}
}

func (h *history) getMemoryBytes() int {
	return h.changes.totalBytes + h.renewals.totalBytes + h.endedLeases.totalBytes
}

// getFloor returns the oldest cursor from which no event is missing.
func (h *history) getFloor(skipsRenewals bool) ids.Version {
	if skipsRenewals {
		return h.changes.floor
	}
	return max(h.changes.floor, h.renewals.floor)
}
