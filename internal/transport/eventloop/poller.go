// Package eventloop reads and writes many connections on a few threads, with epoll.
package eventloop

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

var errPollerClosed = errors.New("the poller is closed")

// Stream is a connection that a Poller reads.
type Stream[T any] struct {
	// Value is the argument of Add.
	Value  T
	Reader *frame.Reader
	// Err is the reason for which the input has ended. The Poller closes the connection after the batch is released.
	Err error
	// ArrivedAt precedes the input of the last read.
	ArrivedAt ArrivalTime

	loop       *streamLoop[T]
	conn       *transport.Conn
	descriptor int
	// holdCount is not 0 while the stream is busy: in a batch that has not been released, or suspended. mayHaveInput is
	// cleared by a read that exhausts the input. Both belong to the event loop.
	holdCount    int
	mayHaveInput bool
	// readableAt is the start of the stream's wait for a read.
	readableAt time.Duration
	// countedPeriod is the last period in which the Pace has counted the stream.
	countedPeriod int64
}

// Suspend keeps a stream that is in a batch from being read, also after the batch's release, until Resume.
// Only its event loop may call them.
func (s *Stream[T]) Suspend() { s.holdCount++ }

// Resume reverts Suspend.
func (s *Stream[T]) Resume() { s.loop.releaseHold(s) }

// Read collects all available input that fits, since the TLS layer returns one record at a time.
func (s *Stream[T]) Read(buffer []byte) (int, error) {
	total := 0
	for total < len(buffer) {
		count, err := s.conn.ReadAvailable(buffer[total:])
		total += count
		if err != nil {
			s.mayHaveInput = !errors.Is(err, frame.ErrWouldBlock)
			return total, err
		}
	}
	return total, nil
}

// fillReader reads until a frame is complete or the input is exhausted. A batch can wait long for its handler, so a large
// frame must not need one batch for each growth of the buffer. It returns the unused part of scratch.
func (s *Stream[T]) fillReader(scratch []byte) (rest []byte, err error) {
	rest, err = s.Reader.FillBorrowing(scratch)
	for err == nil && s.mayHaveInput && s.Reader.NeedsFill() {
		s.Reader.EndBorrowing()
		err = s.Reader.Fill()
	}
	return rest, err
}

// Batch holds streams whose readers have new input, or whose Err is set.
type Batch[T any] struct {
	Streams []*Stream[T]
	loop    *streamLoop[T]
}

// Release gives the streams back to their event loop.
func (b *Batch[T]) Release() {
	l := b.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.released = append(l.released, b)
	if l.needsRelease {
		l.wakeLocked()
	}
}

// PollerConfig holds the settings of a Poller.
type PollerConfig struct {
	LoopCount int
	// Pace, if set, spaces the rounds of the loops. Several Pollers can share it.
	Pace *Pace
	// GetInterval, if set, replaces the Pace's interval while that is positive. It takes the number of active threads.
	GetInterval func(activeCount int) time.Duration
	// CountsCallers makes the input of this Poller determine the Pace.
	CountsCallers bool
	// Cores, if set, keeps the busy threads of all Pollers that share it on separate cores.
	Cores *CoreTable
	// EndInput, if set, is called in every round of each loop, after it has read all its sockets. It works like Task.Run.
	EndInput func(loopIndex int) (hasMoreWork bool)
	// RunWork, if set, is called in every round of each thread, between input and output. It works like Task.Run.
	RunWork func(share Share) (hasMoreWork bool)
}

// Poller reads many connections with a few event loops, and needs neither a goroutine for each nor a failed read
// after each message. It works on Linux only.
type Poller[T any] struct {
	loops    []*streamLoop[T]
	addCount atomic.Uint64
}

