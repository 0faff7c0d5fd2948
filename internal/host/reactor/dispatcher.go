package reactor

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host/requestqueue"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// Costs are those of package requestqueue. See journal/scheduler.md.
const (
	// maxRoundCost bounds the requests that one round passes on, and so the responses that a later one must write.
	// Half of it limited the rate of a node whose rounds take 2 ms. See journal/wide-cluster.md.
	maxRoundCost = 1024
	// backgroundRoundCost is what a round takes of background requests once no other waits.
	backgroundRoundCost = 32
	// queryCostFactor shortens the rounds of queries, because all shards are suspended while the node looks up routes.
	queryCostFactor = 16
	// maxDispatchedCost bounds the requests of one event loop in the strands, which take them in order.
	maxDispatchedCost = 4 * maxRoundCost
	// maxConnectionBytes is the size of a connection's queued requests above which it is not read. With less, one client's
	// backlog could wait in its socket, in front of its renewals, without causing a queue delay.
	maxConnectionBytes = 1 << 20
	// A connection with minFloodCount queued requests, whose next finds the queue full, is not read until half of them have
	// left. Rejecting all that it can send would take the loop's time. A client that obeys its windows has fewer.
	minFloodCount = 256
)

var queueRejection = rejection{api.Status_STATUS_OVERLOADED, errors.New("the node has too many queued requests")}

// dispatcher decides in which order the strands get the requests that one clients' loop has read.
// It belongs to that loop, which reads all its sockets in each round.
type dispatcher struct {
	server    *Server
	loopIndex int
	// collected holds the input of the present round, or is nil.
	collected *input
	queue     requestqueue.Queue[inputFrame]
	// dispatchedCost is that of the requests that the strands have yet to handle.
	dispatchedCost atomic.Int64
	// isBlocked is set while the queue waits for dispatchedCost to fall.
	isBlocked atomic.Bool
}

// getInput returns the input to which the loop appends the frames that it reads.
func (d *dispatcher) getInput() *input {
	if d.collected == nil {
		d.collected = spareInputs.Get()
	}
	return d.collected
}

// dispatch ends the reads of a round. It passes their requests on as they are, unless there are too many for one round.
func (d *dispatcher) dispatch() (hasMoreWork bool) {
	if in := d.collected; in != nil {
		d.collected = nil
		d.server.answerDirectly(in)
		if d.queue.Len() > 0 || !d.admitWhole(in) {
			d.queueFrames(in)
		}
		d.server.postInput(in)
	}
	if d.queue.Len() == 0 {
		return false
	}
	d.isBlocked.Store(true)
	if d.dispatchedCost.Load() >= maxDispatchedCost {
		return false
	}
	d.isBlocked.Store(false)
	d.server.postInput(d.takeRound())
	return d.queue.Len() > 0
}

// admitWhole returns true, and charges in, if its requests need not wait.
func (d *dispatcher) admitWhole(in *input) bool {
	cost, limit := 0, min(maxRoundCost, maxDispatchedCost-int(d.dispatchedCost.Load()))
	for index := range in.frames {
		if cost >= limit {
			return false
		}
		f := &in.frames[index]
		f.operation = findTimedOperation(f.payload)
		cost += requestqueue.GetCost(f.payload, index == 0 || in.frames[index-1].id != f.id) + d.server.requestTimes.getCost(f.operation)
	}
	d.charge(in, cost)
	return true
}

func (d *dispatcher) charge(in *input, cost int) {
	in.dispatcher, in.cost = d, int64(cost)
	d.dispatchedCost.Add(in.cost)
}

// release follows the handling of an input with cost. Any thread may call it.
func (d *dispatcher) release(cost int64) {
	if d.dispatchedCost.Add(-cost) < maxDispatchedCost && d.isBlocked.Swap(false) {
		d.server.clientPoller.Post(d.loopIndex, d)
	}
}

