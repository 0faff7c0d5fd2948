package transport

import (
	"net"
	"os"
	"time"
)

const (
	// maxDuplicateCount bounds the descriptors of blocked writes to clients. They come from those that a server
	// reserves for its log and its links.
	maxDuplicateCount = 128
	// A write without a descriptor is repeated after minWriteRetryDelay, doubling up to maxWriteRetryDelay.
	minWriteRetryDelay = time.Millisecond
	maxWriteRetryDelay = 128 * time.Millisecond
)

// duplicateSlots has an element for each such descriptor. Like the open-file limit, it belongs to the process.
var duplicateSlots = make(chan struct{}, maxDuplicateCount)

type blockingWriter interface {
	Write(data []byte) (int, error)
	SetWriteDeadline(deadline time.Time) error
	Close() error
}

// openBlockingWriter lends a detached socket to the Go runtime through a second descriptor, if one is available.
func (s *socket) openBlockingWriter() (blockingWriter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDetached {
		return s.Conn, nil
	}
	writer := &duplicateWriter{hasSlot: !s.prefersEarlyReset}
	if writer.hasSlot {
		select {
		case duplicateSlots <- struct{}{}:
		default:
			return &retryingWriter{socket: s}, nil
		}
	}
	duplicate, err := DuplicateDescriptor(s.descriptor)
	if err != nil {
		writer.releaseSlot()
		return nil, err
	}
	writer.File = os.NewFile(uintptr(duplicate), "socket")
	return writer, nil
}

// duplicateWriter is a second descriptor of a socket. That of a link between members has no slot.
type duplicateWriter struct {
	*os.File
	hasSlot bool
}

func (w *duplicateWriter) Close() error {
	defer w.releaseSlot()
	return w.File.Close()
}

func (w *duplicateWriter) releaseSlot() {
	if w.hasSlot {
		<-duplicateSlots
	}
}

// retryingWriter repeats a non-blocking write to a detached socket.
type retryingWriter struct {
	socket   *socket
	deadline time.Time
}

func (w *retryingWriter) Write(data []byte) (writtenBytes int, _ error) {
	for delay := minWriteRetryDelay; ; delay = min(2*delay, maxWriteRetryDelay) {
		w.socket.mutex.Lock()
		count, isReleased := SendAvailable(w.socket.descriptor, data[writtenBytes:]), w.socket.descriptor < 0
		w.socket.mutex.Unlock()
		switch writtenBytes += count; {
		case writtenBytes == len(data):
			return writtenBytes, nil
		case isReleased:
			return writtenBytes, net.ErrClosed
		case time.Now().After(w.deadline):
			return writtenBytes, os.ErrDeadlineExceeded
		case count > 0:
			delay = minWriteRetryDelay
		}
		time.Sleep(delay)
	}
}

func (w *retryingWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (*retryingWriter) Close() error { return nil }
