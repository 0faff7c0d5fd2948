package gateway

import (
	"bufio"
	"encoding/binary"
	"net"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
)

// The framing of HTTP/2 (RFC 9113).
const (
	prefaceBytes                                           = 24
	frameHeaderBytes                                       = 9
	dataFrame, headersFrame, resetFrame, continuationFrame = 0, 1, 3, 9
	endStreamFlag                                          = 1
)

const (
	// streamOverheadBytes and frameOverheadBytes estimate gRPC's memory for a call, with its goroutine, and for a frame.
	streamOverheadBytes = 6 << 10
	frameOverheadBytes  = 64
	// minRejectingRequestBytes is the size of a connection's partly received requests from which a new call needs room.
	minRejectingRequestBytes = 1 << 20
	// minProgressBytes is the size of a frame that shows that its client reads.
	minProgressBytes = 4 << 10
	// minReturnedBytes is a capacity from which gRPC returns a buffer to its pool.
	minReturnedBytes = 2 << 10
	// maxPooledBytes is the size above which gRPC's pool would return a buffer of 1 MiB.
	maxPooledBytes = 32 << 10
)

type frameHeader struct {
	length, streamID uint32
	kind, flags      byte
	// isLast is set if the frame ends its stream in its direction.
	isLast bool
}

// frameScanner finds the frame headers in one direction of an HTTP/2 connection.
type frameScanner struct {
	header      [frameHeaderBytes]byte
	headerBytes int
	// skipBytes is the rest of the current payload.
	skipBytes int
}

func (s *frameScanner) scanFrames(data []byte, visit func(frameHeader)) {
	for len(data) > s.skipBytes {
		count := copy(s.header[s.headerBytes:], data[s.skipBytes:])
		data, s.headerBytes, s.skipBytes = data[s.skipBytes+count:], s.headerBytes+count, 0
		if s.headerBytes < frameHeaderBytes {
			return
		}
		length, kind, flags := binary.BigEndian.Uint32(s.header[:])>>8, s.header[3], s.header[4]
		visit(frameHeader{
			length: length, streamID: binary.BigEndian.Uint32(s.header[5:]) &^ (1 << 31), kind: kind, flags: flags,
			isLast: kind == resetFrame || (kind == dataFrame || kind == headersFrame) && flags&endStreamFlag != 0,
		})
		s.headerBytes, s.skipBytes = 0, int(length)
	}
	s.skipBytes -= len(data)
}

// countedConn counts what gRPC buffers for one connection. gRPC has no hook between a call's headers and its complete
// request, and none for the end of a stream's output, so countedConn follows the frames.
type countedConn struct {
	net.Conn
	// input replaces gRPC's read buffer, so that received is never ahead of the frame that gRPC handles.
	input *bufio.Reader
	turn  readTurn

	mutex               sync.Mutex
	received, sent      frameScanner
	requests, responses *limiter.MultiplexedAccount
	// streams holds those that have not ended. It is nil after Close.
	streams map[uint32]*countedStream
	// lastStream is the stream that has started last, or nil.
	lastStream *countedStream
	// frameArrivals takes the payload of the current received frame, or is nil.
	frameArrivals *messageArrivals
}

func newCountedConn(connection net.Conn, buffers *limiter.Buffers, identity string) *countedConn {
	abort := func() { connection.Close() }
	c := &countedConn{
		Conn: connection, turn: readTurn{flow: pacedconn.FindFlow(connection)},
		received: frameScanner{skipBytes: prefaceBytes}, streams: map[uint32]*countedStream{},
		requests: buffers.NewMultiplexedAccount(identity, abort), responses: buffers.NewMultiplexedAccount(identity, abort),
	}
	c.input = bufio.NewReaderSize(turnReader{c}, limiter.UncountedBytes)
	return c
}

// turnReader reads the socket of connection in its turns.
type turnReader struct{ connection *countedConn }

func (r turnReader) Read(buffer []byte) (int, error) {
	c := r.connection
	return c.Conn.Read(c.turn.prepareRead(buffer, c.received.skipBytes))
}

func (c *countedConn) Read(buffer []byte) (int, error) {
	count, err := c.input.Read(buffer)
	c.scanInput(buffer[:count])
	return count, err
}

func (c *countedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	c.sent.scanFrames(data, c.countSentLocked)
	c.mutex.Unlock()
	return c.Conn.Write(data)
}

func (c *countedConn) Close() error {
	c.requests.Close()
	c.responses.Close()
	c.mutex.Lock()
	for _, stream := range c.streams {
		stream.endLocked()
	}
	c.streams = nil
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *countedConn) scanInput(data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(data) > 0 {
		count := min(len(data), c.received.skipBytes)
		if count == 0 {
			count = min(len(data), frameHeaderBytes-c.received.headerBytes)
		} else if c.frameArrivals != nil {
			c.frameArrivals.scanPayload(data[:count])
		}
		c.received.scanFrames(data[:count], c.countReceivedLocked)
		data = data[count:]
	}
}

