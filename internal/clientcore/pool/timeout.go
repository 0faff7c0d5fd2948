package pool

import (
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/budget"
)

// journal/pings-and-route-subscriptions.md has the reasons for these values.
const (
	// MinOverdueDelay is the least time for which a response is awaited before its node is pinged.
	MinOverdueDelay = 200 * time.Millisecond
	// minPingTimeout and maxPingTimeout bound the wait for a ping's answer beyond the mean round trip, and in all.
	minPingTimeout = 50 * time.Millisecond
	maxPingTimeout = 8 * time.Second
	// lateSampleLifetime exceeds the interval of a client's renewals, so a path that stays slow keeps its estimate.
	lateSampleLifetime = time.Minute
	// MinTimeout is the least time from a request to the suspicion of its node.
	MinTimeout = MinOverdueDelay + minPingTimeout
)

// TimeoutEstimator derives the timeout of a ping from measured round trips, as RFC 6298 does.
type TimeoutEstimator struct {
	mean, deviation time.Duration
	sampledAt       time.Duration
	// promptMean and promptDeviation are the values after the last answer within MinOverdueDelay, or 0.
	promptMean, promptDeviation time.Duration
}

// forgetLateSamples discards the samples since the last prompt answer, once the last of them is older than lateSampleLifetime.
func (e *TimeoutEstimator) forgetLateSamples(now time.Duration) {
	if e.promptMean != 0 && now-e.sampledAt >= lateSampleLifetime {
		e.mean, e.deviation = e.promptMean, e.promptDeviation
	}
}

func (e *TimeoutEstimator) getPingTimeout() time.Duration {
	return min(e.mean+max(4*e.deviation, minPingTimeout), maxPingTimeout)
}

// GetMean returns the smoothed round trip.
func (e *TimeoutEstimator) GetMean() time.Duration { return e.mean }

// GetTimeout returns the time from a request to the suspicion of a node that is silent.
func (e *TimeoutEstimator) GetTimeout() time.Duration { return MinOverdueDelay + e.getPingTimeout() }

// addSample takes an answer at now to a request from sentAt. It counts one for each round trip, and at most twice the
// timeout, so that the answers that one outage has delayed do not hide the next outage.
func (e *TimeoutEstimator) addSample(sentAt, now time.Duration) {
	if sentAt < e.sampledAt {
		return
	}
	e.sampledAt = now
	difference := min(now-sentAt, 2*e.GetTimeout()) - e.mean
	e.deviation += (difference.Abs() - e.deviation) / 4
	e.mean += difference / 8
	if now-sentAt < MinOverdueDelay {
		e.promptMean, e.promptDeviation = e.mean, e.deviation
	}
}

// limitToPromptAnswer follows an answer within MinOverdueDelay, which shows that longer samples were outages.
// A light client has too few other samples to offset them, so each outage would lengthen the detection of the next.
func (e *TimeoutEstimator) limitToPromptAnswer() {
	e.mean, e.deviation = min(e.mean, MinOverdueDelay), min(e.deviation, MinOverdueDelay)
}

func (p *Pool) addSample(peer *Peer, sentAt, now time.Duration) {
	p.Latency.addSample(sentAt, now)
	peer.Latency.addSample(sentAt, now)
}

// RecordAnswer takes the answer of peer to a call's request from sentAt. A late one measures load, and so is no sample.
func (p *Pool) RecordAnswer(peer *Peer, sentAt, now time.Duration) {
	if now-sentAt < MinOverdueDelay {
		peer.answeredInTimeAt = now
		p.Latency.limitToPromptAnswer()
		peer.Latency.limitToPromptAnswer()
		p.addSample(peer, sentAt, now)
	}
}

// RecordPause takes a window or a retry_after_ms. Such a node may lack the time or the packets to answer a ping promptly.
func (p *Pool) RecordPause(pause, now time.Duration) {
	p.pause, p.pauseExpiresAt = pause, now+pause+requestDelayLifetime
	p.Budget.MarkCongested(now + budget.CongestionDuration)
}

// getPingTimeout uses the samples of all nodes too, because a light client has few from each.
func (p *Pool) getPingTimeout(peer *Peer) time.Duration {
	now := p.scheduler.Now()
	peer.Latency.forgetLateSamples(now)
	p.Latency.forgetLateSamples(now)
	timeout := max(peer.Latency.getPingTimeout(), p.Latency.getPingTimeout())
	if now < p.pauseExpiresAt {
		timeout += p.pause + UnreachableDelay
	}
	return timeout
}

// getOverdueDelay returns the time after which the path to peer no longer explains a missing response.
func (p *Pool) getOverdueDelay(peer *Peer) time.Duration {
	return max(MinOverdueDelay, p.getPingTimeout(peer))
}

// GetTimeout returns the time from a request to the suspicion of peer, if that is silent.
func (p *Pool) GetTimeout(peer *Peer) time.Duration {
	return p.getOverdueDelay(peer) + p.getPingTimeout(peer)
}
