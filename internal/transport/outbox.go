package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// lingerTimeout bounds the wait for the remote side to close after the last byte was sent.
const lingerTimeout = 2 * time.Second

var clockOrigin = time.Now()

// Outbox is the output queue of one connection. No method blocks: Transmit tries one non-blocking write,
// and leaves the rest to a goroutine that exists only while output is pending.
type Outbox struct {
	// MaxBytes, if positive, is the unsent output at which the outbox is full.
	MaxBytes int
	// Pacer, if set, may hold back a partial packet. The mutex guards its state.
	Pacer *Pacer
	// SendDelay, if set, gets samples of the time from AddMessage to the write.
	SendDelay *latency.Stage

	mutex sync.Mutex
	// conn is nil until Attach.
	conn *Conn
	// queued is nil if no frame waits for a writer.
	queued *[]byte
	// sampledAt, unless it is 0, is the time since clockOrigin at which a sampled message entered queued.
	sampledAt time.Duration
	// releaseTimer, which can be nil, transmits what Pacer has held back. isHolding is set while it runs.
	releaseTimer *time.Timer
	isHolding    bool
	// writingBytes is the size of the buffer that the writer holds.
	writingBytes int
	// hasWriter is set while one goroutine has the right to write, and for good once the stream has ended.
	hasWriter bool
	// isFinished is set once the outbox accepts no further frame.
	isFinished bool

	// batchNumber rises before a writer takes the queued frames.
	batchNumber atomic.Uint64
	// transmitter holds the Transmitter that reads the connection, if there is one.
	transmitter atomic.Value
}

// Attach gives the outbox its connection, and sends what is queued.
func (o *Outbox) Attach(conn *Conn) {
	o.mutex.Lock()
	o.conn = conn
	o.mutex.Unlock()
	o.Transmit()
}

// AddFrames queues whole frames. If needsTransmit, the caller must call Transmit. A full outbox ends its stream,
// from which the remote side learns that frames are missing.
func (o *Outbox) AddFrames(frames []byte) (needsTransmit bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isFinished = o.isFinished || o.isFullLocked()
	if o.isFinished {
		return false
	}
	needsTransmit = o.prepareQueueLocked(len(frames))
	*o.queued = append(*o.queued, frames...)
	return needsTransmit
}

// AddMessage queues message unless the outbox is full or finished. If needsTransmit, the caller must call Transmit.
func (o *Outbox) AddMessage(message frame.Message) (isQueued, needsTransmit bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFinished || o.isFullLocked() {
		return false, false
	}
	if o.SendDelay != nil && o.sampledAt == 0 && latency.ShouldSample() {
		o.sampledAt = time.Since(clockOrigin)
	}
	size := message.SizeVT()
	needsTransmit = o.prepareQueueLocked(frame.HeaderBytes + size)
	*o.queued = frame.AppendSizedMessage(*o.queued, message, size)
	return true, needsTransmit
}

// MoveFrames sends the frames of an outbox that has never had a connection through target, as AddFrames does.
func (o *Outbox) MoveFrames(target *Outbox) {
	o.mutex.Lock()
	frames := o.queued
	o.queued = nil
	o.mutex.Unlock()
	if frames == nil {
		return
	}
	defer bufferpool.Release(frames)
	if needsTransmit := target.AddFrames(*frames); needsTransmit {
		go target.Transmit()
	}
}

// GetBatchNumber returns a counter. While it keeps that value, no frame that was added after the call has been written.
func (o *Outbox) GetBatchNumber() uint64 { return o.batchNumber.Load() }

// GetWriteInterval returns the time for which Pacer now holds a partial packet.
func (o *Outbox) GetWriteInterval() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.Pacer.writeInterval
}

// GetUnsentBytes returns the size of the frames that the socket has not accepted yet.
func (o *Outbox) GetUnsentBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.getUnsentBytesLocked()
}

func (o *Outbox) getUnsentBytesLocked() int {
	if o.queued == nil {
		return o.writingBytes
	}
	return len(*o.queued) + o.writingBytes
}

func (o *Outbox) isFullLocked() bool {
	return o.MaxBytes > 0 && o.queued != nil && o.getUnsentBytesLocked() >= o.MaxBytes
}

// prepareQueueLocked makes room for byteCount bytes, and reports whether they need a transmission to which no goroutine is bound.
func (o *Outbox) prepareQueueLocked(byteCount int) bool {
	if o.queued != nil {
		o.queued = bufferpool.Grow(o.queued, byteCount)
		return o.isHolding && !o.hasWriter && o.Pacer.fillsPacket(len(*o.queued)+byteCount+o.conn.getOverheadBytes())
	}
	o.queued = bufferpool.Take(byteCount)
	return !o.hasWriter
}

