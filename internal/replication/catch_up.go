package replication

import (
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// A follower that takes data more slowly than the owner appends it never catches up. See journal/slow-learner.md.
const (
	// paceInterval is the period over which an owner compares the two rates.
	paceInterval = 2 * time.Second
	// maxSlowdown is the ratio of the two rates beyond which the owner does not wait for a follower.
	maxSlowdown = 4
	// maxSnapshotCount is the number of snapshots after which a catch-up no longer counts as progress.
	maxSnapshotCount = 3
)

// catchUp is an owner's record of a follower that is not nearly in sync.
type catchUp struct {
	snapshotCount int
	// lossBytes is what the follower's lag has grown since its lowest point after its last snapshot.
	// isTracked is false until it has stored an entry after that snapshot.
	lossBytes int
	isTracked bool
	// storedBytes is the size of the chunks and entries that it has acknowledged in the present paceInterval.
	storedBytes int
	// hasFilledWindow is set if its own window, and not the owner's pace, has held back entries in that time.
	hasFilledWindow bool
}

// hasOnlyLatency reports whether f is a learner whose window, which is a few of its writes, reaches the log's end,
// while a member is unreachable. It can come no nearer, and a third copy is worth the longer epoch change.
func (c *Copy) hasOnlyLatency(f *follower) bool {
	return !f.isMember && f.state == stateStreaming && f.sentIndex >= c.owner.inSyncIndex && f.windowBytes != 0 &&
		slices.ContainsFunc(c.owner.followers, func(other follower) bool {
			return other.isMember && !c.config.Peers.IsReachable(other.node)
		})
}

// pace is an owner's limit on the rate of writes.
type pace struct {
	measuredAt time.Duration
	// measuredOffset is the log's end at measuredAt. storedBytes is what the slowest follower had stored since, at the last Tick.
	measuredOffset, storedBytes int
	// These are in bytes a second. demandedRate is that of the writes before the limit, and limit is 0 if there is none.
	demandedRate, limit int
}

// GetWriteLimit returns the bytes a second that a serving owner should append so that its followers catch up, or 0 for any number.
func (c *Copy) GetWriteLimit() int { return c.owner.pace.limit }

// IsCatchingUpBySnapshot reports whether a reachable follower is receiving a snapshot, or the entries after one.
func (c *Copy) IsCatchingUpBySnapshot() bool {
	return c.owner != nil && slices.ContainsFunc(c.owner.followers, func(f follower) bool {
		return f.catchUp.snapshotCount > 0 && c.config.Peers.IsReachable(f.node)
	})
}

// AppendStuckFollowers appends the followers that are still behind after maxSnapshotCount snapshots.
func (c *Copy) AppendStuckFollowers(nodes []uint32) []uint32 {
	if c.owner == nil {
		return nodes
	}
	for index := range c.owner.followers {
		if f := &c.owner.followers[index]; f.catchUp.snapshotCount > maxSnapshotCount && (!f.isCurrent || f.matchIndex < c.owner.inSyncIndex) {
			nodes = append(nodes, uint32(f.node))
		}
	}
	return nodes
}

// CountStoredChunk records that node has stored another byteCount bytes of a snapshot.
func (c *Copy) CountStoredChunk(node ids.Node, byteCount int) {
	if c.owner == nil {
		return
	}
	f := c.owner.findFollower(node)
	if c.mayLimitWrites(f) {
		f.catchUp.storedBytes += byteCount
	}
	c.countProgress(f, true)
}

// countStoredEntries records that f has stored the entries after its matchIndex, up to index.
func (c *Copy) countStoredEntries(f *follower, index ids.LogIndex) {
	hasGained := false
	if index >= c.owner.nextInSyncIndex {
		f.catchUp = catchUp{}
	} else if u := &f.catchUp; index < c.owner.inSyncIndex && f.state == stateStreaming {
		byteCount := c.countBytes(f.node, f.matchIndex, index)
		if u.storedBytes, u.lossBytes = u.storedBytes+byteCount, u.lossBytes-byteCount; u.lossBytes < 0 || !u.isTracked {
			u.lossBytes, u.isTracked, hasGained = 0, true, !f.isMember || u.snapshotCount > 0
		}
	}
	c.countProgress(f, hasGained)
}

// countProgress tells the controller to keep waiting. It abandons a plan whose follower only keeps pace, or starts over and over.
func (c *Copy) countProgress(f *follower, hasGained bool) {
	if c.owner.phase == PhaseReplicating || hasGained && f.catchUp.snapshotCount <= maxSnapshotCount {
		c.owner.progressCount++
	}
}

// CountQueueProgress records that the catch-up of node has advanced in some partition. An epoch change that waits behind
// that partition for a snapshot transfer or an archive read gains nothing from being superseded.
func (c *Copy) CountQueueProgress(node ids.Node) {
	if c.owner == nil {
		return
	}
	if f := c.owner.findFollower(node); f != nil && (f.state > stateProbing || c.archive.findReader(node) != nil) {
		c.countProgress(f, false)
	}
}

// IsAwaitingQuorum reports whether this node is an owner that can commit nothing until a member has caught up or returned,
// or has the snapshot for which such an owner waits.
func (c *Copy) IsAwaitingQuorum() bool {
	return c.owner != nil && c.owner.phase == PhaseReplicating || c.IsServing() && !c.HasQuorum() || c.hasSnapshotFetch()
}

// mayLimitWrites reports whether f is behind, counts toward no commit, and may stay so at the present rate of writes.
// A snapshot says little about the speed of the entries after it, so the first one limits nothing.
// A member needs only a fixed part of the log to become current.
func (c *Copy) mayLimitWrites(f *follower) bool {
	if f.matchIndex >= c.owner.inSyncIndex || f.isMember && f.isCurrent || !c.config.Peers.IsReachable(f.node) {
		return false
	}
	return f.catchUp.snapshotCount > 1 || !f.isMember && f.state <= stateProbing
}

// measurePace ends a paceInterval, which lasts only while some follower may limit the writes.
func (c *Copy) measurePace(now time.Duration) {
	o, storedBytes, isFollowerTheLimit := c.owner, math.MaxInt, false
	for index := range o.followers {
		if f := &o.followers[index]; c.mayLimitWrites(f) {
			storedBytes = min(storedBytes, f.catchUp.storedBytes)
			isFollowerTheLimit = isFollowerTheLimit || f.catchUp.hasFilledWindow || f.state == stateReceivingSnapshot
		}
	}
	p, offset := &o.pace, c.log.data.getEnd()
	switch elapsed := now - p.measuredAt; {
	case storedBytes == math.MaxInt:
		p.limit = 0
	case elapsed < paceInterval || storedBytes == p.storedBytes && elapsed < 2*paceInterval:
		// A slow disk acknowledges a whole window at a time, so an interval ends at an acknowledgement.
		p.storedBytes = storedBytes
		return
	case p.limit != 0 || isFollowerTheLimit: // A follower that only gets its allowance would get less under a limit.
		p.adjust(int(float64(offset-p.measuredOffset)/elapsed.Seconds()), int(float64(storedBytes)/elapsed.Seconds()))
	}
	p.measuredAt, p.measuredOffset, p.storedBytes = now, offset, 0
	for index := range o.followers {
		u := &o.followers[index].catchUp
		u.storedBytes, u.hasFilledWindow = 0, false
	}
}

// adjust limits the writes to half of what the slowest follower stores, if that takes under half of the gain that it is offered.
func (p *pace) adjust(writtenRate, storedRate int) {
	if p.limit == 0 {
		p.demandedRate = writtenRate
	}
	p.limit = 0
	if storedRate >= p.demandedRate/maxSlowdown && storedRate < p.demandedRate+p.demandedRate/gainDivisor/2 {
		p.limit = storedRate / 2
	}
}
