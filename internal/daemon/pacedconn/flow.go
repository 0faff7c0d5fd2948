package pacedconn

import (
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host/requestqueue"
)

const (
	// probationDuration is the time for which a connection must be served, without a late turn in the Queue, until it
	// is established.
	probationDuration = 2 * time.Second
	// probationCost gives the connections of a tenant that are not established an eighth as many turns as its others.
	probationCost = 28
	// A turn is late with a probability that rises from 0 to 1 as its wait passes from minLateWait to maxLateWait.
	// With one limit, all clients would pause together, and leave the node idle. Both are halved unless the connection
	// is established.
	minLateWait = 500 * time.Millisecond
	maxLateWait = 1500 * time.Millisecond
	// minContendedWait is the delay of the Queue from which connections are read in short turns.
	minContendedWait = 10 * time.Millisecond
)

// A rejection asks for minPause, plus twice the duration of the overload so far.
const (
	minPause = time.Second
	maxPause = 2 * time.Second
	// maxLongPause is for the clients of a flood that keep sending while they wait.
	maxLongPause = 10 * time.Second
)

// These are tenants of the Queue for connections whose identity is unknown or no longer matters.
const (
	newScope uint64 = iota + 1
	closingScope
)

// stage orders a connection's states by their precedence in the Queue.
type stage uint8

const (
	stageNew stage = iota
	stageProbation
	stageEstablished
	stageHolder
)

// Flow is one connection's state in a Queue. Its next call is unknown until it is read, so its earlier calls decide
// its class and its tenant. It is safe for concurrent use.
type Flow struct {
	// queue is nil if the connection's input never waits.
	queue *Queue

	mutex sync.Mutex
	stage stage
	scope uint64
	// probationAt is the time of the first call, or the end of the last pause, on the clock of queue.
	probationAt time.Duration
	isLate      bool
}

func (f *Flow) getFlow() *Flow { return f }

// FindFlow returns the Flow of connection, or of the connection below its NetConn methods.
// For a connection without a Poller it returns one that never waits.
func FindFlow(connection net.Conn) *Flow {
	if layer, exists := FindLayer[interface{ getFlow() *Flow }](connection); exists {
		return layer.getFlow()
	}
	return &Flow{}
}

// RecordCall applies to the input that arrives afterwards. scope identifies the caller's tenant. startsTTL is set for a
// call that acquires or renews a lease.
func (f *Flow) RecordCall(scope uint64, startsTTL bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scope = scope
	switch {
	case startsTTL:
		f.stage = stageHolder
	case f.queue == nil:
	case f.stage == stageNew:
		f.stage, f.probationAt = stageProbation, f.queue.readClock()
	case f.stage == stageProbation && f.queue.readClock()-max(f.probationAt, time.Duration(f.queue.lateAt.Load())) >= probationDuration:
		f.stage = stageEstablished
	}
}

// HoldsLeases reports whether the connection has acquired or renewed a lease since its last rejected call.
func (f *Flow) HoldsLeases() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.stage == stageHolder
}

// IsLate reports whether the input that is being read has waited so long that its calls should be rejected.
func (f *Flow) IsLate() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isLate
}

// RecordRejection takes the class of renewals from the connection, and returns the pause that its client is asked for.
// With mayPauseLong, that is long for a connection that is not established. It requires a late turn.
func (f *Flow) RecordRejection(scope uint64, mayPauseLong bool) (pause time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scope, f.stage = scope, min(max(f.stage, stageProbation), stageEstablished)
	now, limit := f.queue.readClock(), maxPause
	if mayPauseLong && f.stage == stageProbation {
		limit = maxLongPause
	}
	pause = min(minPause+2*(now-time.Duration(f.queue.overloadedAt.Load())), limit)
	pause -= rand.N(pause / 3)
	f.probationAt = now + pause
	return pause
}

// IsContended reports whether other input waits, so that the connection should be read in short turns.
func (f *Flow) IsContended() bool { return f.queue != nil && f.queue.GetDelay() >= minContendedWait }

// WaitForTurn blocks for as long as further input of the connection would.
func (f *Flow) WaitForTurn() {
	if f.queue != nil {
		released := make(channelWaiter)
		f.queue.addInput(f.newInput(released))
		<-released
	}
}

// channelWaiter is closed by its release.
type channelWaiter chan struct{}

func (w channelWaiter) release() { close(w) }

func (f *Flow) newInput(waiting waiter) input {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	added := input{Value: turn{f, waiting}, RequestSummary: api.RequestSummary{Scope: f.scope, Class: api.RequestClass_REQUEST_CLASS_CALL}}
	switch f.stage {
	case stageNew:
		added.Scope, added.ExtraCost = newScope, probationCost
	case stageProbation:
		added.Scope, added.ExtraCost = ^f.scope, probationCost
	case stageEstablished:
	case stageHolder:
		added.Class = api.RequestClass_REQUEST_CLASS_RENEWAL
	}
	return added
}

// newClosingInput is for a connection that its client has closed. Thousands at once delay no new connection.
func newClosingInput(waiting waiter) input {
	return input{
		Value: turn{waiter: waiting}, ExtraCost: probationCost,
		RequestSummary: api.RequestSummary{Scope: closingScope, Class: api.RequestClass_REQUEST_CLASS_CALL},
	}
}

// startTurn follows a wait in the Queue.
func (f *Flow) startTurn(wait time.Duration) (isLate bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.stage < stageEstablished {
		wait *= 2
	}
	f.isLate = wait > minLateWait && wait > minLateWait+rand.N(maxLateWait-minLateWait)
	return f.isLate
}

// turn is the value of an input. Its flow is nil if its wait is no sign of an overload.
type turn struct {
	flow   *Flow
	waiter waiter
}

type input = requestqueue.Request[turn]