// NewPoller starts the event loops. Each passes its batches to handle, which must take all complete frames and not block.
// The batch can be released later, by another goroutine. Meanwhile the loop serves its other connections.
func NewPoller[T any](config PollerConfig, handle func(*Batch[T])) (*Poller[T], error) {
	p, err := openLoops(config, handle)
	if err != nil {
		return nil, err
	}
	for index := range p.loops {
		startPool(p.loops[index:index+1], nil)
	}
	return p, nil
}

// NewPollerPool is NewPoller for loops that share their threads. It also returns a Poller with one further loop, which
// every thread serves in each paced round, and whose input is not for EndInput or the Pace.
func NewPollerPool[T any](config PollerConfig, handle func(*Batch[T])) (divided, common *Poller[T], err error) {
	if divided, err = openLoops(config, handle); err != nil {
		return nil, nil, err
	}
	if common, err = openLoops(PollerConfig{LoopCount: 1, Pace: config.Pace}, handle); err != nil {
		divided.closeSelectors()
		return nil, nil, err
	}
	startPool(divided.loops, common.loops[0])
	return divided, common, nil
}

func openLoops[T any](config PollerConfig, handle func(*Batch[T])) (*Poller[T], error) {
	config.Pace = cmp.Or(config.Pace, &Pace{})
	if config.GetInterval == nil {
		config.GetInterval = func(int) time.Duration { return config.Pace.GetInterval() }
	}
	p := &Poller[T]{}
	for index := range config.LoopCount {
		opened, err := newSelector()
		if err != nil {
			p.closeSelectors()
			return nil, err
		}
		p.loops = append(p.loops, &streamLoop[T]{
			loop:   loop{selector: opened, config: config, index: index, polledAt: readClock()},
			handle: handle, ended: make(chan struct{}), unparked: make(chan struct{}, 1),
		})
	}
	return p, nil
}

func (p *Poller[T]) closeSelectors() {
	for _, l := range p.loops {
		l.selector.close()
	}
}

// Add makes an event loop read conn through reader, which may hold buffered input, and write outbox for TransmitAll.
// No goroutine may be reading conn. After an error the caller closes it.
func (p *Poller[T]) Add(conn *transport.Conn, reader *frame.Reader, outbox *transport.Outbox, value T) error {
	return p.AddTo(p.ChooseLoop(), conn, reader, outbox, value)
}

// ChooseLoop returns the index of each event loop in turn.
func (p *Poller[T]) ChooseLoop() int { return int(p.addCount.Add(1) % uint64(len(p.loops))) }

// AddTo is Add with a choice of the event loop.
func (p *Poller[T]) AddTo(loopIndex int, conn *transport.Conn, reader *frame.Reader, outbox *transport.Outbox, value T) error {
	l := p.loops[loopIndex]
	descriptor, err := conn.Detach()
	if err != nil {
		return err
	}
	stream := &Stream[T]{Value: value, Reader: reader, loop: l, conn: conn, descriptor: descriptor}
	reader.SetSource(stream)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		conn.Release()
		return errPollerClosed
	}
	outbox.SetTransmitter(&l.loop)
	l.added = append(l.added, stream)
	l.wakeLocked()
	return nil
}

// Task is work for an event loop.
type Task interface {
	// Run must not block. It appends the outboxes that the loop is to transmit to due.
	// With hasMoreWork, the next round starts without a pause.
	Run(due *[]*transport.Outbox) (hasMoreWork bool)
}

// Post makes an event loop run task, unless the Poller is closed first.
func (p *Poller[T]) Post(loopIndex int, task Task) {
	l := p.loops[loopIndex]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = append(l.tasks, task)
	l.wakeLocked()
}

// Close ends every stream, and waits for the event loops.
func (p *Poller[T]) Close() {
	for _, l := range p.loops {
		l.mutex.Lock()
		l.isClosed = true
		l.wakeLocked()
		l.mutex.Unlock()
	}
	for _, l := range p.loops {
		<-l.ended
	}
}

// Wake makes a loop that waits for work run a round.
func (p *Poller[T]) Wake(loopIndex int) { p.Post(loopIndex, taskFunc(func() {})) }
