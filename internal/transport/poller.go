package transport

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBatchCount bounds the connections that an event loop reads before it calls its handler.
	maxBatchCount = 64
	// A loop whose handler has declined a batch spinCount times sleeps for retryInterval before each further try.
	spinCount     = 32
	retryInterval = 20 * time.Microsecond
	// densityWindowCount is the number of poll intervals over which a loop counts its input.
	densityWindowCount = 128
	// inlineTransmitCount is the number of outboxes that are cheaper to write than to hand to another goroutine.
	inlineTransmitCount = 8
	// transmitGroupCount is the number of outboxes without an event loop that one goroutine writes.
	transmitGroupCount = 32
)

// Stream is a connection that a Poller reads.
type Stream[T any] struct {
	// Value is the argument of Add.
	Value  T
	Reader *Reader
	// Err is the reason for which the input has ended. The Poller closes the connection after the handler's call.
	Err error

	conn *Conn
	// isListed is set while the stream is in its loop's next batch. isDrained is set by a read that found no more input.
	isListed, isDrained bool
	// isFilled is set from a read until the handler has taken its input.
	isFilled bool
}

// Read collects all available input that fits, since the TLS layer returns one record at a time.
func (s *Stream[T]) Read(buffer []byte) (int, error) {
	total := 0
	for total < len(buffer) {
		count, err := s.conn.Read(buffer[total:])
		if total += count; err != nil {
			s.isDrained = errors.Is(err, errWouldBlock)
			return total, err
		}
	}
	return total, nil
}

// PollerConfig holds the settings of a Poller.
type PollerConfig struct {
	LoopCount int
	// PollInterval, if positive, makes an idle loop sleep that long instead of waiting for input, as long as it averages
	// one read in each interval. The kernel then has no thread to wake when input arrives.
	PollInterval time.Duration
}

// Poller reads many connections with a few event loops, and needs neither a goroutine for each nor a failed read
// after each message. It works on Linux only.
type Poller[T any] struct {
	loops     []*streamLoop[T]
	addCount  atomic.Uint64
	loopTasks sync.WaitGroup
}

// loop is the part of an event loop that other goroutines use.
type loop struct {
	selector *selector

	mutex sync.Mutex
	// outboxes are to be transmitted by the loop.
	outboxes             []*Outbox
	isSleeping, isClosed bool
}

type streamLoop[T any] struct {
	loop
	handle       Handler[T]
	pollInterval time.Duration
	// added holds the streams that the loop has not seen yet. The mutex guards it.
	added []*Stream[T]
	// streams is indexed by descriptor.
	streams []*Stream[T]
	batch   []*Stream[T]
	// readCount counts the reads since windowStart. isDense tells whether the previous window had enough to poll.
	readCount   int
	windowStart time.Time
	isDense     bool
	// retryCount counts the times that the handler has declined batch.
	retryCount int
}

// Handler takes all complete frames from the streams of batch, which have new input or an Err. Unless mayBlock, it
// may instead return false if it would have to wait. The loop then does its other work, and tries again with more.
type Handler[T any] func(batch []*Stream[T], mayBlock bool) (isHandled bool)

// NewPoller starts the event loops.
func NewPoller[T any](config PollerConfig, handle Handler[T]) (*Poller[T], error) {
	p := &Poller[T]{}
	for range config.LoopCount {
		selector, err := newSelector()
		if err != nil {
			p.Close()
			return nil, err
		}
		l := &streamLoop[T]{loop: loop{selector: selector}, handle: handle, pollInterval: config.PollInterval, windowStart: time.Now()}
		p.loops = append(p.loops, l)
		p.loopTasks.Go(l.run)
	}
	return p, nil
}

// Add makes an event loop read conn through reader, which may hold buffered input, and write outbox for TransmitAll.
// No goroutine may be reading conn. After an error the caller closes it.
func (p *Poller[T]) Add(conn *Conn, reader *Reader, outbox *Outbox, value T) error {
	l := p.loops[p.addCount.Add(1)%uint64(len(p.loops))]
	stream := &Stream[T]{Value: value, Reader: reader, conn: conn}
	reader.source = stream
	if err := conn.socket.detach(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		conn.socket.release()
		return errPollerClosed
	}
	outbox.loop.Store(&l.loop)
	l.added = append(l.added, stream)
	l.wakeLocked()
	return nil
}

var errPollerClosed = errors.New("the poller is closed")

// Close ends every stream, and waits for the event loops.
func (p *Poller[T]) Close() {
	for _, l := range p.loops {
		l.mutex.Lock()
		l.isClosed = true
		l.wakeLocked()
		l.mutex.Unlock()
	}
	p.loopTasks.Wait()
}

func (l *loop) wakeLocked() {
	if l.isSleeping {
		l.isSleeping = false
		l.selector.wake()
	}
}

