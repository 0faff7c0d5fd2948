package pool

import "time"

// journal/client-retries.md has the reasons for these values.
const (
	// MinTimeout is the least time for which a response is awaited before its absence means anything.
	MinTimeout = 250 * time.Millisecond
	// MinWriteTimeout replaces it for a write that only reads have passed, because they do not wait for a disk.
	MinWriteTimeout = 2 * time.Second
	// maxTimeoutFactor is the ratio of the longest timeout to the shortest.
	maxTimeoutFactor = 32
)

// TimeoutEstimator derives a timeout from measured latencies, as RFC 6298 does.
type TimeoutEstimator struct {
	minimum         time.Duration
	mean, deviation time.Duration
	sampledAt       time.Duration
}

// GetTimeout returns the time after which a missing answer is overdue.
func (e *TimeoutEstimator) GetTimeout() time.Duration {
	return min(e.mean+max(4*e.deviation, e.minimum), maxTimeoutFactor*e.minimum)
}

// AddSample takes an answer at now to a request from sentAt. It counts one for each round trip, and at most twice the
// timeout, so that the answers that one outage has delayed do not hide the next outage.
func (e *TimeoutEstimator) AddSample(sentAt, now time.Duration) {
	if sentAt < e.sampledAt {
		return
	}
	e.sampledAt = now
	difference := min(now-sentAt, 2*e.GetTimeout()) - e.mean
	e.deviation += (difference.Abs() - e.deviation) / 4
	e.mean += difference / 8
}

// GetTimeout returns the time for which peer may be silent. A light client has few samples from each node, so a delay
// that all nodes have counts for each. A node that asks for a pause has a queue that may grow faster than an estimate.
func (p *Pool) GetTimeout(peer *Peer) time.Duration {
	return max(peer.Latency.GetTimeout(), p.Latency.GetTimeout()) + peer.GetPause()
}
