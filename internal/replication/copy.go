// Package replication is the per-partition protocol: log replication, read confirmation, epoch change and
// recovery. It is a deterministic state machine that knows nothing of keys, sockets, files or clocks.
package replication

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// Peers connects all copies on a node with other nodes. Messages that it queues leave after the next Flush.
type Peers interface {
	// Now returns the monotonic time. It affects only retransmission and WithholdSealReplies.
	Now() time.Duration
	// IsReachable reports whether round trips to node work.
	IsReachable(node ids.Node) bool
	// IsRemoved reports whether node is known to have been removed from the cluster, or declared lost.
	IsRemoved(node ids.Node) bool
	// IsRemovalAdopted reports whether that is known only from a controller that had lost the removal.
	IsRemovalAdopted(node ids.Node) bool
	// GetIncarnation returns the incarnation to which messages for node are addressed.
	GetIncarnation(node ids.Node) ids.Incarnation
	// GetOutbox returns the next message for node, to which the caller adds items.
	GetOutbox(node ids.Node) *wire.PeerMessage
	// AddAppend adds an item with entryBytes of entries to the next message for node. The caller sets all its fields.
	AddAppend(node ids.Node, entryBytes int) *wire.Append
	// AddAppendReply adds a zeroed item to the next message for node.
	AddAppendReply(node ids.Node) *wire.AppendReply
	// ReserveFetchReply is GetOutbox for a reply with entryBytes of entries. It returns nil while the window that all
	// copies share for such replies to node is full.
	ReserveFetchReply(node ids.Node, entryBytes int) *wire.PeerMessage
	// RequestEcho makes the next Flush send node a message, and returns a round for HasEchoed.
	RequestEcho(node ids.Node) (round uint64)
	// HasEchoed reports whether node has answered a message that was sent after RequestEcho returned round.
	HasEchoed(node ids.Node, round uint64) bool
}

// Storage stores one copy. Writes become durable in the order of the calls.
type Storage interface {
	// WriteEntries logs entries, which recovery passes to Replay.
	WriteEntries(entries *wire.Append)
	// WriteState logs the result of GetState.
	WriteState()
	// AwaitDurable returns an offset that covers all writes so far.
	// Unless they are durable already, the storage calls HandleDurable once they are.
	AwaitDurable() (offset uint64, isDurable bool)
}

// Config is shared by the copies on a node.
type Config struct {
	Self        ids.Node
	Incarnation ids.Incarnation
	// Doubt is the controller's, as the node has last learned it.
	Doubt      uint64
	Peers      Peers
	Background Background
	// MaxAppendBytes is the size at which a message or log record takes no further entry.
	MaxAppendBytes int
	// ActivationTimeout is the time for which a prepared owner waits for the controller before it serves provisionally.
	ActivationTimeout time.Duration
	// EncodeLossEntry returns the payload of the entry that starts an epoch in which loss is accepted.
	EncodeLossEntry func(epoch *wire.EpochInfo) []byte
	Counters        Counters

	backlogCredits map[ids.Node]*backlogCredit
}

// Counters counts protocol events.
type Counters struct {
	SealsByCurrentPair, SealsByOwner, SealsByExclusion, SealsByAll, SealsByDeclaration, SealsWithLoss uint64
	Fetches, Stalls, Truncations, Activations, CatchUps, Rejections                                   uint64
	ArchiveBytesLoaded, SealsOfPendingMoves, OutdatedSeals                                            uint64
}

// State is the durable state of a copy, apart from its log.
type State struct {
	// Promised is the epoch below which the copy rejects messages. It outlives the data.
	Promised ids.Epoch
	// Records outlives the data too. It is nil until the node knows of an epoch.
	Records *wire.EpochRecords
	HasCopy bool
	// IsCurrent is false while the copy is recovering: it may lack entries that it once acknowledged.
	IsCurrent bool
	// IsPartial is set on a recovering copy that is new, or whose disk is known to have lost data. It is no evidence in a seal.
	IsPartial bool
	// CopiedIndex is the index up to which the copy may hold another member's snapshot or stored entries,
	// and so repeat a fault of that member.
	CopiedIndex ids.LogIndex
	// CopySource, unless 0, is the only node from which the copy has taken stored entries above EarlierCopiedIndex.
	CopySource         ids.Node
	EarlierCopiedIndex ids.LogIndex
}

