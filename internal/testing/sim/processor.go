package sim

import (
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/fifo"
)

// A process pays for each frame that it receives or sends. The costs are about a hundred times a real node's, so that a few
// thousand calls a second overload it. As on a real node, a rejection costs over half as much as a read.
const (
	frameCost = 250 * time.Microsecond
	byteCost  = 2500 * time.Nanosecond
	// maxIterationRequestCount is a real host's bound, scaled by about the same factor.
	maxIterationRequestCount = 8
)

// processor gives a process limited CPU time. As in a real host, each iteration handles all other inputs, then a bounded
// number of requests by the priority of their connections, and then flushes.
type processor struct {
	process *process
	// speed is 1 for a whole core.
	speed      float64
	inputs     []func()
	requests   fifo.PriorityQueue[queuedRequest]
	priorities map[host.Connection]*host.ConnectionPriority
	// cost is the CPU time of the current iteration so far.
	cost   time.Duration
	isBusy bool
	// meter, if not nil, replaces frameCost, byteCost and maxIterationRequestCount.
	meter *meter
}

type queuedRequest struct {
	arrivedAt time.Duration
	handle    func()
}

func newProcessor(p *process) *processor {
	return &processor{process: p, speed: 1, priorities: map[host.Connection]*host.ConnectionPriority{}}
}

// limitCPU sets the speed of every node's running process.
func (s *simulation) limitCPU(speed float64) {
	s.log("the nodes get %v of a core", speed)
	for _, m := range s.nodes {
		if m.process.processor == nil {
			m.process.processor = newProcessor(m.process)
		}
		m.process.processor.speed = speed
	}
}

// chargeFrame does nothing on a nil processor, which stands for unlimited CPU time.
func (c *processor) chargeFrame(payload []byte) {
	switch {
	case c == nil:
	case c.meter != nil:
		c.meter.charge(time.Duration(len(payload)) * c.meter.costs.frameByte)
	default:
		c.cost += frameCost + time.Duration(len(payload))*byteCost
	}
}

func (c *processor) addInput(input func()) {
	c.inputs = append(c.inputs, input)
	c.scheduleIteration()
}

func (c *processor) addRequest(connection host.Connection, payload []byte, handle func()) {
	priority := c.getPriority(connection)
	c.requests.Push(queuedRequest{c.process.simulation.now, handle}, priority.IsHigh())
	priority.ObserveRequest(payload)
	c.scheduleIteration()
}

func (c *processor) getPriority(connection host.Connection) *host.ConnectionPriority {
	if c.priorities[connection] == nil {
		c.priorities[connection] = &host.ConnectionPriority{}
	}
	return c.priorities[connection]
}

func (c *processor) scheduleIteration() {
	if !c.isBusy {
		c.isBusy = true
		c.process.simulation.schedule(0, c.runIteration)
	}
}

func (c *processor) runIteration() {
	p, s := c.process, c.process.simulation
	if p.isDead || len(c.inputs)+c.requests.Len()+c.meter.countHandshakeSteps() == 0 {
		c.isBusy = false
		return
	}
	if p.isPaused {
		s.schedule(host.TickInterval, c.runIteration)
		return
	}
	inputs, hasInput := c.inputs, len(c.inputs)+c.requests.Len() > 0
	c.inputs, c.cost = nil, 0
	for _, input := range inputs {
		if !p.isDead {
			input()
		}
	}
	for count := 0; !p.isDead && c.requests.Len() > 0 && c.hasRoomAfter(count); count++ {
		request := c.requests.Pop()
		p.program.(host.QueueObserver).ObserveQueueDelay(s.now - request.arrivedAt)
		request.handle()
	}
	if hasInput {
		p.flush()
	}
	if c.meter != nil {
		c.meter.finishIteration()
	}
	s.schedule(c.getElapsedTime(), c.runIteration)
}

// hasRoomAfter reports whether an iteration that has handled requestCount requests takes another.
func (c *processor) hasRoomAfter(requestCount int) bool {
	if c.meter != nil {
		return requestCount == 0 || requestCount < c.meter.costs.maxRequestCount && c.getElapsedTime() < maxRequestDuration
	}
	return requestCount < maxIterationRequestCount
}

func (c *processor) getElapsedTime() time.Duration { return time.Duration(float64(c.cost) / c.speed) }
