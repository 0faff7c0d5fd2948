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
	// Without any answer, the owners' turns take maxResumptionTime in all, which is about the rate of a calm client.
	// None takes over maxTurnTime.
	maxResumptionTime = api.DefaultTTL / 4
	maxTurnTime       = time.Second
	// An answer is prompt if it takes less than twice the usual latency plus promptMargin.
	promptMargin = 25 * time.Millisecond
	// minBacklogSize is the smallest window of stale reads. That many responses fill a packet.
	minBacklogSize = 4
)

// resumption is the state of that rule.
type resumption struct {
	// startedAt is the end of the last isolation, or 0.
	startedAt time.Duration
	// promptLatency is that from which the answer to a stale read shows congestion.
	promptLatency time.Duration
	// waiting holds the owners that wait for their turn, and awaited the resumed ones without an answer.
	waiting, awaited []*node
	// turnCount counts the turns since startedAt. The last ends at timeoutAt.
	turnCount int
	timeoutAt time.Duration
	timer     scheduler.Timer
}

// StartResumption follows the end of an isolation. usualLatency is the mean of the answers before it.
func (c *Control) StartResumption(usualLatency time.Duration) {
	r := &c.resumption
	r.startedAt, r.promptLatency, r.awaited, r.turnCount = c.scheduler.Now(), 2*usualLatency+promptMargin, nil, 0
}

// getResumptionDeadline returns the time until which call can wait for its owner's turn or for the backlog's window.
// That leaves it half of its time, because the answers may be slow only because the path has become longer.
func (r *resumption) getResumptionDeadline(call *Entry) time.Duration {
	since := max(r.startedAt, call.startedAt)
	return since + (min(call.call.GetDeadline(), call.startedAt+api.DefaultTTL)-since)/2
}

// joinResumption makes p wait for its turn if call is from before the isolation's end. Stale reads wait for the backlog's
// window too, and so do those that follow them before p can tell its own.
func (c *Control) joinResumption(p *node, call *Entry, now time.Duration) {
	r, w := &c.resumption, &p.windows[classBackground]
	isStale := call.startedAt+staleAge < r.startedAt || w.backlogSize != 0 && call.startedAt < r.startedAt+staleAge
	if isStale && call.class == classCall && !call.isWrite {
		call.class, w.backlogSize = classBackground, cmp.Or(w.backlogSize, minBacklogSize)
	}
	if !p.isWaiting {
		if p.resumedAt >= r.startedAt || call.startedAt >= r.startedAt {
			return
		}
		p.isWaiting, p.resumesAt, r.waiting = true, scheduler.NoDeadline, append(r.waiting, p)
	}
	if deadline := r.getResumptionDeadline(call); deadline < p.resumesAt {
		p.resumesAt = deadline
		c.scheduler.SetTimer(&r.timer, now) // All calls that the isolation has blocked arrive before that.
	}
}

// getBacklogWait returns the time until which call waits for room in the backlog's window, or 0.
func (p *node) getBacklogWait(call *Entry) (endsAt time.Duration) {
	w, r := &p.windows[call.class], &p.control.resumption
	if w.backlogSize == 0 || w.inFlightCount < int(w.backlogSize) || call.startedAt >= r.startedAt+staleAge {
		return 0
	}
	return r.getResumptionDeadline(call)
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
	p, ownerCount := r.waiting[0], r.turnCount+len(r.waiting)
	r.waiting, r.turnCount, p.isWaiting, p.resumedAt = r.waiting[1:], r.turnCount+1, false, now
	if p.hasHeldCalls() {
		r.awaited, r.timeoutAt = append(r.awaited, p), now+min(maxResumptionTime/time.Duration(ownerCount), maxTurnTime)
		c.releaseHeldCalls(p)
	}
}

// recordResumedAnswer takes an answer of p. The first ends its turn.
func (c *Control) recordResumedAnswer(p *node, now time.Duration) {
	r := &c.resumption
	r.awaited = slices.DeleteFunc(r.awaited, func(other *node) bool { return other == p })
	if len(r.awaited) == 0 && len(r.waiting) > 0 {
		c.scheduler.SetTimer(&r.timer, now)
	}
}
