package replication

import (
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// This file paces the catch-up that no quorum waits for. See journal/catch-up-credits.md.
const (
	// gainDivisor is the part of the appended bytes by which a follower that is behind gains, however busy both nodes are.
	gainDivisor = 4
	// commitTimeout is the time without a commit after which an owner needs every member.
	commitTimeout = 500 * time.Millisecond
	// defaultBacklogAppendCount is the backlog credit, in units of Config.MaxAppendBytes, of a node that grants none,
	// as one of release 0.3.0.
	defaultBacklogAppendCount = 2
)

// Background is the node's capacity for catch-up, as a sender and as a receiver.
type Background interface {
	// MayRun reports whether background work may run now.
	MayRun() bool
	// Charge counts the handling of byteCount bytes, of which the node applies entryCount entries, as such work.
	Charge(byteCount, entryCount int)
	// HasLinkQueue reports whether all links of the node have had a queue in the last seconds.
	HasLinkQueue() bool
	// GetBurstBytes returns the backlog that the node's links take at once.
	GetBurstBytes() int
	// GrantCredits returns the values of wire.AppendReply's window_bytes and backlog_bytes. Both are above 0.
	GrantCredits() (windowBytes, backlogBytes int)
}

// backlogCredit is what one node lets the copies of a Config send it in each round trip, beyond their allowances.
// Their own windows add up to the whole backlog, and neither node would serve a request while it handles that.
type backlogCredit struct {
	grantedBytes, usedBytes int
	// round is that of the last message with such entries.
	round uint64
}

func (c *Config) getBacklogCredit(node ids.Node) *backlogCredit {
	if c.backlogCredits[node] == nil {
		if c.backlogCredits == nil {
			c.backlogCredits = map[ids.Node]*backlogCredit{}
		}
		c.backlogCredits[node] = &backlogCredit{grantedBytes: defaultBacklogAppendCount * c.MaxAppendBytes}
	}
	return c.backlogCredits[node]
}

// observeBacklog follows a follower's merge of message, whose entries end at last.
func (c *Copy) observeBacklog(message *wire.Append, last ids.LogIndex) {
	if c.isBehind = message.PreviousIndex < message.CommitIndex; c.isBehind {
		c.config.Background.Charge(len(message.Entries), int(uint64(last)-message.PreviousIndex))
	}
}

// addCredits completes a follower's acknowledgement.
func (c *Copy) addCredits(reply *wire.AppendReply) {
	if c.isBehind {
		windowBytes, backlogBytes := c.config.Background.GrantCredits()
		reply.WindowBytes, reply.BacklogBytes = uint64(windowBytes), uint64(backlogBytes)
	}
}

func (c *Copy) acceptCredits(f *follower, reply *wire.AppendReply) {
	if reply.WindowBytes != 0 {
		maxBytes := uint64(2 * windowAppendCount * c.config.MaxAppendBytes)
		f.windowBytes = int(min(reply.WindowBytes, maxBytes))
		c.config.getBacklogCredit(f.node).grantedBytes = int(min(reply.BacklogBytes, maxBytes))
	}
}

// isBackground reports whether f is a learner or lacks committed entries, while the partition commits without it.
func (c *Copy) isBackground(f *follower) bool {
	o := c.owner
	if !f.isMember || f.sentIndex >= c.commitIndex || o.phase != PhaseServing {
		return !f.isMember && !f.isLeaving
	}
	// If a queue delays the commits, the whole backlog would only lengthen it.
	return (c.config.Peers.Now()-o.committedAt < commitTimeout || c.config.Background.HasLinkQueue()) &&
		c.HasQuorumAmong(func(member ids.Node) bool { return member != f.node && c.config.Peers.IsReachable(member) })
}

// trackCommits is called in each Tick.
func (c *Copy) trackCommits(now time.Duration) {
	if o := c.owner; o.trackedCommitIndex != c.commitIndex || c.commitIndex == c.log.LastIndex() {
		o.trackedCommitIndex, o.committedAt = c.commitIndex, now
	}
}

// countAppended gives f its allowance for appendedBytes. That is not background work: f would get those bytes if it were in sync.
func (f *follower) countAppended(appendedBytes int) {
	f.catchUp.lossBytes += appendedBytes
	if f.state == stateStreaming || f.state == stateReceivingSnapshot {
		f.allowanceBytes += appendedBytes + appendedBytes/gainDivisor
	}
}

// decayAllowances is called in each inSyncInterval, so that the end of a follower's stall causes no burst.
func (o *owner) decayAllowances() {
	for index := range o.followers {
		f := &o.followers[index]
		f.allowanceBytes = min(f.allowanceBytes, f.allowanceBytes/2)
	}
}

// getBacklogBudget returns the bytes of committed entries that a background follower may be sent now.
func (c *Copy) getBacklogBudget(f *follower) int {
	if f.allowanceBytes > 0 || !c.config.Background.MayRun() {
		return f.allowanceBytes
	}
	credit := c.config.getBacklogCredit(f.node)
	if credit.usedBytes > 0 && c.config.Peers.HasEchoed(f.node, credit.round) {
		credit.usedBytes = 0
	}
	return min(credit.grantedBytes, c.config.Background.GetBurstBytes()) - credit.usedBytes
}

// spendBacklogBudget follows getBacklogBudget.
func (c *Copy) spendBacklogBudget(f *follower, byteCount int) {
	if f.allowanceBytes > 0 {
		f.allowanceBytes -= byteCount
		return
	}
	credit := c.config.getBacklogCredit(f.node)
	credit.usedBytes, credit.round = credit.usedBytes+byteCount, c.config.Peers.RequestEcho(f.node)
	c.config.Background.Charge(byteCount, 0)
}

// TakeAllowance reports whether the owner's writes have paid for a snapshot chunk of byteCount for node, and spends them.
// The log that accumulates during a transfer thus stays smaller than the snapshot.
func (c *Copy) TakeAllowance(node ids.Node, byteCount int) (isTaken bool) {
	if c.owner == nil {
		return false
	}
	f := c.owner.findFollower(node)
	if isTaken = f != nil && f.allowanceBytes > 0; isTaken {
		f.allowanceBytes -= byteCount
	}
	return isTaken
}