// Finish ends the stream after the queued frames.
func (o *Outbox) Finish() {
	o.mutex.Lock()
	o.isFinished = true
	o.mutex.Unlock()
	o.Transmit()
}

// Transmit starts to write the queued frames.
func (o *Outbox) Transmit() {
	o.mutex.Lock()
	if o.hasWriter || o.conn == nil {
		o.mutex.Unlock()
		return
	}
	buffer, isEnd := o.takeQueue()
	writtenBytes := 0
	if buffer != nil {
		writtenBytes = o.conn.socket.writeSome(*buffer)
		if writtenBytes == len(*buffer) {
			writtenBytes = 0
			buffer, isEnd = o.replaceBuffer(buffer)
		}
	}
	if buffer != nil || isEnd {
		go o.drain(buffer, writtenBytes, isEnd)
	}
}

// takeQueue unlocks the mutex, and hands the writer the queued frames that are due, as they go on the wire.
// Without any, the writer must end the stream if isEnd, and otherwise has lost the right to write.
func (o *Outbox) takeQueue() (buffer *[]byte, isEnd bool) {
	buffer, o.writingBytes = o.takeDueBytesLocked(), 0
	if buffer != nil {
		o.endSampleLocked()
		o.batchNumber.Add(1)
		o.writingBytes = len(*buffer)
	}
	isEnd = buffer == nil && o.queued == nil && o.isFinished
	o.hasWriter = buffer != nil || isEnd
	o.mutex.Unlock()
	if buffer == nil || len(*buffer) == 0 || o.conn.secure == nil && o.conn.joined == nil {
		return buffer, isEnd
	}
	defer bufferpool.Release(buffer)
	records := bufferpool.Take(len(*buffer) + recordOverheadBytes)
	var err error
	*records, err = o.conn.encrypt(*records, *buffer)
	if err != nil {
		o.fail()
		return nil, false
	}
	return records, false
}

// takeDueBytesLocked removes and returns the start of queued that Pacer permits, or nil. It can end within a frame.
func (o *Outbox) takeDueBytesLocked() (due *[]byte) {
	if o.Pacer == nil || o.queued == nil {
		due, o.queued = o.queued, nil
		return due
	}
	byteCount, delay := o.Pacer.scheduleWrite(time.Now(), len(*o.queued), o.conn.getOverheadBytes(), &o.conn.socket)
	switch {
	case byteCount == len(*o.queued):
		due, o.queued = o.queued, nil
	case byteCount > 0:
		due, o.queued = o.queued, bufferpool.Take(o.Pacer.segmentBytes)
		*due, *o.queued = (*due)[:byteCount], append(*o.queued, (*due)[byteCount:]...)
	}
	wasHolding := o.isHolding
	switch o.isHolding = o.queued != nil; {
	case o.isHolding && o.releaseTimer == nil:
		o.releaseTimer = time.AfterFunc(delay, o.Transmit)
	case o.isHolding:
		o.releaseTimer.Reset(delay)
	case wasHolding:
		o.releaseTimer.Stop()
	}
	return due
}

func (o *Outbox) endSampleLocked() {
	if o.sampledAt != 0 {
		o.SendDelay.Add(time.Since(clockOrigin) - o.sampledAt)
		o.sampledAt = 0
	}
}

// replaceBuffer releases a written buffer, and continues as takeQueue.
func (o *Outbox) replaceBuffer(written *[]byte) (buffer *[]byte, isEnd bool) {
	bufferpool.Release(written)
	o.mutex.Lock()
	return o.takeQueue()
}

// drain writes buffer from offset, and then everything that was queued meanwhile.
func (o *Outbox) drain(buffer *[]byte, offset int, isEnd bool) {
	socket := &o.conn.socket
	for ; buffer != nil; offset = 0 {
		offset += socket.writeSome((*buffer)[offset:])
		if offset < len(*buffer) && socket.writeAll((*buffer)[offset:]) != nil {
			o.fail()
			return
		}
		buffer, isEnd = o.replaceBuffer(buffer)
	}
	if !isEnd {
		return
	}
	// A close with unread input would reset the connection, which can discard the data that was just sent.
	if socket.closeWrite() != nil {
		socket.Close()
		return
	}
	time.AfterFunc(lingerTimeout, func() { socket.Close() })
}

// fail closes the connection. The caller is the writer, and stays it.
func (o *Outbox) fail() {
	o.mutex.Lock()
	o.isFinished, o.queued, o.writingBytes = true, nil, 0
	o.mutex.Unlock()
	o.conn.Close()
}