// Copy is one node's part in one partition. After any call but a query, the caller must call Flush.
type Copy struct {
	config      *Config
	storage     Storage
	stopServing func()
	partition   routing.Partition

	state State
	// isCurrentDurable is set once state.IsCurrent, and the log that justifies it, are durable.
	isCurrentDurable bool

	log          Log
	archive      archive
	writtenIndex ids.LogIndex
	commitIndex  ids.LogIndex
	// releaseIndex is the index up to which no member or learner needs the log.
	releaseIndex ids.LogIndex
	record       wire.Append

	// matchIndex is the index up to which the log is known to equal that of the promised epoch's owner.
	matchIndex ids.LogIndex
	// isBehind is set if the last append began before its owner's commit index.
	isBehind   bool
	nextSync   syncPoint
	needsSync  bool
	syncPoints fifo.Queue[syncPoint]

	snapshotFetch      snapshotFetch
	sealsWithheldUntil time.Duration
	// promiseReportAt is the earliest time of the next ReportPromise.
	promiseReportAt time.Duration

	// owner is nil unless this node leads the promised epoch.
	owner *owner
	// begunEpoch is the latest epoch that this incarnation began as its owner.
	begunEpoch ids.Epoch
	// earlierComparisons holds the followers' comparisons from the epochs in which this incarnation was an unconfirmed owner.
	earlierComparisons map[ids.Node]hashComparison
}

// NewCopy returns a copy whose durable log starts after the committed position base.
// It calls stopServing when it loses an epoch that it serves, before its log changes.
func NewCopy(
	config *Config, storage Storage, stopServing func(), partition routing.Partition, state State, base Position,
) *Copy {
	return &Copy{
		config: config, storage: storage, stopServing: stopServing, partition: partition,
		state: state, isCurrentDurable: state.IsCurrent,
		log: newLog(base, config), writtenIndex: base.Index, commitIndex: base.Index,
	}
}

// GetState returns the state to be stored.
func (c *Copy) GetState() State { return c.state }

// IsCurrent reports whether the copy counts toward commits, reads and seals.
func (c *Copy) IsCurrent() bool { return c.isCurrentDurable }

// Log returns the log in memory, for reading.
func (c *Copy) Log() *Log { return &c.log }

// CommitIndex returns the index up to which entries are known to be committed.
func (c *Copy) CommitIndex() ids.LogIndex { return c.commitIndex }

// ReleaseIndex returns the index up to which the owner last said that every follower has the log.
func (c *Copy) ReleaseIndex() ids.LogIndex { return c.releaseIndex }

// Promise rejects all epochs below epoch from now on.
func (c *Copy) Promise(epoch ids.Epoch) {
	if epoch <= c.state.Promised {
		return
	}
	c.resign()
	c.state.Promised, c.matchIndex, c.nextSync = epoch, 0, syncPoint{}
	c.writeState()
}

// acceptEpoch promises the epoch of a message, and returns false if that epoch is rejected.
func (c *Copy) acceptEpoch(epoch uint64) bool {
	c.Promise(ids.Epoch(epoch))
	return ids.Epoch(epoch) == c.state.Promised
}

// MarkRecovering withdraws the copy from all quorums until an owner has caught it up.
// A node calls it at start, before it logs the state, unless its marker proves that the disk is up to date.
func (c *Copy) MarkRecovering() { c.state.IsCurrent, c.isCurrentDurable = false, false }

// MarkPartial follows MarkRecovering if the disk is known to have lost data.
func (c *Copy) MarkPartial() { c.state.IsPartial = c.state.HasCopy }

// raiseCopiedIndex records that the entries up to index may come from the disk of source.
func (c *Copy) raiseCopiedIndex(source ids.Node, index ids.LogIndex) {
	s := &c.state
	if source != s.CopySource {
		s.CopySource, s.EarlierCopiedIndex = source, s.CopiedIndex
	} else if index <= s.CopiedIndex {
		return
	}
	s.CopiedIndex = max(s.CopiedIndex, index)
	c.writeState()
}

