package eventloop

import (
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// maxEventCount bounds the events of one poll.
	maxEventCount = 64
	// maxBatchLength bounds the streams of a batch.
	maxBatchLength = 32
	// maxHungUpCount bounds the streams of a round whose remote side has closed. A close costs several reads, and clients can exit together.
	maxHungUpCount = 2
	// scratchBytes is the size of the buffer that the readers of a batch borrow.
	scratchBytes = 4 * frame.MaxBorrowedBytes
)

// loop is the part of an event loop that does not depend on its streams' values.
type loop struct {
	selector *selector
	config   PollerConfig
	index    int
	// roundMutex is held by the thread that serves the loop, and guards all that belongs to the event loop.
	roundMutex sync.Mutex
	// needsRound is set if the last round has left work behind. Its thread may not be the one that waits for the loop.
	needsRound bool
	// stepper is set while Poller.Run is in progress. It belongs to the event loop.
	stepper *stepper
	// polledAt precedes all input that epoll has yet to report. It belongs to the event loop too.
	polledAt time.Duration
	sources  sourceSet
	// dueOutboxes and dueTasks are those of the current round.
	dueOutboxes []*transport.Outbox
	dueTasks    []Task

	mutex sync.Mutex
	// outboxes are to be transmitted by the loop.
	outboxes             []*transport.Outbox
	tasks                []Task
	isSleeping, isClosed bool
	// needsRelease is set while a busy stream has more input or has ended.
	needsRelease bool
}

func (l *loop) wakeLocked() {
	if l.isSleeping {
		l.isSleeping = false
		l.selector.wake()
	}
}

// QueueOutboxes implements transport.Transmitter.
func (l *loop) QueueOutboxes(outboxes []*transport.Outbox) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outboxes = append(l.outboxes, outboxes...)
	l.wakeLocked()
}

func (l *loop) markAwake(polledAt time.Duration) {
	l.polledAt = polledAt
	l.mutex.Lock()
	l.isSleeping = false
	l.mutex.Unlock()
}

type streamLoop[T any] struct {
	loop
	// added and released are what the loop has not seen yet. The mutex guards them.
	added    []*Stream[T]
	released []*Batch[T]

	handle func(*Batch[T])
	// streams is indexed by descriptor, and holds streamCount streams.
	streams     []*Stream[T]
	streamCount int
	// ready and hungUp hold the streams that wait for a read, and waitingCount counts the busy ones that must be read again.
	ready, hungUp fifo.Queue[*Stream[T]]
	waitingCount  int
	spareBatches  []*Batch[T]
	scratch       []byte
	spareReleased []*Batch[T]
	// ended is closed once a closing loop has no stream.
	isClosing bool
	ended     chan struct{}
	// unparked wakes the loop's own thread.
	unparked chan struct{}
}

// updateStreams takes over the streams that have been released or added, and ends all once the Poller is closed.
func (l *streamLoop[T]) updateStreams() {
	l.mutex.Lock()
	released, added, isClosed := l.released, l.added, l.isClosed
	l.released, l.added = l.spareReleased[:0], nil
	l.mutex.Unlock()
	for _, batch := range released {
		l.takeBack(batch)
	}
	l.spareReleased = released
	for _, stream := range added {
		l.register(stream)
	}
	if isClosed && !l.isClosing {
		l.isClosing = true
		l.shutDownStreams()
	}
}

func (l *streamLoop[T]) register(stream *Stream[T]) {
	descriptor := stream.descriptor
	l.streams = slices.Grow(l.streams, max(descriptor+1-len(l.streams), 0))[:max(descriptor+1, len(l.streams))]
	l.streams[descriptor] = stream
	l.streamCount++
	hasFailed := l.selector.add(descriptor) != nil
	if hasFailed {
		_ = stream.conn.Close()
	}
	l.handleEvent(descriptor, hasFailed)
}

func (l *streamLoop[T]) handleEvent(descriptor int, hasHungUp bool) {
	isSource := l.sources.handleEvent(descriptor)
	if isSource || descriptor >= len(l.streams) || l.streams[descriptor] == nil {
		return
	}
	stream := l.streams[descriptor]
	stream.conn.MarkReadable(hasHungUp)
	l.scheduleRead(stream, hasHungUp)
}

