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
	// maxBatchLength bounds a batch's streams without priority, and so the wait of one with priority. Each stream that had
	// more input when it was released adds one, since a few busy ones would otherwise delay all others.
	maxBatchLength = 32
	// maxExtraPriorityCount streams with priority do not count toward maxBatchLength. They mostly have one frame each,
	// so short batches would barely keep up with their arrival rate. See journal/one-machine-figures.md.
	maxExtraPriorityCount = 96
	// maxHungUpCount bounds those whose remote side has closed. A close costs several reads, and clients can exit together.
	maxHungUpCount = 2
	// maxBacklogFrameCount bounds the unreleased frames that a loop with a backlog has read from streams without priority.
	// The handler takes frames in order, so one with priority waits for all of them.
	maxBacklogFrameCount = 1024
	// framesPerRead frames cost about as much as the system calls for one stream.
	framesPerRead = 16
	// scratchBytes is the size of the buffer that the readers of a batch borrow.
	scratchBytes = 4 * frame.MaxBorrowedBytes
)

// loop is the part of an event loop that does not depend on its streams' values.
type loop struct {
	selector *selector
	config   PollerConfig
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
	ready             fifo.PriorityQueue[*Stream[T]]
	hungUp            fifo.Queue[*Stream[T]]
	waitingCount      int
	backlogFrameCount int
	// resumedCount counts the released streams that have joined ready since the last batch, unless that left others.
	resumedCount  int
	spareBatches  []*Batch[T]
	scratch       []byte
	spareReleased []*Batch[T]
	// hasEnded is set, and ended is closed, once a closing loop has no stream.
	isClosing, hasEnded bool
	ended               chan struct{}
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

// handleEvent ignores a descriptor of another loop.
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
	case stream.isBusy:
		l.waitingCount++
	case hasHungUp:
		l.hungUp.Push(stream)
	default:
		l.ready.Push(stream, stream.HasPriority)
	}
	stream.mayHaveInput, stream.readableAt = true, l.polledAt
}

func (l *streamLoop[T]) canRead() bool { return l.ready.Len()+l.hungUp.Len() > 0 }

// readBatch reads the next ready streams, and hands them to the handler. It reports whether one has further input.
func (l *streamLoop[T]) readBatch() (hasMoreInput bool) {
	if len(l.spareBatches) == 0 {
		l.spareBatches = append(l.spareBatches, &Batch[T]{loop: l})
	}
	batch := l.spareBatches[len(l.spareBatches)-1]
	l.spareBatches = l.spareBatches[:len(l.spareBatches)-1]
	batch.Streams = append(batch.Streams, l.hungUp.Items()[:min(l.hungUp.Len(), maxHungUpCount)]...)
	l.hungUp.Drop(len(batch.Streams))
	extraCount := 0
	for l.ready.Len() > 0 && len(batch.Streams) < maxBatchLength+l.resumedCount+extraCount {
		stream := l.ready.Pop()
		batch.Streams = append(batch.Streams, stream)
		if stream.HasPriority {
			extraCount = min(extraCount+1, maxExtraPriorityCount)
		}
	}
	l.resumedCount = 0
	if l.scratch == nil {
		l.scratch = make([]byte, scratchBytes)
	}
	for _, stream := range batch.Streams {
		prefetch.Object(stream.Reader)
		stream.conn.PrefetchTLS()
	}
	scratch := l.scratch
	for _, stream := range batch.Streams {
		stream.isBusy = true
		// Input that this read leaves behind waits from now on: the depth of one connection's pipeline is no overload.
		stream.ArrivedAt, stream.readableAt = ArrivalTime(stream.readableAt), l.polledAt
		var err error
		scratch, err = stream.fillReader(scratch)
		if l.ready.Len() > 0 {
			l.chargeFrames(batch, stream)
		}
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

func (l *streamLoop[T]) chargeFrames(batch *Batch[T], stream *Stream[T]) {
	frameCount := stream.Reader.CountFrames()
	l.ready.Charge(frameCount/framesPerRead, stream.HasPriority)
	if !stream.HasPriority {
		batch.backlogFrameCount += frameCount
		l.addBacklogFrames(frameCount)
	}
}

func (l *streamLoop[T]) addBacklogFrames(count int) {
	l.backlogFrameCount += count
	l.ready.IsOrdinaryPaused = l.backlogFrameCount > maxBacklogFrameCount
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
	l.addBacklogFrames(-batch.backlogFrameCount)
	batch.backlogFrameCount = 0
	for _, stream := range batch.Streams {
		stream.isBusy = false
		if stream.mayHaveInput {
			l.waitingCount--
		}
		stream.Reader.ReleaseIdleBuffer()
		if stream.Err != nil {
			l.remove(stream)
		} else if stream.mayHaveInput {
			if l.resumedCount == l.ready.Len() {
				l.resumedCount++
			}
			l.ready.Push(stream, stream.HasPriority)
		}
	}
	clear(batch.Streams)
	batch.Streams = batch.Streams[:0]
	l.spareBatches = append(l.spareBatches, batch)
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
