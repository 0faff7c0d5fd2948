package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// A follower that takes data more slowly than the owner appends it never catches up. See journal/slow-learner.md.
const (
	// paceInterval is the period over which an owner compares the two rates.
	paceInterval = time.Second
	// slowIntervalLimit is the number of consecutive intervals in which a follower hardly gains before writes are limited.
	// A slow disk acknowledges whole windows, so two intervals can overstate its rate by half.
	slowIntervalLimit = 3
	// maxSlowdown is the ratio of the two rates beyond which the owner does not wait for a follower.
	maxSlowdown = 4
	// maxSnapshotCount is the number of snapshots after which a catch-up no longer counts as progress.
	maxSnapshotCount = 3
	// steadyIntervalLimit is the number of consecutive intervals with a bounded lag after which a learner may replace an absent member.
	steadyIntervalLimit = 10
)

// catchUp is an owner's record of a follower that is not nearly in sync.
type catchUp struct {
	snapshotCount int
	// lowestLag is the smallest number of entries that the follower has lacked since its last snapshot began, or 0.
	lowestLag ids.LogIndex
	// storedBytes is the size of the chunks and entries that it has acknowledged in the present paceInterval.
	storedBytes int
	// recentIndexes holds the owner's last index at the end of each of the last intervals, the oldest first.
	recentIndexes [3]ids.LogIndex
	// steadyIntervalCount counts the consecutive intervals at whose end it had reached the oldest of them.
	steadyIntervalCount int
}

// endInterval records the follower's matchIndex and the owner's lastIndex at the end of a paceInterval.
func (u *catchUp) endInterval(matchIndex, lastIndex ids.LogIndex) {
	u.steadyIntervalCount++
	if oldest := u.recentIndexes[0]; oldest == 0 || matchIndex < oldest {
		u.steadyIntervalCount = 0
	}
	u.storedBytes, u.recentIndexes = 0, [...]ids.LogIndex{u.recentIndexes[1], u.recentIndexes[2], lastIndex}
}

// isSteadyReplacement reports whether f is a learner that keeps pace while a member is unreachable. If its disk has
// a latency above inSyncInterval, it comes no nearer, and a third copy is worth the longer epoch change.
func (c *Copy) isSteadyReplacement(f *follower) bool {
	return !f.isMember && f.catchUp.steadyIntervalCount >= steadyIntervalLimit && slices.ContainsFunc(c.owner.followers, func(other follower) bool {
		return other.isMember && !c.config.Peers.IsReachable(other.node)
	})
}

// pace is an owner's limit on the rate of writes.
type pace struct {
	measuredAt time.Duration
	// measuredOffset is the log's end at measuredAt.
	measuredOffset    int
	slowIntervalCount int
	// These are in bytes a second. storedRate is a moving average, demandedRate is that of the writes before the limit,
	// and limit is 0 if there is none.
	storedRate, demandedRate, limit int
}

// GetWriteLimit returns the bytes a second that a serving owner should append so that its followers catch up, or 0 for any number.
func (c *Copy) GetWriteLimit() int { return c.owner.pace.limit }

// IsCatchingUpBySnapshot reports whether a reachable follower is receiving a snapshot, or the entries after one.
func (c *Copy) IsCatchingUpBySnapshot() bool {
	return c.owner != nil && slices.ContainsFunc(c.owner.followers, func(f follower) bool {
		return f.catchUp.snapshotCount > 0 && c.config.Peers.IsReachable(f.node)
	})
}

// CountStoredChunk records that node has stored another byteCount bytes of a snapshot.
func (c *Copy) CountStoredChunk(node ids.Node, byteCount int) {
	if c.owner == nil {
		return
	}
	f := c.owner.findFollower(node)
	f.catchUp.storedBytes += byteCount
	c.countProgress(f, true)
}

// countStoredEntries records that f has stored the entries after its matchIndex, up to index.
func (c *Copy) countStoredEntries(f *follower, index ids.LogIndex) {
	hasGained := false
	if index >= c.owner.nextInSyncIndex {
		f.catchUp = catchUp{}
	} else if index < c.owner.inSyncIndex {
		f.catchUp.storedBytes += c.countBytes(f.node, f.matchIndex, index)
		if lag := c.log.LastIndex() - index; f.catchUp.lowestLag == 0 || lag < f.catchUp.lowestLag {
			f.catchUp.lowestLag, hasGained = lag, !f.isMember || f.catchUp.snapshotCount > 0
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

func (c *Copy) measurePace(now time.Duration) {
	p := &c.owner.pace
	elapsed, offset := now-p.measuredAt, c.log.data.getEnd()
	if elapsed < paceInterval {
		return
	}
	toRate := func(byteCount int) int { return int(float64(byteCount) / elapsed.Seconds()) }
	storedRate := math.MaxInt
	for index := range c.owner.followers {
		f := &c.owner.followers[index]
		if c.mayLimitWrites(f) {
			storedRate = min(storedRate, toRate(f.catchUp.storedBytes))
		}
		f.catchUp.endInterval(f.matchIndex, c.log.LastIndex())
	}
	p.adjust(toRate(offset-p.measuredOffset), storedRate)
	p.measuredAt, p.measuredOffset = now, offset
}

// adjust limits the writes to half of what the slowest follower stores. storedRate is math.MaxInt if none is behind.
func (p *pace) adjust(writtenRate, storedRate int) {
	if storedRate == math.MaxInt {
		*p = pace{}
		return
	}
	// A slow disk acknowledges a whole window at a time, and nothing in some intervals.
	p.storedRate = (2*cmp.Or(p.storedRate, storedRate) + storedRate) / 3
	if p.limit == 0 {
		p.demandedRate = writtenRate
	}
	if hasHeadroom := p.storedRate-p.storedRate/4 >= p.demandedRate; hasHeadroom || p.storedRate < p.demandedRate/maxSlowdown {
		p.slowIntervalCount, p.limit = 0, 0
	} else if p.slowIntervalCount++; p.slowIntervalCount >= slowIntervalLimit {
		p.limit = p.storedRate / 2
	}
}
