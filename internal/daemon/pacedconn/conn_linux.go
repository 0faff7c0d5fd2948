package pacedconn

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// A connection may read quantumBytes for each pass through the Queue.
	quantumBytes = 64 << 10
	// maxHeldBytes bounds the output of a connection that waits for a round.
	maxHeldBytes = 8 << 10
	// lingerTimeout bounds the time for which a closed connection keeps output that its socket has not accepted.
	lingerTimeout = 10 * time.Second
	hangUpEvents  = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// conn is a net.Conn on a socket that a Poller watches instead of the Go runtime.
type conn struct {
	Flow
	poller                      *Poller
	localAddress, remoteAddress net.Addr
	// countedPeriod belongs to the Poller's goroutine.
	countedPeriod int64
	// writeMutex keeps concurrent writes from interleaving while they wait for the socket.
	writeMutex sync.Mutex

	// mutex guards the fields below. It is held during the non-blocking calls on descriptor, so that none can hit
	// another socket that reuses the number.
	mutex sync.Mutex
	// descriptor is -1 once the socket is closed, which can be later than isClosed is set.
	descriptor       int
	isClosed         bool
	reading, writing direction
	// allowedBytes is what Read may still take from the socket. While it is 0, input that isQueued waits in the Queue.
	allowedBytes int
	isQueued     bool
	// mayHaveHungUp makes Read go on after a short read, because epoll reports the end of the stream only once.
	// The event can be that of a closed socket with the same descriptor.
	mayHaveHungUp bool
	age           inputAge
	// heldOutput has been accepted by Write, but not yet by the socket.
	heldOutput       []byte
	isFlushScheduled bool
	// writeErr fails every write after a failed send or CloseWrite. A held write cannot get that error from the socket.
	writeErr error
}

// direction blocks the readers or the writers of a conn.
type direction struct {
	changed  sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func newConn(poller *Poller, accepted net.Conn) *conn {
	c := &conn{Flow: Flow{queue: poller.queue}, poller: poller, localAddress: accepted.LocalAddr(), remoteAddress: accepted.RemoteAddr()}
	c.reading.changed.L, c.writing.changed.L = &c.mutex, &c.mutex
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.localAddress }
func (c *conn) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error  { return c.setDeadline(&c.reading, deadline) }
func (c *conn) SetWriteDeadline(deadline time.Time) error { return c.setDeadline(&c.writing, deadline) }

func (c *conn) setDeadline(d *direction, deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return c.newError("set", net.ErrClosed)
	}
	d.setDeadlineLocked(deadline)
	return nil
}

func (d *direction) setDeadlineLocked(deadline time.Time) {
	d.deadline = deadline
	if d.timer != nil {
		d.timer.Stop()
	}
	if deadline.IsZero() {
		return
	}
	now := time.Now()
	timeout := deadline.Sub(now)
	d.deadline = now.Add(timeout) // Like the timer, it must follow the monotonic clock.
	switch {
	case timeout <= 0:
		d.changed.Broadcast()
	case d.timer == nil:
		d.timer = time.AfterFunc(timeout, d.handleTimer)
	default:
		d.timer.Reset(timeout)
	}
}

func (d *direction) handleTimer() {
	d.changed.L.Lock()
	defer d.changed.L.Unlock()
	d.changed.Broadcast()
}

// checkUsableLocked returns the error that ends an operation in direction d, or nil.
func (c *conn) checkUsableLocked(d *direction) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case !d.deadline.IsZero() && time.Until(d.deadline) <= 0:
		return os.ErrDeadlineExceeded
	case d == &c.writing:
		return c.writeErr
	default:
		return nil
	}
}

func (c *conn) newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: cause}
}

// handleEvents takes the events that epoll has reported, which have occurred after earliestTime.
// If it returns true, the caller must add c to the Queue.
func (c *conn) handleEvents(events uint32, earliestTime time.Time) (needsQueuing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFlushScheduled {
		c.sendHeldLocked()
	}
	c.writing.changed.Broadcast()
	c.mayHaveHungUp = c.mayHaveHungUp || events&hangUpEvents != 0
	needsQueuing = events&(unix.EPOLLIN|hangUpEvents) != 0 && c.allowedBytes == 0 && !c.isQueued
	if needsQueuing {
		c.isQueued = true
		c.age.recordAbsence(earliestTime)
	}
	return needsQueuing
}

func (c *conn) release() {
	c.mutex.Lock()
	c.isQueued, c.allowedBytes = false, quantumBytes
	c.mutex.Unlock()
	c.reading.changed.Broadcast()
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, needsQueuing, err := c.readReleased(buffer)
	if needsQueuing {
		c.poller.queue.addInput(c.newInput(c))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = c.newError("read", err)
	}
	return count, err
}

