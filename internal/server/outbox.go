package server

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// maxQueuedBytes is the unsent output at which a link drops messages and a client's connection ends.
	maxQueuedBytes = 64 << 20
	// A connection is closed if it accepts less than writeChunkBytes within writeTimeout.
	writeChunkBytes = 256 << 10
	writeTimeout    = 10 * time.Second
	// lingerTimeout bounds the wait for the remote side to close after the last byte was sent.
	lingerTimeout        = 2 * time.Second
	maxPooledBufferBytes = 4 << 20
)

// bufferPool lends output buffers, so that an idle connection holds none.
type bufferPool struct{ pool sync.Pool }

func (p *bufferPool) get() *[]byte {
	if buffer, isPooled := p.pool.Get().(*[]byte); isPooled {
		return buffer
	}
	return new([]byte)
}

func (p *bufferPool) put(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		*buffer = (*buffer)[:0]
		p.pool.Put(buffer)
	}
}

// outbox is the bounded output queue of one connection. No method blocks: transmit tries one non-blocking write,
// and leaves the rest to a goroutine that exists only while output is pending.
type outbox struct {
	buffers *bufferPool

	mutex sync.Mutex
	// connection is nil until attach.
	connection net.Conn
	// queued is nil if no frame waits for a writer.
	queued *[]byte
	// writingBytes is the size of the buffer that the writer holds.
	writingBytes int
	// hasWriter is set while one goroutine has the right to write, and for good once the stream has ended.
	hasWriter bool
	// isFinished is set once the outbox accepts no further frame.
	isFinished bool

	// direct is nil for a TLS connection. Only the writer uses it.
	direct *directWriter
}

// attach gives the outbox its connection, and sends what is queued.
func (o *outbox) attach(connection net.Conn) {
	o.mutex.Lock()
	o.connection, o.direct = connection, newDirectWriter(connection)
	o.mutex.Unlock()
	o.transmit()
}

// enqueueReply implements clientOutput.
func (o *outbox) enqueueReply(payload []byte) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFullLocked() {
		o.isFinished = true // The client learns from the end of the stream that replies are missing.
	}
	if o.isFinished {
		return false
	}
	needsTransmit := o.prepareQueueLocked()
	*o.queued = transport.AppendPayload(*o.queued, payload)
	return needsTransmit
}

// enqueueMessage queues message unless the outbox is full or finished. If needsTransmit, the caller must call transmit.
func (o *outbox) enqueueMessage(message host.Message) (isQueued, needsTransmit bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFinished || o.isFullLocked() {
		return false, false
	}
	needsTransmit = o.prepareQueueLocked()
	*o.queued = transport.AppendMessage(*o.queued, message)
	return true, needsTransmit
}

func (o *outbox) isFullLocked() bool {
	return o.queued != nil && len(*o.queued)+o.writingBytes >= maxQueuedBytes
}

// prepareQueueLocked provides the queue's buffer, and reports whether no goroutine is yet bound to write it.
func (o *outbox) prepareQueueLocked() bool {
	if o.queued != nil {
		return false
	}
	o.queued = o.buffers.get()
	return !o.hasWriter
}

// finish ends the stream after the queued frames.
func (o *outbox) finish() {
	o.mutex.Lock()
	o.isFinished = true
	o.mutex.Unlock()
	o.transmit()
}

// transmit starts to write the queued frames.
func (o *outbox) transmit() {
	o.mutex.Lock()
	if o.hasWriter || o.connection == nil {
		o.mutex.Unlock()
		return
	}
	buffer, isEnd := o.takeQueueLocked()
	o.mutex.Unlock()

	writtenBytes := 0
	if buffer != nil && o.direct != nil {
		if writtenBytes = o.direct.write(*buffer); writtenBytes == len(*buffer) {
			writtenBytes = 0
			buffer, isEnd = o.replaceBuffer(buffer)
		}
	}
	if buffer != nil || isEnd {
		go o.drain(buffer, writtenBytes, isEnd)
	}
}

// takeQueueLocked hands the queued frames to the writer. Without any, the writer must end the stream if isEnd,
// and otherwise has lost the right to write.
func (o *outbox) takeQueueLocked() (buffer *[]byte, isEnd bool) {
	buffer, o.queued, o.writingBytes = o.queued, nil, 0
	if buffer != nil {
		o.writingBytes = len(*buffer)
	}
	o.hasWriter = buffer != nil || o.isFinished
	return buffer, buffer == nil && o.isFinished
}

// replaceBuffer releases a written buffer, and continues as takeQueueLocked.
func (o *outbox) replaceBuffer(written *[]byte) (buffer *[]byte, isEnd bool) {
	o.buffers.put(written)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.takeQueueLocked()
}

// drain writes buffer from offset, and then everything that was queued meanwhile, with blocking writes.
func (o *outbox) drain(buffer *[]byte, offset int, isEnd bool) {
	for ; buffer != nil; offset = 0 {
		if err := writeWithTimeout(o.connection, (*buffer)[offset:]); err != nil {
			o.mutex.Lock()
			o.isFinished, o.queued = true, nil
			o.mutex.Unlock()
			o.connection.Close()
			return
		}
		buffer, isEnd = o.replaceBuffer(buffer)
	}
	if isEnd {
		endStream(o.connection)
	}
}

func writeWithTimeout(connection net.Conn, data []byte) error {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := connection.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		if _, err := connection.Write(chunk); err != nil {
			return err
		}
	}
	return connection.SetWriteDeadline(time.Time{})
}

// endStream closes the sending direction, and gives the connection's reader lingerTimeout to reach the end of its input.
// A close with unread input would reset the connection, which can discard the data that was just sent.
func endStream(connection net.Conn) {
	halfCloser, canHalfClose := connection.(interface{ CloseWrite() error })
	if !canHalfClose || halfCloser.CloseWrite() != nil || connection.SetReadDeadline(time.Now().Add(lingerTimeout)) != nil {
		connection.Close()
	}
}

// directWriter writes to a socket without waiting for buffer space, and without allocating.
type directWriter struct {
	socket       syscall.RawConn
	callback     func(descriptor uintptr) bool
	data         []byte
	writtenBytes int
}

// newDirectWriter returns nil if connection is not a plain socket.
func newDirectWriter(connection net.Conn) *directWriter {
	plain, isPlain := connection.(syscall.Conn)
	if !isPlain {
		return nil
	}
	socket, err := plain.SyscallConn()
	if err != nil {
		return nil
	}
	w := &directWriter{socket: socket}
	w.callback = func(descriptor uintptr) bool {
		count, _ := syscall.Write(int(descriptor), w.data)
		w.writtenBytes = max(count, 0)
		return true
	}
	return w
}

// write returns the number of bytes that the socket accepted. The blocking write that follows a short count finds any error.
func (w *directWriter) write(data []byte) int {
	w.data, w.writtenBytes = data, 0
	_ = w.socket.Write(w.callback)
	w.data = nil
	return w.writtenBytes
}