// Run implements eventloop.Task. It starts a further round.
func (d *dispatcher) Run(*[]*transport.Outbox) (hasMoreWork bool) { return true }

// queueFrames moves the requests of in to the queue. Those that the server answers itself stay.
func (d *dispatcher) queueFrames(in *input) {
	remaining := in.frames[:0]
	for _, f := range in.frames {
		if f.rejection != nil || !d.queueFrame(f) {
			if f.rejection == nil {
				f.rejection = &queueRejection
			}
			remaining = append(remaining, f)
		}
	}
	clear(in.frames[len(remaining):])
	in.frames = remaining
	for _, batch := range in.batches {
		for _, stream := range batch.Streams {
			if stream.Value.hasQueuedTooMuch() {
				stream.Value.suspended = stream
				stream.Suspend()
			}
		}
	}
}

func (d *dispatcher) queueFrame(f inputFrame) (isQueued bool) {
	request := requestqueue.Request[inputFrame]{
		Payload: f.payload, Connection: f.id, ArrivedAt: time.Duration(f.arrivedAt), RequestSummary: api.SummarizeRequest(f.payload),
	}
	if f.caller != nil {
		request.Scope = f.caller.GetScope(request.Scope)
	}
	f.operation, f.payload, f.input = findTimedOperation(f.payload), nil, nil
	request.Value = f
	isQueued = d.queue.Push(&request)
	switch client := f.connection; {
	case client == nil:
	case isQueued:
		client.queuedBytes, client.queuedCount = client.queuedBytes+getQueuedBytes(request.Payload), client.queuedCount+1
	case client.queuedCount >= minFloodCount && client.identity.getConnectionCost() > 0: // A gateway serves other tenants too.
		client.resumeCount = client.queuedCount / 2
	}
	return isQueued
}

// takeRound removes the requests for one round from the queue. It drops those whose callers have stopped waiting.
func (d *dispatcher) takeRound() *input {
	in, now := spareInputs.Get(), time.Duration(eventloop.GetCurrentArrivalTime())
	totalCost, expiredCount := 0, uint64(0)
	getTimeCost := func(f inputFrame) int { return d.server.requestTimes.getCost(f.operation) }
	for d.queue.StartRound(backgroundRoundCost); totalCost < maxRoundCost && d.queue.CanContinueRound(); {
		request, cost := d.queue.PopWithCost(now, getTimeCost)
		if request.IsQuery {
			cost *= queryCostFactor
		}
		f, client := request.Value, request.Value.connection
		switch {
		case cost == 0:
			expiredCount++
		case client == nil || !client.isRejected.Load():
			start := len(in.copies)
			in.copies = append(in.copies, request.Payload...)
			f.payload, f.input = in.copies[start:len(in.copies):len(in.copies)], in
			in.frames, totalCost = append(in.frames, f), totalCost+cost
		}
		if client != nil {
			client.removeQueuedRequest(getQueuedBytes(request.Payload))
		}
	}
	if expiredCount > 0 {
		d.server.updateStats(func(stats *Stats) { stats.ExpiredRequestCount += expiredCount })
	}
	d.charge(in, totalCost)
	return in
}

// getQueuedBytes returns what payload counts toward maxConnectionBytes. One that stays in its reader's buffer must stop
// the reads.
func getQueuedBytes(payload []byte) int {
	if len(payload) > requestqueue.MaxCopiedBytes {
		return maxConnectionBytes + 1
	}
	return len(payload)
}

func (client *connection) hasQueuedTooMuch() bool {
	return client.queuedBytes > maxConnectionBytes || client.resumeCount > 0
}

func (client *connection) removeQueuedRequest(byteCount int) {
	client.queuedBytes, client.queuedCount = client.queuedBytes-byteCount, client.queuedCount-1
	if client.queuedCount <= client.resumeCount {
		client.resumeCount = 0
	}
	if client.suspended != nil && !client.hasQueuedTooMuch() {
		client.suspended.Resume()
		client.suspended = nil
	}
}