func (c *countedConn) countReceivedLocked(frame frameHeader) {
	c.turn.frameCount++
	stream, overheadBytes := c.streams[frame.streamID], frameOverheadBytes
	if frame.kind == headersFrame && stream == nil {
		stream, overheadBytes = &countedStream{connection: c, id: frame.streamID, hasEnded: c.streams == nil}, streamOverheadBytes
		if c.lastStream = stream; !stream.hasEnded {
			c.streams[frame.streamID] = stream
		}
	}
	c.frameArrivals = nil
	if frame.kind == dataFrame && stream != nil && stream.arrivals != nil {
		c.frameArrivals = stream.arrivals
		c.frameArrivals.startFrame(frame)
	}
	switch {
	case stream == nil || stream.hasEnded:
	case frame.kind == resetFrame:
		stream.endLocked()
	case frame.isLast && !stream.mayQueueInput:
		stream.isInputComplete = true
		c.requests.ClearStream(&stream.request)
	case !stream.isInputComplete && (frame.kind == headersFrame || frame.kind == dataFrame || frame.kind == continuationFrame):
		_ = c.requests.AddBytes(&stream.request, int(frame.length)+overheadBytes, false) // Only mayReject can fail.
	}
}

func (c *countedConn) countSentLocked(frame frameHeader) {
	stream := c.streams[frame.streamID]
	if stream != nil && frame.kind == dataFrame && frame.length >= minProgressBytes {
		c.responses.MarkProgress(&stream.response) // gRPC interleaves large responses, so none may end for seconds.
	}
	switch {
	case stream == nil:
	case frame.isLast:
		stream.endLocked()
	case frame.kind == dataFrame && !stream.mayQueueInput:
		c.requests.ClearStream(&stream.request)
	}
}

// adoptStream returns the stream whose headers gRPC has just read. It calls onEnd when that stream has ended.
func (c *countedConn) adoptStream(mayQueueInput bool, onEnd func()) *countedStream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stream := c.lastStream
	stream.mayQueueInput, stream.onEnd = mayQueueInput, onEnd
	if stream.hasEnded {
		onEnd()
	}
	return stream
}

// countedStream counts one stream's input since its last response, and its responses until gRPC has written them.
// The stream's end releases the rest, because gRPC drops the responses of a reset stream without a call of Put.
type countedStream struct {
	connection *countedConn
	id         uint32

	// The mutex of connection guards the fields below.
	request, response limiter.StreamUsage
	// mayQueueInput is set if the handler stops receiving while it sends. Its input then counts until the end.
	mayQueueInput             bool
	isInputComplete, hasEnded bool
	onEnd                     func()
	// arrivals is nil unless the method is Pipeline.
	arrivals *messageArrivals
}

// admitRequest ends a new stream that has no room, if its connection has many partly received requests. A client can
// send the headers of thousands of calls before any of their messages.
func (s *countedStream) admitRequest() error {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.hasEnded || c.requests.GetTotalBytes() < minRejectingRequestBytes {
		return nil
	}
	err := c.requests.AddBytes(&s.request, frameOverheadBytes, true)
	if err != nil {
		s.endLocked()
	}
	return err
}

func (s *countedStream) endLocked() {
	c := s.connection
	s.hasEnded = true
	delete(c.streams, s.id)
	c.requests.ClearStream(&s.request)
	c.responses.ClearStream(&s.response)
	if s.onEnd != nil {
		s.onEnd()
	}
}

// encodeResponse returns message in a counted buffer, which the caller must pass to gRPC.
func (s *countedStream) encodeResponse(message proto.Message, isRead bool) (mem.Buffer, error) {
	generated, isGenerated := message.(host.Message)
	if !isGenerated {
		return s.fillBuffer(proto.Size(message), isRead, func(buffer []byte) (int, error) {
			encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer[:0], message)
			return len(encoded), err
		})
	}
	return s.fillBuffer(generated.SizeVT(), isRead, generated.MarshalToSizedBufferVT)
}

func (s *countedStream) fillBuffer(size int, isRead bool, fill func([]byte) (int, error)) (mem.Buffer, error) {
	buffer := new([]byte)
	if size <= maxPooledBytes {
		buffer = s.Get(max(size, minReturnedBytes))
	}
	if err := s.addBytes(max(size, cap(*buffer)), isRead && size > limiter.UncountedBytes); err != nil {
		return nil, err
	}
	if size > maxPooledBytes {
		*buffer = make([]byte, size)
	}
	*buffer = (*buffer)[:size]
	if _, err := fill(*buffer); err != nil {
		s.Put(buffer)
		return nil, err
	}
	return mem.NewBuffer(buffer, s), nil
}

// Get implements mem.BufferPool.
func (*countedStream) Get(length int) *[]byte { return mem.DefaultBufferPool().Get(length) }

// Put implements mem.BufferPool.
func (s *countedStream) Put(buffer *[]byte) {
	s.removeBytes(cap(*buffer))
	if cap(*buffer) <= maxPooledBytes {
		mem.DefaultBufferPool().Put(buffer)
	}
}

func (s *countedStream) removeBytes(byteCount int) {
	_ = s.addBytes(-byteCount, false) // Only growth can fail.
}

func (s *countedStream) addBytes(byteCount int, mayReject bool) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.hasEnded && mayReject {
		return errCallerGone
	}
	if s.hasEnded {
		return nil
	}
	if err := s.connection.responses.AddBytes(&s.response, byteCount, mayReject); err != nil {
		return newOverloadedError(err)
	}
	return nil
}
