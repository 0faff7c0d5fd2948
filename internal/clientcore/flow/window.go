package flow

import "time"

// journal/pauses.md has the reasons for these values.
const (
	// overloadLatency is the delay above which an answer shows a queue that the node cannot see or does not report.
	overloadLatency = 300 * time.Millisecond
	// A window is sized for targetLatency, because the path may only have become longer, or for sheddingLatency once calls
	// are being shed.
	targetLatency   = 500 * time.Millisecond
	sheddingLatency = 200 * time.Millisecond
	// minWindow is the number of calls beyond which a batch saves little more.
	minWindow = 32
	// backlogAge is the age from which a call belongs to the backlog of an outage. A failover ends sooner.
	backlogAge = time.Second
	// throttleLifetime is the time for which a sign of overload counts.
	throttleLifetime = 2 * time.Second
)

// window bounds the attempts in flight to one owner. A node reads each connection in order and does not count the depth of
// its pipeline as delay, so only the client can keep its renewals from queueing behind its other calls.
type window struct {
	// size is 0 while there is no limit.
	size int
	// inFlightCount counts the active attempts after number answeredNumber, which is the last with an outcome.
	// Earlier ones wait for something else than the node's attention, or are lost.
	inFlightCount, sentCount, answeredNumber int
	sentAt, fullAt                           time.Duration
	// externalDelay is the part of the delay that a smaller window would not avoid.
	externalDelay time.Duration
}

func (w *window) isFull() bool { return w.size != 0 && w.inFlightCount >= w.size }

// getOpenTime lets a full window admit one call for each timeout, because its attempts may never be answered.
func (w *window) getOpenTime(timeout time.Duration) time.Duration {
	if w.isFull() {
		return w.sentAt + timeout
	}
	return 0
}

// restart sets a limit if there is none. All clients have a backlog after an outage, which would otherwise reach the owner at once.
func (w *window) restart(now time.Duration) {
	if w.size == 0 {
		w.size, w.fullAt = w.inFlightCount+minWindow, now
	}
}

func (w *window) addAttempt(call *Entry, now time.Duration) {
	w.sentCount++
	w.inFlightCount++
	w.sentAt, call.attemptNumber, call.queuedCount = now, w.sentCount, w.inFlightCount
	if w.isFull() {
		w.fullAt = now
	}
}

func (w *window) removeAttempt(call *Entry) {
	if call.attemptNumber > w.answeredNumber {
		w.inFlightCount--
	}
}

// adjust takes the outcome of call, which has queued for delay.
// The size at most doubles in a round trip, because the first answers do not show the load of the other clients yet.
func (w *window) adjust(call *Entry, delay, target, now time.Duration) {
	w.answeredNumber = max(w.answeredNumber, call.attemptNumber)
	w.inFlightCount = min(w.inFlightCount, w.sentCount-w.answeredNumber)
	if delay > target+w.externalDelay {
		// The delay has grown with the queue, so its onset may have been only a stall.
		w.externalDelay = min(w.externalDelay, targetLatency)
	}
	// Beyond targetLatency, the external delay counts as distance. As a part of the target it would slow the growth.
	distance := max(w.externalDelay-targetLatency, 0)
	previousSize := w.size
	w.resize(call.queuedCount, delay-distance, target, now)
	if previousSize != 0 {
		w.size = min(w.size, previousSize+1)
	}
}

// resize scales the queuedCount attempts that have taken delay to those that take target (Little's law).
func (w *window) resize(queuedCount int, delay, target, now time.Duration) {
	target += min(w.externalDelay, targetLatency)
	size := max(int(time.Duration(queuedCount)*target/max(delay, time.Millisecond)), minWindow)
	switch {
	case delay <= overloadLatency && (w.size == 0 || now-w.fullAt >= throttleLifetime):
		w.size = 0
	case delay > target:
		w.size = size
	default:
		w.size = max(w.size, size)
	}
}

// observeExternalDelay takes an answer to queuedCount attempts. The smallest window cannot cause a long delay,
// unless the node is overloaded by all its clients together, and then it asks for a pause.
func (w *window) observeExternalDelay(queuedCount int, delay, pause time.Duration) {
	switch {
	case pause != 0 || delay < sheddingLatency/2:
		w.externalDelay = 0
	case queuedCount > minWindow:
		w.externalDelay = min(delay, w.externalDelay)
	case w.size == 0:
		w.externalDelay = delay
	default:
		// Without this bound, clients that share a queue would keep raising each other's estimates.
		w.externalDelay = min(delay, max(w.externalDelay, targetLatency))
	}
}

// measureQueueDelay returns the part of the latency of call that fewer requests would avoid.
func (c *Control) measureQueueDelay(call *Entry, latency, now time.Duration) time.Duration {
	owner := call.owner
	// Distance is no load.
	owner.baseLatency = min(owner.baseLatency, latency)
	delay := latency - owner.baseLatency
	switch {
	case call.isWrite:
	case delay > overloadLatency:
		owner.readsFastUntil = 0
	default:
		owner.readsFastUntil = now + throttleLifetime
	}
	// Fewer writes would not make a slow disk faster. A read tells that from a queue.
	if call.isWrite && delay > overloadLatency && call.queuedCount > minWindow/2 && now > owner.readsFastUntil-throttleLifetime/2 {
		call.call.ProbePartition()
	}
	if now < owner.readsFastUntil {
		return min(delay, overloadLatency)
	}
	return delay
}
