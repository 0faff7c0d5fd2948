package loadgen

import (
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/harness/history"
)

// window is the measured part of a run.
type window struct{ start, end, interval time.Duration }

// recorder collects the results of one sender.
type recorder struct {
	mutex       sync.Mutex
	window      window
	measurement *Measurement
}

func (r *recorder) setWindow(w window) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.window = w
}

// findInterval returns the interval that contains instant, or nil outside the window.
func (r *recorder) findInterval(instant time.Duration) *intervalMeasurement {
	if instant < r.window.start || instant >= r.window.end {
		return nil
	}
	return r.measurement.getInterval(int((instant - r.window.start) / r.window.interval))
}

// addCall attributes a call's latency to its scheduled time, and its throughput to the time of its answer.
func (r *recorder) addCall(c *call, now time.Duration, err, wrongAnswer error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m, isFailed := r.measurement, err != nil || wrongAnswer != nil
	if isFailed {
		m.addFailure(err, wrongAnswer)
	} else if interval := r.findInterval(now); interval != nil {
		interval.SuccessCount++
	}
	interval := r.findInterval(c.scheduledAt)
	if interval == nil {
		return
	}
	if isFailed {
		interval.FailureCount++
	}
	isRead, latency := c.request.Kind == history.KindGet, now-c.scheduledAt
	if isFailed && !isRead {
		interval.WriteFailureCount++
	}
	m.add(isRead, latency)
	interval.add(isRead, latency)
	m.Lag.record(c.sentAt - c.scheduledAt)
}

func (r *recorder) addUnsent(scheduledAt time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.measurement.addFailure(err, nil)
	if interval := r.findInterval(scheduledAt); interval != nil {
		interval.FailureCount++
	}
}

func (r *recorder) addTo(total *Measurement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	total.addResults(r.measurement)
}

// tally is a Counts that is safe for concurrent use.
type tally struct {
	mutex  sync.Mutex
	counts Counts
}

func (t *tally) addFailure(err, wrongAnswer error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts.addFailure(err, wrongAnswer)
}

func (t *tally) getCounts() Counts {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.counts
}
