package replication

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// windowAppendCount bounds the unacknowledged entries of one follower, in units of Config.MaxAppendBytes.
	windowAppendCount = 8
	// catchUpEntryCount is the number of committed entries, of any size, that may be unacknowledged.
	catchUpEntryCount = 4
	// streamTimeout is the time without an acknowledgement after which an owner sends an append even without new entries,
	// so that a follower rejects it if entries were lost. Streaming continues, because the follower may only be slow.
	streamTimeout = 200 * time.Millisecond
)

type followerState uint8

const (
	// stateStreaming sends entries without waiting for replies.
	stateStreaming followerState = iota
	// stateProbing sends only empty appends at sentIndex, until one is answered.
	stateProbing
	stateNeedsSnapshot
	// stateReceivingSnapshot waits for the end of a transfer whose position is sentIndex.
	stateReceivingSnapshot
)

// follower is an owner's record of one incarnation of a replica or learner.
type follower struct {
	node ids.Node
	// isLeaving is set, until the activation, for a member of the previous epoch that is none of this one.
	isMember, isLeaving bool
	incarnation         ids.Incarnation
	// catchUpIndex was the owner's last index when it first addressed incarnation.
	catchUpIndex ids.LogIndex

	state      followerState
	sentIndex  ids.LogIndex
	matchIndex ids.LogIndex
	isCurrent  bool
	// isSuperseded is set once it has promised a later epoch.
	isSuperseded bool
	catchUp      catchUp
	// confirmedRound is a round that it has confirmed. It is the highest one unless a quorum has confirmed that.
	confirmedRound uint64
	// windowIndex is the index after which sent entries count toward the window.
	windowIndex ids.LogIndex
	// windowBytes is the last window that it has granted, or 0. allowanceBytes is what it may be sent without a credit.
	windowBytes, allowanceBytes int
	// waitingSince is the time of the last probe, of the last progress, or at which entries became outstanding.
	waitingSince time.Duration
	// needsMessage asks for an append even if there is no new entry.
	needsMessage                      bool
	sentCommitIndex, sentReleaseIndex ids.LogIndex
	// hasStateHash is cleared to send it the owner's state hash as soon as it streams.
	hasStateHash bool
	comparison   hashComparison
}

func (c *Copy) setLearners(learners []uint32) {
	o := c.owner
	o.followers = slices.DeleteFunc(o.followers, func(f follower) bool {
		return !f.isMember && !f.isLeaving && !slices.Contains(learners, uint32(f.node))
	})
	for _, learner := range learners {
		if !slices.Contains(o.epoch.Members, learner) && o.findFollower(ids.Node(learner)) == nil {
			o.followers = append(o.followers, follower{node: ids.Node(learner), comparison: c.earlierComparisons[ids.Node(learner)]})
		}
	}
}

// refreshFollower forgets what an earlier incarnation reported, since its disk may have been replaced.
func (c *Copy) refreshFollower(f *follower) {
	if incarnation := c.config.Peers.GetIncarnation(f.node); incarnation != f.incarnation {
		last := c.log.LastIndex()
		first := max(last-1, c.log.base.Index)
		*f = follower{
			node: f.node, isMember: f.isMember, isLeaving: f.isLeaving, incarnation: incarnation, catchUpIndex: last,
			sentIndex: first, windowIndex: first, needsMessage: true, waitingSince: c.config.Peers.Now(),
			comparison: f.comparison,
		}
	}
}

func (c *Copy) sendToFollowers() {
	o := c.owner
	if o.startIndex == 0 {
		return
	}
	if c.releaseIndex = o.durableIndex; o.hashConfirmation.isPending() {
		c.releaseIndex = 0
	}
	for index := range o.followers {
		f := &o.followers[index]
		c.refreshFollower(f)
		switch f.state {
		case stateNeedsSnapshot:
		case stateReceivingSnapshot:
			c.releaseIndex = min(c.releaseIndex, f.sentIndex)
		default:
			c.releaseIndex = min(c.releaseIndex, f.matchIndex)
		}
	}
	for index := range o.followers {
		o.followers[index].countAppended(o.appendedBytes)
		c.sendEntries(&o.followers[index])
	}
	o.hashIndex, o.appendedBytes = 0, 0
	if o.needsConfirmation {
		c.sendConfirmationRequests()
	}
}

