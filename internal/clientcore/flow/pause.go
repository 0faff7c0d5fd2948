package flow

import "time"

// A node whose network lacks packets sends retry_after_ms with its answers. A window cannot help there, because
// thousands of clients may each send one packet. Calls other than renewals then leave in one batch after each pause.

// pause is the state of that rule for one owner.
type pause struct {
	// length is 0 while the owner asks for none.
	length time.Duration
	// The last batch left at batchedAt. The next may leave at endsAt.
	batchedAt, endsAt time.Duration
}

func (p *pause) isActive(now time.Duration) bool { return now < p.endsAt && now != p.batchedAt }

// addAttempt starts a batch. Its first response replaces endsAt.
func (p *pause) addAttempt(now time.Duration) {
	if p.length != 0 {
		p.batchedAt, p.endsAt = now, now+p.length+minTimeout
	}
}

// PauseAll takes the pause that has come with the first routes. It applies to the first calls for each owner.
func (c *Control) PauseAll(length time.Duration) {
	c.firstPause, c.pausedAt = length, c.scheduler.Now()
}

// drawFirstPause spreads the owners' pauses from half of the first one to one and a half times it.
func (c *Control) drawFirstPause() pause {
	if c.scheduler.Now() >= c.pausedAt+c.firstPause {
		return pause{}
	}
	delay := c.firstPause/2 + time.Duration(c.scheduler.Random.Int64N(int64(c.firstPause)))
	return pause{length: c.firstPause, endsAt: c.pausedAt + delay}
}