func (l *streamLoop[T]) run() {
	defer l.selector.close()
	var outboxes []*Outbox
	for isIdle := false; ; {
		l.mutex.Lock()
		outboxes, l.outboxes = l.outboxes, outboxes[:0]
		added, isClosed := l.added, l.isClosed
		isIdle = isIdle && len(outboxes) == 0 && len(added) == 0
		l.added, l.isSleeping = nil, isIdle && !isClosed && !l.isDense
		isSleeping := l.isSleeping
		l.mutex.Unlock()

		transmitEach(outboxes)
		clear(outboxes)
		for _, stream := range added {
			l.register(stream)
		}
		if isClosed {
			l.closeStreams()
			return
		}
		if isIdle && !isSleeping {
			sleep(l.pollInterval)
		} else if l.retryCount > spinCount && len(outboxes) == 0 {
			sleep(retryInterval)
		}
		l.selector.wait(max(maxBatchCount-len(l.batch), 1), isSleeping, l.handleEvent)
		if isSleeping {
			l.mutex.Lock()
			l.isSleeping = false
			l.mutex.Unlock()
		}
		if isIdle = len(l.batch) == 0; isIdle && l.pollInterval > 0 {
			l.measureDensity()
		}
		l.readBatch()
	}
}

func (l *streamLoop[T]) measureDensity() {
	if elapsed := time.Since(l.windowStart); elapsed >= densityWindowCount*l.pollInterval {
		l.isDense = time.Duration(l.readCount)*l.pollInterval >= elapsed
		l.readCount, l.windowStart = 0, l.windowStart.Add(elapsed)
	}
}

func (l *streamLoop[T]) register(stream *Stream[T]) {
	descriptor := stream.conn.socket.descriptor
	l.streams = slices.Grow(l.streams, max(descriptor+1-len(l.streams), 0))[:max(descriptor+1, len(l.streams))]
	l.streams[descriptor] = stream
	stream.Err = l.selector.add(descriptor)
	l.handleEvent(descriptor, false)
}

func (l *streamLoop[T]) handleEvent(descriptor int, hasHungUp bool) {
	stream := l.streams[descriptor]
	socket := &stream.conn.socket
	socket.isReadable, socket.hasHungUp = true, socket.hasHungUp || hasHungUp
	stream.isDrained = false
	if !stream.isListed {
		stream.isListed = true
		l.batch = append(l.batch, stream)
	}
}

// readBatch reads each listed stream once, and keeps those listed that may have more input.
func (l *streamLoop[T]) readBatch() {
	if len(l.batch) == 0 {
		return
	}
	for _, stream := range l.batch {
		if !stream.isFilled {
			stream.isFilled, stream.isDrained = true, false
			if err := stream.Reader.Fill(); err != nil && !stream.isDrained {
				stream.Err = err
			}
		}
	}
	if l.retryCount++; !l.handle(l.batch, false) {
		return
	}
	l.retryCount, l.readCount = 0, l.readCount+len(l.batch)
	l.batch = slices.DeleteFunc(l.batch, func(stream *Stream[T]) bool {
		if stream.Err != nil {
			l.remove(stream)
		}
		stream.isListed, stream.isFilled = stream.Err == nil && !stream.isDrained, false
		return !stream.isListed
	})
}

func (l *streamLoop[T]) remove(stream *Stream[T]) {
	socket := &stream.conn.socket
	l.streams[socket.descriptor] = nil
	l.selector.remove(socket.descriptor)
	socket.release()
}

func (l *streamLoop[T]) closeStreams() {
	streams := slices.DeleteFunc(slices.Clone(l.streams), func(stream *Stream[T]) bool { return stream == nil })
	for _, stream := range streams {
		stream.Err = errPollerClosed
	}
	l.handle(streams, true)
	for _, stream := range streams {
		l.remove(stream)
	}
}

func transmitEach(outboxes []*Outbox) {
	for _, outbox := range outboxes {
		outbox.Transmit()
	}
}

// TransmitAll transmits a few outboxes itself, and spreads many over other goroutines. It may reorder outboxes.
func TransmitAll(outboxes []*Outbox) {
	if len(outboxes) <= inlineTransmitCount {
		transmitEach(outboxes)
	} else {
		TransmitLater(outboxes)
	}
}

// TransmitLater leaves outboxes to their event loops, or to new goroutines. It may reorder outboxes.
func TransmitLater(outboxes []*Outbox) {
	for len(outboxes) > 0 {
		target, count := outboxes[0].loop.Load(), 1
		for index := 1; index < len(outboxes); index++ {
			if outboxes[index].loop.Load() == target {
				outboxes[count], outboxes[index] = outboxes[index], outboxes[count]
				count++
			}
		}
		if target == nil {
			for group := range slices.Chunk(outboxes[:count], transmitGroupCount) {
				go transmitEach(slices.Clone(group))
			}
		} else {
			target.mutex.Lock()
			target.outboxes = append(target.outboxes, outboxes[:count]...)
			target.wakeLocked()
			target.mutex.Unlock()
		}
		outboxes = outboxes[count:]
	}
}