// markCurrent records that the log in memory has caught up with an owner.
func (c *Copy) markCurrent() {
	if !c.state.IsCurrent {
		c.state.IsCurrent, c.state.IsPartial = true, false
		c.config.Counters.CatchUps++
		c.writeState()
	}
}

// Replay applies a record that WriteEntries logged before a restart.
// It does not change record, which the other child of a split may replay too.
func (c *Copy) Replay(record *wire.Append) error {
	if err := validateEntries(record.Entries); err != nil {
		return err
	}
	previous, entries := getPrevious(record), record.Entries
	if previous.Index < c.log.base.Index {
		// The record repeats committed entries for a snapshot that was not completed.
		previous, entries = skipEntries(previous, entries, c.log.base.Index)
		if previous.Index < c.log.base.Index {
			return nil
		}
	}
	last, isMerged := c.mergeEntries(previous, entries)
	if !isMerged {
		return fmt.Errorf("entries after %v do not continue the log that ends at %v", previous, c.log.Last())
	}
	c.writtenIndex = c.log.LastIndex()
	c.learnIndexes(record, last)
	return nil
}

func getPrevious(message *wire.Append) Position {
	return Position{ids.Epoch(message.PreviousEpoch), ids.LogIndex(message.PreviousIndex)}
}

// skipEntries drops the entries up to index from validated entries that follow previous.
func skipEntries(previous Position, entries []byte, index ids.LogIndex) (Position, []byte) {
	for previous.Index < index && len(entries) > 0 {
		epoch, size := decodeEntry(entries)
		previous, entries = Position{epoch, previous.Index + 1}, entries[size:]
	}
	return previous, entries
}

// learnIndexes takes the commit and release indexes from a message whose entries match the log up to last.
func (c *Copy) learnIndexes(message *wire.Append, last ids.LogIndex) {
	c.commitIndex = max(c.commitIndex, min(ids.LogIndex(message.CommitIndex), last))
	c.releaseIndex = ids.LogIndex(message.ReleaseIndex)
}

// mergeEntries adds validated entries after previous, truncating only a suffix that conflicts with them,
// and returns the index of their last. It changes nothing if the log lacks previous or a committed entry conflicts.
func (c *Copy) mergeEntries(previous Position, entries []byte) (last ids.LogIndex, isMerged bool) {
	if !c.log.Contains(previous) {
		return 0, false
	}
	after, entries := c.log.skipMatching(previous.Index, entries)
	if len(entries) > 0 && after < c.commitIndex {
		return 0, false
	}
	c.createCopy()
	if len(entries) == 0 {
		return after, true
	}
	c.truncateAfter(after)
	c.log.appendEncoded(entries)
	return c.log.LastIndex(), true
}

func (c *Copy) createCopy() {
	if !c.state.HasCopy {
		c.state.HasCopy, c.state.IsPartial = true, true
		c.writeState()
	}
}

// truncateAfter prepares for a conflicting entry at index + 1.
func (c *Copy) truncateAfter(index ids.LogIndex) {
	if index == c.log.LastIndex() {
		return
	}
	// Replay truncates on conflict only, so the disk must see each entry that caused a truncation.
	c.WriteEntries()
	c.log.truncateAfter(index)
	c.writtenIndex = index
}

// ReleaseLog frees the entries that are applied, and that no follower needs.
func (c *Copy) ReleaseLog(appliedIndex ids.LogIndex) {
	if c.releaseIndex >= c.log.base.Index {
		c.DropArchive()
		c.log.releaseThrough(min(appliedIndex, c.writtenIndex, c.releaseIndex))
	}
}

// ShrinkBuffers returns unused memory.
func (c *Copy) ShrinkBuffers() {
	c.log.data.tail.data.Shrink()
	c.log.ends.Shrink()
}

// GetSpareBytes returns the unused part of the buffer that takes new entries.
func (c *Copy) GetSpareBytes() int { return c.log.data.tail.data.SpareCount() }

// CompactBuffers is ShrinkBuffers without regard to recent peaks.
func (c *Copy) CompactBuffers() {
	c.log.data.tail.data.Compact()
	c.log.ends.Compact()
}

// RestoreState gives a copy that has replayed its log the state that was stored for it.
func (c *Copy) RestoreState(state State) { c.state, c.isCurrentDurable = state, state.IsCurrent }
