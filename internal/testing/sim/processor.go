package sim

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/host/requestqueue"
)

// A process pays for each frame that it receives or sends. The costs are about a hundred times a real node's, so that a few
// thousand calls a second overload it. As on a real node, a rejection costs over half as much as a read.
const (
	frameCost = 250 * time.Microsecond
	byteCost  = 2500 * time.Nanosecond
	// maxIterationRequestCount is a real host's bound, scaled by about the same factor.
	maxIterationRequestCount = 8
	backgroundIterationCost  = 1
)

// processor gives a process limited CPU time. As in a real host, each iteration handles all other inputs, then a bounded
// number of requests in the order of the queue, and then flushes.
type processor struct {
	process *process
	// speed is 1 for a whole core.
	speed    float64
	inputs   []func()
	requests requestqueue.Queue[func()]
	// cost is the CPU time of the current iteration so far.
	cost   time.Duration
	isBusy bool
	// meter, if not nil, replaces frameCost, byteCost and maxIterationRequestCount.
	meter *meter
}

func newProcessor(p *process) *processor { return &processor{process: p, speed: 1} }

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

// addRequest charges the read of payload to the next iteration, which queues it for handle.
func (c *processor) addRequest(connection host.Connection, payload []byte, readCost time.Duration, handle func()) {
	request := requestqueue.Request[func()]{
		Value: handle, Payload: payload, Connection: connection, ArrivedAt: c.process.simulation.now,
		RequestSummary: api.SummarizeRequest(payload),
	}
	c.addInput(func() {
		c.chargeRead(readCost)
		isQueued := c.requests.Push(&request)
		c.process.simulation.require(isQueued, "the request queue of %s is full", c.process.machine.name)
	})
}

// chargeRead charges the part of a request's cost that a dropped one has too. Without a meter it is half of frameCost.
func (c *processor) chargeRead(meteredCost time.Duration) {
	if c.meter != nil {
		c.meter.charge(meteredCost)
	} else {
		c.cost += frameCost / 2
	}
}

// handleRequests takes the requests of one iteration from the queue.
func (c *processor) handleRequests() {
	p, s := c.process, c.process.simulation
	c.requests.StartRound(backgroundIterationCost)
	for count := 0; !p.isDead && c.requests.CanContinueRound() && c.hasRoomAfter(count); {
		request, cost := c.requests.Pop(s.now)
		if cost == 0 {
			s.counters.add("node.expired_requests", 1)
			continue
		}
		if count++; c.meter == nil {
			c.cost -= frameCost / 2 // chargeRead has charged it.
		}
		p.program.(host.QueueObserver).ObserveQueueDelay(s.now - request.ArrivedAt)
		request.Value()
	}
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
	c.handleRequests()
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
