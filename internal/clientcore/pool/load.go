package pool

import "time"

const (
	// LoadSignLifetime is the time for which a slow answer or a pause counts as a sign of load.
	LoadSignLifetime = 2 * time.Second
	// promptAnswerLifetime outlasts the time between two rounds of a poll, whose own answers then sustain it.
	promptAnswerLifetime = maxPollInterval + MinTimeout/2
	// maxHoldTime is the time for which a node holds a request while it expects a new route.
	maxHoldTime = 500 * time.Millisecond
)

// RecordAnswer takes a response after latency. Unless it isImmediate, the node may have held it for a new route.
func (p *Pool) RecordAnswer(latency time.Duration, isImmediate bool, pause, now time.Duration) {
	lifetime := max(promptAnswerLifetime, p.Latency.GetTimeout())
	switch {
	case pause > 0:
		p.slowUntil = now + pause + LoadSignLifetime
	case latency < MinTimeout:
		p.promptUntil, p.slowUntil = now+lifetime, 0
	case isImmediate || latency > maxHoldTime+MinTimeout:
		p.slowUntil = now + LoadSignLifetime
	default:
		p.promptUntil = now + lifetime
	}
}

// HasPromptAnswer reports whether some node has recently answered promptly.
func (p *Pool) HasPromptAnswer() bool { return p.scheduler.Now() < p.promptUntil }

// HasSlowAnswer reports whether the last answer was slow, and is recent.
func (p *Pool) HasSlowAnswer() bool { return p.scheduler.Now() < p.slowUntil }

// IsLatencyLow reports whether recent answers were prompt, and none has shown load since.
func (p *Pool) IsLatencyLow() bool {
	return p.HasPromptAnswer() && !p.HasSlowAnswer() && p.scheduler.Now() >= p.OverloadEndsAt
}
