package flow

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// After an isolation, every client of a fleet has a backlog for each of its owners. Sent at once, it overflows the nodes'
// links, which replication shares. So a client resumes its owners one after another, as fast as they answer.
// See journal/recovery-invariants.md.
const (
	// resumptionTimeout is the time without an answer after which the next owner is resumed.
	resumptionTimeout = 500 * time.Millisecond
	// A call waits for its owner's turn for at most its remaining time divided by resumptionDivisor.
	resumptionDivisor = 4
	// An answer is prompt if it takes less than twice the usual latency plus promptMargin.
	promptMargin = 25 * time.Millisecond
	// minBacklogSize is the smallest window of stale reads. That many responses fill a packet.
	minBacklogSize = 4
)

// resumption is the state of that rule.
type resumption struct {
	// startedAt is the end of the last isolation, or 0.
	startedAt time.Duration
	// promptLatency is that from which an answer shows congestion.
	promptLatency time.Duration
	// waiting holds the owners that have calls from before startedAt, and awaited the resumed ones without an answer.
	waiting, awaited []*node
	// timeoutAt ends the wait for awaited.
	timeoutAt time.Duration
	timer     scheduler.Timer
}

// StartResumption follows the end of an isolation. usualLatency is the mean of the answers before it.
func (c *Control) StartResumption(usualLatency time.Duration) {
	r := &c.resumption
	r.startedAt, r.promptLatency, r.awaited = c.scheduler.Now(), 2*usualLatency+promptMargin, nil
}

// joinResumption makes call wait for the turn of p, and a stale read for the backlog's window too.
// A newer call resumes p at once, because the backlog can share its packet.
func (c *Control) joinResumption(p *node, call *Entry, now time.Duration) {
	r, resumesAt := &c.resumption, now
	if call.startedAt < r.startedAt {
		if call.class == classCall && !call.isWrite && call.startedAt+staleAge < r.startedAt {
			w := &p.windows[classBackground]
			call.class, w.backlogSize = classBackground, cmp.Or(w.backlogSize, minBacklogSize)
		}
		if p.resumedAt >= r.startedAt {
			return
		}
		resumesAt += (min(call.call.GetDeadline(), now+api.DefaultTTL) - now) / resumptionDivisor
	}
	if !p.isWaiting {
		p.isWaiting, p.resumesAt, r.waiting = true, resumesAt, append(r.waiting, p)
	}
	p.resumesAt = min(p.resumesAt, resumesAt)
	c.scheduler.SetTimer(&r.timer, now) // All calls that the isolation has blocked arrive before that.
}

// getBacklogWait returns the time until which call waits for room in the backlog's window, or 0. Half of its remaining time
// is the most, because the answers may be slow only because the path has become longer.
func (p *node) getBacklogWait(call *Entry) (endsAt time.Duration) {
	w, startedAt := &p.windows[call.class], p.control.resumption.startedAt
	if w.backlogSize == 0 || w.inFlightCount < int(w.backlogSize) || call.startedAt >= startedAt {
		return 0
	}
	return startedAt + (min(call.call.GetDeadline(), call.startedAt+api.DefaultTTL)-startedAt)/2
}

// advanceResumption resumes the owners whose calls can wait no longer, and one if no answer is awaited.
func (c *Control) advanceResumption() {
	r, now := &c.resumption, c.scheduler.Now()
	if now >= r.timeoutAt {
		r.awaited = nil
	}
	slices.SortStableFunc(r.waiting, func(a, b *node) int { return cmp.Compare(a.resumesAt, b.resumesAt) })
	for len(r.waiting) > 0 && (len(r.awaited) == 0 || now >= r.waiting[0].resumesAt) {
		c.resumeOwner(now)
	}
	if len(r.waiting) > 0 {
		c.scheduler.SetTimer(&r.timer, min(r.timeoutAt, r.waiting[0].resumesAt))
	}
}

// resumeOwner sends the calls of the first waiting owner.
func (c *Control) resumeOwner(now time.Duration) {
	r := &c.resumption
	p := r.waiting[0]
	r.waiting, p.isWaiting, p.resumedAt = r.waiting[1:], false, now
	if p.hasHeldCalls() {
		r.awaited, r.timeoutAt = append(r.awaited, p), now+resumptionTimeout
		c.releaseHeldCalls(p)
	}
}

// recordResumedAnswer takes an answer of p. The first gives the next owner its turn, and a prompt one the next two.
func (c *Control) recordResumedAnswer(p *node, latency, now time.Duration) {
	r := &c.resumption
	index := slices.Index(r.awaited, p)
	if index < 0 {
		return
	}
	r.awaited = slices.Delete(r.awaited, index, index+1)
	if latency < r.promptLatency {
		for _, next := range r.waiting[:min(len(r.waiting), 2)] {
			next.resumesAt = min(next.resumesAt, now)
		}
	}
	if len(r.waiting) > 0 {
		c.scheduler.SetTimer(&r.timer, now)
	}
}