func (c *Copy) sendEntries(f *follower) {
	if f.state > stateProbing || f.incarnation == 0 || f.isLeaving && !c.owner.provisional.isAllowed {
		return
	}
	if base := c.GetArchiveBase(); f.sentIndex < base {
		c.probe(f, base)
	}
	if f.state == stateStreaming {
		if f.sentIndex == f.matchIndex {
			f.waitingSince = c.config.Peers.Now()
		}
		f.needsMessage = f.needsMessage || !f.hasStateHash && c.owner.hashIndex != 0
		c.streamEntries(f)
	}
	if f.needsMessage {
		c.sendAppend(f, nil)
	}
}

func (c *Copy) streamEntries(f *follower) {
	for f.sentIndex < c.log.LastIndex() {
		isBackground := c.isBackground(f)
		maxBytes, isBacklog := min(c.getFreeWindow(f, isBackground), c.config.MaxAppendBytes), isBackground && f.sentIndex < c.commitIndex
		f.catchUp.hasFilledWindow = f.catchUp.hasFilledWindow || maxBytes <= 0
		if isBacklog && maxBytes > 0 {
			maxBytes = min(maxBytes, c.getBacklogBudget(f))
		}
		if maxBytes <= 0 {
			return
		}
		entries, last := c.readEntries(f.node, f.sentIndex, c.log.LastIndex(), maxBytes)
		if len(entries) == 0 {
			return
		}
		c.sendAppend(f, entries)
		if isBacklog {
			c.spendBacklogBudget(f, len(entries))
		}
		f.sentIndex = last
	}
}

// getFreeWindow returns the further bytes that f may have unacknowledged. Committed entries get a larger window: the
// normal one can be what limits the rate of commits, and a follower that is behind would then keep pace, but never catch up.
func (c *Copy) getFreeWindow(f *follower, isBackground bool) int {
	limit, isCommitted := windowAppendCount*c.config.MaxAppendBytes, f.sentIndex < c.commitIndex
	if isBackground && f.windowBytes != 0 {
		limit = f.windowBytes
	} else if isCommitted {
		limit *= 2
	}
	freeBytes := limit - c.countBytes(f.node, f.windowIndex, f.sentIndex)
	if isCommitted && f.sentIndex < f.windowIndex+catchUpEntryCount {
		return max(freeBytes, 1)
	}
	return freeBytes
}

func (c *Copy) sendAppend(f *follower, entries []byte) {
	o := c.owner
	message := c.config.Peers.AddAppend(f.node, len(entries))
	c.fillAppend(message, f.sentIndex, entries)
	message.Epoch, message.CatchUpIndex = o.epoch.Number, uint64(f.catchUpIndex)
	message.HashIndex, message.StateHash, message.Doubt = 0, 0, 0
	if !f.isCurrent {
		message.Doubt = c.getAppendDoubt()
	}
	if !f.hasStateHash && o.hashIndex != 0 {
		message.HashIndex, message.StateHash, f.hasStateHash = uint64(o.hashIndex), o.stateHash, f.state == stateStreaming
	}
	message.Checksum = ComputeAppendChecksum(message)
	f.needsMessage, f.sentCommitIndex, f.sentReleaseIndex = false, c.commitIndex, c.releaseIndex
}

// probe asks the follower whether its log matches at index.
func (c *Copy) probe(f *follower, index ids.LogIndex) {
	f.state, f.sentIndex, f.matchIndex = stateProbing, index, min(f.matchIndex, index)
	f.needsMessage, f.hasStateHash, f.waitingSince = true, false, c.config.Peers.Now()
}

func (c *Copy) tickFollower(f *follower, now time.Duration) {
	isReachable := c.config.Peers.IsReachable(f.node)
	switch {
	case f.state == stateProbing:
		if isReachable && now-f.waitingSince >= requestTimeout {
			c.probe(f, f.sentIndex)
		}
	case f.state != stateStreaming || f.incarnation == 0:
	case f.matchIndex < f.sentIndex:
		if !isReachable {
			c.probe(f, f.sentIndex)
		} else if now-f.waitingSince >= streamTimeout {
			f.needsMessage, f.waitingSince = true, now
		}
	case isReachable && (f.sentCommitIndex < c.commitIndex || f.sentReleaseIndex < c.releaseIndex || !f.isCurrent):
		f.needsMessage = true
	}
}

