package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/scheduler.md has the reasons for these values.
const (
	// controlInterval is the period at which Windows and a WriteBudget adapt.
	controlInterval = 100 * time.Millisecond
	// targetDelay is the mean queue delay above which a class's window shrinks.
	targetDelay = 100 * time.Millisecond
	// From collapseDelay on, a window falls at once. Every request that clients send meanwhile costs a read.
	collapseDelay = 3 * targetDelay
	// A window below batchWindow makes requests dearer, because fewer share a packet. It takes a delay of maxBatchDelay.
	batchWindow   = 4
	maxBatchDelay = time.Second
	// maxWindowFactor bounds the ratio of a response's window to that of its class.
	maxWindowFactor = 16
	// idleTimeout is the time without a request that ends all windows.
	idleTimeout = 2 * time.Second
	// A window beyond maxWindow is no limit.
	maxWindow = 4096
)

// queueDelays sums the time for which the requests of each class have waited for their evaluation.
type queueDelays [api.RequestClassCount]struct {
	sum   time.Duration
	count int
}

// Windows holds the number of unanswered requests that a client may have at the node, for each class. All clients get
// the same number, so it limits only the busiest. The zero value has no limit.
type Windows struct {
	// sizes holds 0 for no limit.
	sizes [api.RequestClassCount]float64
	// meanDelays is that of the last interval, and delays belongs to the current one.
	meanDelays [api.RequestClassCount]time.Duration
	delays     queueDelays
	adjustedAt time.Duration
	link       linkWindow
}

// GetWindow returns the window of class, or 0 for no limit.
func (w *Windows) GetWindow(class api.RequestClass) uint32 {
	return w.link.limitWindow(class, w.sizes[class])
}

// GrantWindow returns the window field of the response to a request of class that has queued for delay. If that is below
// the mean, the queue has preferred the request's client, as for its older renewals. A common window would undo that.
func (w *Windows) GrantWindow(class api.RequestClass, delay time.Duration) uint32 {
	if w.sizes[class] == 0 {
		return w.link.limitWindow(class, 0)
	}
	return w.link.limitWindow(class, w.sizes[class]*min(max(float64(w.meanDelays[class])/float64(delay+1), 1), maxWindowFactor))
}

// IsOverloaded reports whether renewals or calls queue. Background requests only take the time that is left.
func (w *Windows) IsOverloaded() bool {
	return w.sizes[api.RequestClass_REQUEST_CLASS_RENEWAL]+w.sizes[api.RequestClass_REQUEST_CLASS_CALL] != 0
}

// IsLimited is IsOverloaded, and also true while the node's link has a queue.
func (w *Windows) IsLimited() bool { return w.IsOverloaded() || w.link.size != 0 }

// Advance scales each window, once in each controlInterval, so that its class's queue delay approaches targetDelay.
// No Controller may run meanwhile.
func (w *Windows) Advance(now time.Duration) {
	w.link.advance(now)
	if now-w.adjustedAt < controlInterval {
		return
	}
	if w.delays == (queueDelays{}) { // The node is idle, or so starved that it has served nothing.
		if now-w.adjustedAt >= idleTimeout {
			w.sizes = [api.RequestClassCount]float64{}
		}
		return
	}
	var meanDelay time.Duration
	for class, delay := range w.delays {
		if delay.count > 0 { // Otherwise the class is idle, or waits at least as long as the one above it.
			meanDelay = delay.sum / time.Duration(delay.count)
		}
		w.sizes[class], w.meanDelays[class] = scaleWindow(w.sizes[class], meanDelay), meanDelay
	}
	w.delays, w.adjustedAt = queueDelays{}, now
}

// scaleWindow returns the size that follows an interval in which requests have waited for meanDelay.
func scaleWindow(size float64, meanDelay time.Duration) float64 {
	size = cmp.Or(size, maxWindow)
	// The exponent keeps the loop stable, although a change takes about the target to show.
	scale := func(target time.Duration) float64 {
		return size * min(math.Pow(float64(target)/float64(meanDelay+1), min(float64(controlInterval)/float64(target), 0.5)), 2)
	}
	lowest := max(min(scale(maxBatchDelay), batchWindow), 1)
	switch scaled := scale(targetDelay); {
	case meanDelay > collapseDelay:
		return lowest
	case scaled >= maxWindow:
		return 0
	default:
		return max(scaled, lowest)
	}
}
