package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// A connection fails if it accepts less than writeChunkBytes within writeTimeout.
const (
	writeChunkBytes = 256 << 10
	writeTimeout    = 10 * time.Second
)

// Conn is a TCP connection: in plaintext, with TLS, or joined. It is an ordinary net.Conn until an Outbox takes over its writes,
// or a Poller its reads.
type Conn struct {
	// Conn is socket, or secure or joined on top of it.
	net.Conn
	socket socket
	secure *tls.Conn
	joined *recordLayer
	// certificates is nil for an accepted connection.
	certificates *certificateRecord
	isClosed     atomic.Bool
}

// NewServerConn wraps an accepted connection. config is nil for plaintext.
func NewServerConn(accepted net.Conn, config *tls.Config) *Conn {
	return newConn(accepted, config, tls.Server)
}

func newConn(plain net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *Conn {
	ReplaceLocalBBR(plain)
	c := &Conn{socket: socket{Conn: plain, descriptor: -1, isSecure: config != nil}}
	c.Conn = &c.socket
	if config != nil {
		c.secure = wrap(&c.socket, config)
		c.Conn = c.secure
	}
	return c
}

// GetTLS returns the TLS layer, or nil.
func (c *Conn) GetTLS() *tls.Conn { return c.secure }

// Close closes the socket. It sends no TLS alert, because frames carry their own length.
func (c *Conn) Close() error {
	c.isClosed.Store(true)
	return c.socket.Close()
}

// encrypt appends the records that carry plaintext to records. From its first call on, the TLS layer writes
// nothing to the socket itself: what it sends in answer to its peer leaves with the next records.
func (c *Conn) encrypt(records, plaintext []byte) ([]byte, error) {
	if c.joined != nil {
		return c.joined.appendRecords(records, plaintext), nil
	}
	s := &c.socket
	s.mutex.Lock()
	s.captured, s.isCapturing = append(records, s.captured...), true
	s.mutex.Unlock()
	_, err := c.secure.Write(plaintext)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records, s.captured = s.captured, nil
	return records, err
}

// getOverheadBytes returns what encrypt adds to the plaintext of one record.
func (c *Conn) getOverheadBytes() int {
	switch {
	case c.joined != nil:
		return joinedOverheadBytes
	case c.secure != nil:
		return recordOverheadBytes
	default:
		return 0
	}
}

// socket is a TCP socket that the Go runtime polls, until detach hands it to an event loop.
type socket struct {
	net.Conn

	// mutex guards the fields below. It is held during non-blocking calls on descriptor, so that no call can hit
	// another socket that reuses the number.
	mutex sync.Mutex
	// descriptor is -1 unless the socket is detached and open.
	descriptor int
	isDetached bool
	// prefersEarlyReset makes detach select a high descriptor.
	prefersEarlyReset bool
	// captured collects the TLS layer's output once isCapturing.
	captured    []byte
	isCapturing bool
	// attempt holds the arguments and result of a non-blocking write through the Go runtime.
	attempt *writeAttempt
	// beforeWrite, if set, is called once, by the next write of the TLS handshake or by Close.
	beforeWrite func()

	// The remaining fields belong to the event loop. isReadable is cleared by a read that empties the socket,
	// unless hasHungUp: the end of the stream is announced only once.
	isReadable, hasHungUp bool
	isSecure              bool
	records               recordCounter
	// unread is the start of a TLS handshake, which ReadJoin has taken from the socket.
	unread []byte
}

type writeAttempt struct {
	raw          syscall.RawConn
	callback     func(descriptor uintptr)
	data         []byte
	writtenBytes int
}

func (s *socket) Read(buffer []byte) (count int, err error) {
	if len(s.unread) > 0 {
		count = copy(buffer, s.unread)
		s.unread = s.unread[count:]
	} else {
		count, err = s.readRaw(buffer)
	}
	if s.isSecure {
		s.records.add(buffer[:count])
	}
	return count, err
}

func (s *socket) readRaw(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if !s.isReadable {
		return 0, frame.ErrWouldBlock
	}
	count, err := ReceiveAvailable(s.descriptor, buffer)
	s.isReadable = count == len(buffer) || s.hasHungUp
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	s.runBeforeWriteLocked()
	isCaptured := s.isCapturing || s.isDetached
	if isCaptured {
		s.captured = append(s.captured, data...)
	}
	s.mutex.Unlock()
	if isCaptured {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func (s *socket) runBeforeWriteLocked() {
	if s.beforeWrite != nil {
		s.beforeWrite()
		s.beforeWrite = nil
	}
}

// writeSome returns the number of bytes that the socket accepts at once. A following writeAll finds any error.
func (s *socket) writeSome(data []byte) int {
	if len(data) == 0 {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDetached {
		return SendAvailable(s.descriptor, data)
	}
	if s.attempt == nil {
		if pipe, isPipe := s.Conn.(*Pipe); isPipe {
			return pipe.writeSome(data)
		}
		plain, isSocket := s.Conn.(syscall.Conn)
		if !isSocket {
			return 0
		}
		raw, err := plain.SyscallConn()
		if err != nil {
			return 0
		}
		attempt := &writeAttempt{raw: raw}
		attempt.callback = func(descriptor uintptr) { attempt.writtenBytes = SendAvailable(int(descriptor), attempt.data) }
		s.attempt = attempt
	}
	s.attempt.data, s.attempt.writtenBytes = data, 0
	_ = s.attempt.raw.Control(s.attempt.callback)
	s.attempt.data = nil
	return s.attempt.writtenBytes
}

// writeAll blocks until the socket has accepted data.
func (s *socket) writeAll(data []byte) error {
	target, err := s.openBlockingWriter()
	if err != nil {
		return err
	}
	if target != blockingWriter(s.Conn) {
		defer target.Close()
	}
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := target.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		if _, err := target.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// closeWrite ends the sending direction.
func (s *socket) closeWrite() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDetached {
		return shutDown(s.descriptor, syscall.SHUT_WR)
	}
	if plain, isTCP := s.Conn.(*net.TCPConn); isTCP {
		return plain.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Close makes a detached socket's event loop see the end of the stream, and release the descriptor.
func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runBeforeWriteLocked()
	if s.isDetached {
		return shutDown(s.descriptor, syscall.SHUT_RDWR)
	}
	return s.Conn.Close()
}