// HandleAppendReply receives an acknowledgement or a rejection from the latest known incarnation of from.
func (c *Copy) HandleAppendReply(from ids.Node, message *wire.AppendReply) {
	o := c.getOwner(message.Epoch)
	if o == nil {
		return
	}
	f, index := o.findFollower(from), ids.LogIndex(message.Index)
	if f == nil || f.incarnation != c.config.Peers.GetIncarnation(from) {
		return
	}
	if f.isSuperseded = f.isSuperseded || message.IsSuperseded; index > c.log.LastIndex() {
		return
	}
	if message.IsRejected {
		c.handleRejection(f, index, message)
		return
	}
	f.isCurrent = f.isCurrent || message.IsCurrent
	if message.HasMatchedHash || message.HasMismatchedHash {
		c.handleHashComparison(f, message.HasMatchedHash)
	}
	c.acceptCredits(f, message)
	if index > f.matchIndex {
		c.countStoredEntries(f, index)
		c.releaseLoadedEntries(f.node, index)
		f.matchIndex, f.windowIndex, f.waitingSince = index, index, c.config.Peers.Now()
	}
	if f.state <= stateProbing && index >= f.sentIndex {
		f.state, f.sentIndex, f.windowIndex = stateStreaming, index, index
	}
	c.advanceOwner()
}

func (c *Copy) handleRejection(f *follower, index ids.LogIndex, message *wire.AppendReply) {
	isStale := f.state > stateProbing || f.state == stateProbing && index != f.sentIndex || index < f.matchIndex
	if isStale {
		return
	}
	c.config.Counters.Rejections++
	hint, base := ids.LogIndex(message.HintIndex), c.GetArchiveBase()
	if !f.isMember {
		// A learner may have deleted its copy on an order that preceded its appointment.
		f.isCurrent = false
	}
	if message.NeedsSnapshot || hint > c.log.LastIndex() || hint < base && index <= base {
		f.state, f.matchIndex, f.comparison.copied.hasSnapshot = stateNeedsSnapshot, 0, true
		return
	}
	f.matchIndex = min(f.matchIndex, hint)
	f.comparison.copied.addEntries(max(hint, base))
	c.probe(f, max(hint, base))
}

// AppendInSyncFollowers appends the reachable, current followers that are nearly in sync with this owner.
func (c *Copy) AppendInSyncFollowers(nodes []uint32) []uint32 {
	if c.owner == nil {
		return nodes
	}
	for index := range c.owner.followers {
		f := &c.owner.followers[index]
		if f.isCurrent && (f.matchIndex >= c.owner.inSyncIndex || c.hasOnlyLatency(f)) && c.config.Peers.IsReachable(f.node) {
			nodes = append(nodes, uint32(f.node))
		}
	}
	return nodes
}

// FindSnapshotReceiver returns a reachable and eligible follower that needs a snapshot, members first, or 0.
// On a sealed member it returns the new owner that has requested one.
func (c *Copy) FindSnapshotReceiver(isEligible func(ids.Node) bool) (node ids.Node, isMember bool) {
	if f := &c.snapshotFetch; c.hasSnapshotFetch() && !f.isSending && c.config.Peers.IsReachable(f.node) && isEligible(f.node) {
		return f.node, true
	}
	if c.owner != nil {
		for index := range c.owner.followers {
			if f := &c.owner.followers[index]; f.state == stateNeedsSnapshot && c.config.Peers.IsReachable(f.node) && isEligible(f.node) {
				return f.node, f.isMember
			}
		}
	}
	return 0, false
}

// StartSnapshot records that the node from FindSnapshotReceiver is being sent a snapshot at index.
func (c *Copy) StartSnapshot(node ids.Node, index ids.LogIndex) {
	if c.owner == nil {
		c.snapshotFetch.isSending = true
		return
	}
	f := c.owner.findFollower(node)
	f.state, f.sentIndex = stateReceivingSnapshot, index
	f.catchUp.snapshotCount, f.catchUp.isTracked = f.catchUp.snapshotCount+1, false
	c.releaseIndex = min(c.releaseIndex, index)
}

// IsSendingSnapshot reports whether the transfer to node that started in epoch is still needed.
func (c *Copy) IsSendingSnapshot(node ids.Node, epoch ids.Epoch) bool {
	o := c.getOwner(uint64(epoch))
	if o == nil {
		return c.hasSnapshotFetch() && c.snapshotFetch.isSending && c.snapshotFetch.epoch == epoch
	}
	f := o.findFollower(node)
	return f != nil && f.state == stateReceivingSnapshot
}

// EndSnapshot resumes replication after a transfer, whether or not node installed the snapshot.
func (c *Copy) EndSnapshot(node ids.Node, epoch ids.Epoch) {
	switch {
	case !c.IsSendingSnapshot(node, epoch):
	case c.owner == nil:
		c.snapshotFetch = snapshotFetch{}
	default:
		f := c.owner.findFollower(node)
		c.probe(f, f.sentIndex)
	}
}