// scheduleRead makes stream part of a later batch.
func (l *streamLoop[T]) scheduleRead(stream *Stream[T], hasHungUp bool) {
	switch {
	case stream.mayHaveInput:
		return
	case stream.holdCount > 0:
		l.waitingCount++
	case hasHungUp:
		l.hungUp.Push(stream)
	default:
		l.ready.Push(stream)
	}
	stream.mayHaveInput, stream.readableAt = true, l.polledAt
}

func (l *streamLoop[T]) canRead() bool { return l.ready.Len()+l.hungUp.Len() > 0 }

// readBatch reads the next ready streams, and hands them to the handler. It reports whether one has further input.
func (l *streamLoop[T]) readBatch(hungUpCount int) (hasMoreInput bool) {
	if len(l.spareBatches) == 0 {
		l.spareBatches = append(l.spareBatches, &Batch[T]{loop: l})
	}
	batch := l.spareBatches[len(l.spareBatches)-1]
	l.spareBatches = l.spareBatches[:len(l.spareBatches)-1]
	for l.hungUp.Len() > 0 && len(batch.Streams) < hungUpCount {
		batch.Streams = append(batch.Streams, l.hungUp.Pop())
	}
	for l.ready.Len() > 0 && len(batch.Streams) < maxBatchLength {
		batch.Streams = append(batch.Streams, l.ready.Pop())
	}
	if l.scratch == nil {
		l.scratch = make([]byte, scratchBytes)
	}
	for _, stream := range batch.Streams {
		prefetch.Object(stream.Reader)
		stream.conn.PrefetchTLS()
	}
	scratch := l.scratch
	for _, stream := range batch.Streams {
		stream.holdCount = 1
		// Input that this read leaves behind waits from now on: the depth of one connection's pipeline is no overload.
		stream.ArrivedAt, stream.readableAt = ArrivalTime(stream.readableAt), l.polledAt
		var err error
		scratch, err = stream.fillReader(scratch)
		if stream.mayHaveInput {
			if err != nil {
				stream.Err = err
			}
			l.waitingCount++
			hasMoreInput = true
		}
	}
	if l.config.CountsCallers {
		l.countCallers(batch)
	}
	l.handle(batch)
	for _, stream := range batch.Streams {
		stream.Reader.EndBorrowing()
	}
	return hasMoreInput
}

func (l *streamLoop[T]) countCallers(batch *Batch[T]) {
	period, count := getPeriod(l.polledAt), 0
	for _, stream := range batch.Streams {
		if stream.countedPeriod != period {
			stream.countedPeriod = period
			count += min(stream.Reader.CountFrames(), maxCallersPerConnection)
		}
	}
	if count > 0 {
		l.config.Pace.addCallers(period, count)
	}
}

func (l *streamLoop[T]) takeBack(batch *Batch[T]) {
	for _, stream := range batch.Streams {
		l.releaseHold(stream)
	}
	clear(batch.Streams)
	batch.Streams = batch.Streams[:0]
	l.spareBatches = append(l.spareBatches, batch)
}

func (l *streamLoop[T]) releaseHold(stream *Stream[T]) {
	if stream.holdCount--; stream.holdCount > 0 {
		return
	}
	if stream.mayHaveInput {
		l.waitingCount--
	}
	stream.Reader.ReleaseIdleBuffer()
	if stream.Err != nil {
		l.remove(stream)
	} else if stream.mayHaveInput {
		l.ready.Push(stream)
	}
}

func (l *streamLoop[T]) remove(stream *Stream[T]) {
	l.streams[stream.descriptor] = nil
	l.streamCount--
	l.selector.remove(stream.descriptor)
	stream.conn.Release()
}

// shutDownStreams makes each stream reach the end of its input.
func (l *streamLoop[T]) shutDownStreams() {
	for _, stream := range l.streams {
		if stream != nil {
			_ = stream.conn.Close()
		}
	}
}
