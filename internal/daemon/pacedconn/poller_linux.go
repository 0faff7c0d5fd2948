package pacedconn

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// acceptsPerWait is the number of connections that a listener accepts for each pass through the Queue.
	acceptsPerWait = 16
	// flushesPerGoroutine divides the writes of a large round among the cores.
	flushesPerGoroutine = 128
	// maxWaitDuration bounds a wait for events, so that a pause of the process shows as a long gap between two polls.
	maxWaitDuration = 50 * time.Millisecond
	// minPauseDuration is the shortest gap that counts toward the age of input. It exceeds two waits.
	minPauseDuration = 150 * time.Millisecond
)

// Poller watches connections with its own epoll instance, and passes those with input to a Queue.
//
// While many connections are active it works in rounds: it writes all output of the last interval, and then releases
// all input. Their calls then share the wake-ups of threads, and those of one connection share its system calls.
type Poller struct {
	queue    *Queue
	selector *selector
	pace     *pace
	stopped  chan struct{}
	// inputs is the memory for the input of one round.
	inputs []input
	// polledAt precedes every event that the selector has not yet returned.
	polledAt time.Time

	mutex       sync.Mutex
	connections map[int]*conn
	// unflushed lists the connections whose output waits for the next round. holdsOutput is set if that is scheduled.
	unflushed   []*conn
	holdsOutput bool
	isClosed    bool
}

// NewPoller starts a Poller. The caller must call Close.
func NewPoller(queue *Queue) (*Poller, error) {
	return newPoller(queue, &pace{intervalPerConnection: intervalPerConnection})
}

func newPoller(queue *Queue, rounds *pace) (*Poller, error) {
	sockets, err := newSelector()
	if err != nil {
		return nil, err
	}
	p := &Poller{queue: queue, selector: sockets, pace: rounds, stopped: make(chan struct{}), connections: map[int]*conn{}}
	p.polledAt = time.Now()
	go p.runRounds()
	return p, nil
}

// GetInterval returns the time between two rounds, or 0 if there are none.
func (p *Poller) GetInterval() time.Duration { return p.pace.getInterval() }

// Close closes the remaining connections, and stops the Poller.
func (p *Poller) Close() error {
	p.mutex.Lock()
	wasClosed, connections := p.isClosed, slices.Collect(maps.Values(p.connections))
	p.isClosed = true
	p.mutex.Unlock()
	if wasClosed {
		return net.ErrClosed
	}
	p.selector.leaveRuntime(true)
	<-p.stopped
	for _, c := range connections {
		c.abort()
	}
	return p.selector.close()
}

func (p *Poller) runRounds() {
	defer close(p.stopped)
	for origin := time.Now(); ; {
		startedAt := time.Since(origin)
		interval := p.pace.startRound(startedAt, p.queue.GetDelay())
		isClosed := p.flushOutput(interval > 0)
		if isClosed {
			return
		}
		if interval == 0 {
			p.queueInput(p.selector.waitForEvents(), origin.Add(startedAt))
			continue
		}
		events := p.selector.pollEvents()
		p.queueInput(events, origin.Add(startedAt))
		if len(events) < maxEventCount {
			time.Sleep(startedAt + interval - time.Since(origin))
		}
	}
}

// queueInput passes events to their connections. An event of a closed socket can reach the next one with its descriptor,
// which then finds no input. pollStart precedes the poll that has returned events.
func (p *Poller) queueInput(events []unix.EpollEvent, pollStart time.Time) {
	earliestTime := time.Now()
	if earliestTime.Sub(p.polledAt) >= minPauseDuration {
		earliestTime = p.polledAt
	}
	if len(events) < maxEventCount {
		p.polledAt = pollStart
	}
	for _, event := range events {
		p.mutex.Lock()
		c := p.connections[int(event.Fd)]
		p.mutex.Unlock()
		needsQueuing := c != nil && c.handleEvents(event.Events, earliestTime)
		if !needsQueuing {
			continue
		}
		p.pace.countConnection(&c.countedPeriod)
		if event.Events&hangUpEvents != 0 {
			p.inputs = append(p.inputs, newClosingInput(c))
		} else {
			p.inputs = append(p.inputs, c.newInput(c))
		}
	}
	if len(p.inputs) > 0 {
		p.queue.addInput(p.inputs...)
	}
	clear(p.inputs)
	p.inputs = p.inputs[:0]
}

// flushOutput writes what the connections hold, and sets whether they hold further output.
func (p *Poller) flushOutput(holdsOutput bool) (isClosed bool) {
	p.mutex.Lock()
	unflushed, isClosed := p.unflushed, p.isClosed
	p.unflushed, p.holdsOutput = make([]*conn, 0, len(unflushed)), holdsOutput && !isClosed
	p.mutex.Unlock()
	for ; len(unflushed) > flushesPerGoroutine; unflushed = unflushed[flushesPerGoroutine:] {
		go flushConnections(unflushed[:flushesPerGoroutine])
	}
	flushConnections(unflushed)
	return isClosed
}

func flushConnections(connections []*conn) {
	for _, c := range connections {
		c.flushOutput()
	}
}

// scheduleFlush reports whether a round will call c.flushOutput.
func (p *Poller) scheduleFlush(c *conn) bool {
	if p.GetInterval() == 0 {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holdsOutput {
		p.unflushed = append(p.unflushed, c)
	}
	return p.holdsOutput
}

// adoptConnection closes accepted, and returns a connection on the same socket.
func (p *Poller) adoptConnection(accepted *net.TCPConn) (net.Conn, error) {
	defer accepted.Close()
	transport.ReplaceLocalBBR(accepted)
	raw, _ := accepted.SyscallConn() // It fails only for a nil connection.
	c := newConn(p, accepted)
	var duplicateErr error
	err := raw.Control(func(descriptor uintptr) { c.descriptor, duplicateErr = transport.DuplicateDescriptor(int(descriptor)) })
	if err != nil || duplicateErr != nil {
		return nil, errors.Join(err, duplicateErr)
	}
	c.recordHandshake()
	if err := p.addConnection(c); err != nil {
		_ = unix.Close(c.descriptor)
		return nil, err
	}
	return c, nil
}

func (p *Poller) addConnection(c *conn) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return net.ErrClosed
	}
	err := p.selector.addSocket(c.descriptor)
	if err == nil {
		p.connections[c.descriptor] = c
	}
	return err
}

// removeConnection must precede the close of descriptor.
func (p *Poller) removeConnection(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, descriptor)
}

// WrapListener returns a listener whose connections the Poller serves. listener must return TCP connections.
// Only one goroutine may call Accept.
func (p *Poller) WrapListener(listener net.Listener) net.Listener {
	return &pacedListener{Listener: listener, poller: p}
}

type pacedListener struct {
	net.Listener
	poller      *Poller
	acceptCount int
}

func (l *pacedListener) Accept() (net.Conn, error) {
	l.acceptCount++
	if l.acceptCount%acceptsPerWait == 0 {
		l.poller.queue.NewFlow().WaitForTurn()
	}
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.poller.adoptConnection(accepted.(*net.TCPConn))
}