// readReleased waits for input that the Queue has released. needsQueuing is set if the read has ended the quantum.
func (c *conn) readReleased(buffer []byte) (count int, needsQueuing bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for err = frame.ErrWouldBlock; errors.Is(err, frame.ErrWouldBlock); {
		if err := c.checkUsableLocked(&c.reading); err != nil {
			return 0, false, err
		}
		if c.allowedBytes == 0 {
			c.reading.changed.Wait()
			continue
		}
		maxCount, startedAt := min(len(buffer), c.allowedBytes), time.Now()
		count, err = transport.ReceiveAvailable(c.descriptor, buffer[:maxCount])
		isEmpty := errors.Is(err, frame.ErrWouldBlock) || err == nil && count < maxCount && !c.mayHaveHungUp
		c.age.recordRead(c.descriptor, count, isEmpty, startedAt)
		if isEmpty {
			c.allowedBytes = 0 // The socket is empty, so epoll reports its next input.
		} else {
			c.allowedBytes -= count
			c.isQueued = c.allowedBytes == 0
		}
	}
	return count, c.isQueued, err
}

func (c *conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.checkUsableLocked(&c.writing) == nil && len(c.heldOutput)+len(data) <= maxHeldBytes {
		c.isFlushScheduled = c.isFlushScheduled || c.poller.scheduleFlush(c)
		if c.isFlushScheduled {
			c.heldOutput = append(c.heldOutput, data...)
			return len(data), nil
		}
	}
	return c.writeAllLocked(data)
}

// writeAllLocked returns once the socket has accepted heldOutput and then data.
func (c *conn) writeAllLocked(data []byte) (writtenBytes int, _ error) {
	for {
		c.sendHeldLocked()
		err := c.checkUsableLocked(&c.writing)
		if err == nil && len(c.heldOutput) == 0 {
			var count int
			count, err = c.sendLocked(data[writtenBytes:])
			writtenBytes += count
			if writtenBytes == len(data) {
				return writtenBytes, nil
			}
		}
		if err != nil {
			return writtenBytes, c.newError("write", err)
		}
		c.writing.changed.Wait()
	}
}

// sendLocked returns the number of bytes of data that the socket accepts at once.
func (c *conn) sendLocked(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	count := transport.SendAvailable(c.descriptor, data)
	for count < len(data) { // Only this slower call tells a full socket from a failed one.
		moreCount, err := unix.SendmsgN(c.descriptor, data[count:], nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		if err != nil {
			return count, os.NewSyscallError("sendmsg", err)
		}
		count += moreCount
	}
	return count, nil
}

func (c *conn) flushOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFlushScheduled = false
	c.sendHeldLocked()
}

// sendHeldLocked leaves what the socket does not accept to the next event. After a failure it drops the output, and
// the next write returns the error.
func (c *conn) sendHeldLocked() {
	count, err := c.sendLocked(c.heldOutput)
	if err != nil {
		count, c.writeErr = len(c.heldOutput), err
	}
	c.heldOutput = c.heldOutput[:copy(c.heldOutput, c.heldOutput[count:])]
	if c.isClosed && len(c.heldOutput) == 0 {
		c.closeSocketLocked()
	}
}

// CloseWrite ends the sending direction. The write deadline applies only if it must wait to send heldOutput.
func (c *conn) CloseWrite() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.writeAllLocked(nil)
	if err != nil && (len(c.heldOutput) > 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
		return err
	}
	c.writeErr = unix.EPIPE
	return os.NewSyscallError("shutdown", unix.Shutdown(c.descriptor, unix.SHUT_WR))
}

// SetLinger is as in net.TCPConn.
func (c *conn) SetLinger(seconds int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	linger := &unix.Linger{}
	if seconds >= 0 {
		linger = &unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return os.NewSyscallError("setsockopt", unix.SetsockoptLinger(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, linger))
}

// Close does not block. The socket stays open until it has accepted heldOutput, or for lingerTimeout.
func (c *conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return c.newError("close", net.ErrClosed)
	}
	c.isClosed = true
	for _, d := range []*direction{&c.reading, &c.writing} {
		d.setDeadlineLocked(time.Unix(0, 0))
	}
	c.sendHeldLocked()
	if len(c.heldOutput) > 0 {
		time.AfterFunc(lingerTimeout, c.abort)
	}
	return nil
}

// abort is Close without lingering.
func (c *conn) abort() {
	_ = c.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeSocketLocked()
}

func (c *conn) closeSocketLocked() {
	if c.descriptor >= 0 {
		c.poller.removeConnection(c.descriptor)
		_ = unix.Close(c.descriptor)
		c.descriptor, c.heldOutput = -1, nil
	}
}
