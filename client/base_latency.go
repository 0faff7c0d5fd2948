package client

import "time"

const (
	// A base latency rises to the lowest sample of a period that has at least minPeriodSampleCount, and whose mean exceeds
	// that sample by under the rise divided by constantRiseDivisor. A queue varies by more, and a full one loses samples.
	baseLatencyPeriod    = 5 * time.Second
	minPeriodSampleCount = 8
	constantRiseDivisor  = 8
)

// baseLatency is the latency of one kind of request without a queue. The zero value has no sample.
type baseLatency struct {
	value  time.Duration
	period latencyPeriod
}

type latencyPeriod struct {
	startedAt, lowest, sum time.Duration
	count                  int
}

// addSample lowers the base at once, and raises it once the path has shown itself to be longer.
func (b *baseLatency) addSample(latency, now time.Duration) {
	if b.value == 0 || latency < b.value {
		b.value = latency
	}
	p := &b.period
	if p.count == 0 {
		p.startedAt, p.lowest = now, latency
	}
	p.lowest, p.sum, p.count = min(p.lowest, latency), p.sum+latency, p.count+1
	if now-p.startedAt < baseLatencyPeriod || p.count < minPeriodSampleCount {
		return
	}
	if spread := p.sum/time.Duration(p.count) - p.lowest; spread*constantRiseDivisor < p.lowest-b.value {
		b.value = p.lowest
	}
	b.restartPeriod()
}

func (b *baseLatency) restartPeriod() { b.period = latencyPeriod{} }
