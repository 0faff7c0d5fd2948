package replication

import (
	"bytes"
	"math"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// HandleAppend receives entries from an owner. The message must be addressed to this incarnation,
// because its catch-up index proves nothing about another.
func (c *Copy) HandleAppend(from ids.Node, message *wire.Append) error {
	if err := validateReceived(message.Entries, message.Checksum, ComputeAppendChecksum(message)); err != nil {
		return err
	}
	if !c.acceptEpoch(message.Epoch) {
		c.ReportPromise(from, ids.Epoch(message.Epoch))
		return nil
	}
	oldLast := c.log.Last()
	last, isMerged := c.mergeEntries(getPrevious(message), message.Entries)
	if !isMerged {
		c.rejectAppend(from, message)
		return nil
	}
	if !c.log.Contains(oldLast) {
		c.config.Counters.Truncations++
	}
	if c.log.Last() != oldLast {
		if epoch, _ := decodeEntry(message.Entries); epoch < ids.Epoch(message.Epoch) {
			c.raiseCopiedIndex(from, max(last, ids.LogIndex(message.CatchUpIndex)))
		}
	}
	c.learnIndexes(message, last)
	c.observeBacklog(message, last)
	c.requestAcknowledgement(from, last)
	if c.matchIndex >= ids.LogIndex(message.CatchUpIndex) && message.Doubt == c.config.Doubt {
		c.markCurrent()
	}
	return nil
}

// ReportPromise tells the owner of epoch if this copy has promised a later one, and so counts toward none of its quorums.
// It does nothing within requestTimeout of the last report.
func (c *Copy) ReportPromise(owner ids.Node, epoch ids.Epoch) {
	if epoch >= c.state.Promised || owner == 0 || owner == c.config.Self || c.config.Peers.Now() < c.promiseReportAt {
		return
	}
	c.promiseReportAt = c.config.Peers.Now() + requestTimeout
	reply := c.config.Peers.AddAppendReply(owner)
	reply.Partition, reply.Epoch, reply.Index = uint64(c.partition), uint64(epoch), math.MaxUint64
	reply.IsRejected, reply.IsSuperseded = true, true
}

func (c *Copy) rejectAppend(from ids.Node, message *wire.Append) {
	reply := c.config.Peers.AddAppendReply(from)
	reply.Partition, reply.Epoch, reply.Index, reply.IsRejected = message.Partition, message.Epoch, message.PreviousIndex, true
	switch index := ids.LogIndex(message.PreviousIndex); {
	case index > c.log.LastIndex():
		reply.HintIndex = uint64(c.log.LastIndex())
	case index > c.commitIndex, index < c.log.base.Index:
		reply.HintIndex = uint64(c.commitIndex)
	default:
		// A committed entry conflicts, which is possible only after an operator has accepted its loss.
		reply.NeedsSnapshot = true
	}
}

// CanConfirm reports whether this copy lets the owner of epoch answer the reads that arrived before it asked.
func (c *Copy) CanConfirm(epoch ids.Epoch) bool {
	return c.state.Promised <= epoch && c.isCurrentDurable
}

// HandleFetch sends a new owner part of the log that a seal reply reported.
func (c *Copy) HandleFetch(from ids.Node, message *wire.Fetch) {
	if !c.acceptEpoch(message.Epoch) {
		return
	}
	reply := &wire.FetchReply{Partition: message.Partition, Epoch: message.Epoch}
	last := DecodePosition(message.Last)
	if reply.IsUnavailable = !c.log.Contains(last); !reply.IsUnavailable {
		if message.AfterIndex == snapshotFetchIndex {
			c.handleSnapshotFetch(from)
			return
		}
		after := min(max(ids.LogIndex(message.AfterIndex), c.GetArchiveBase()), last.Index)
		c.releaseLoadedEntries(from, after)
		entries, _ := c.readEntries(from, after, last.Index, c.config.MaxAppendBytes)
		if len(entries) == 0 && after < last.Index {
			// The entries are being loaded, and the new owner repeats the fetch.
			return
		}
		reply.Previous, reply.Entries = c.getPosition(after).Encode(), entries
	}
	if outbox := c.config.Peers.ReserveFetchReply(from, len(reply.Entries)); outbox != nil {
		reply.Entries, reply.Checksum = bytes.Clone(reply.Entries), computeFetchReplyChecksum(reply)
		outbox.FetchReplies = append(outbox.FetchReplies, reply)
	}
}

// AcceptSnapshot reports whether the snapshot that chunk belongs to may replace the log.
// The caller asks again immediately before InstallSnapshot.
func (c *Copy) AcceptSnapshot(chunk *wire.SnapshotChunk) bool {
	position := DecodePosition(chunk.Position)
	switch {
	case !c.acceptEpoch(chunk.Epoch):
		return false
	case c.owner != nil:
		return c.isFetchingSnapshot() && position.Index > c.commitIndex && !c.log.Contains(position)
	case position.Index > c.commitIndex:
		// A log that contains the position may hold acknowledged entries after it.
		return !c.log.Contains(position)
	default:
		return !c.log.Contains(position) && c.log.Last().Epoch < ids.Epoch(chunk.ResetEpoch)
	}
}

// InstallSnapshot replaces the log by a durable snapshot at position.
func (c *Copy) InstallSnapshot(position Position) {
	c.resetLog(position)
	c.state.IsPartial = c.state.IsPartial || !c.state.HasCopy
	c.state.HasCopy, c.state.CopiedIndex, c.state.CopySource = true, position.Index, 0
	c.writeState()
	if c.isFetchingSnapshot() {
		c.resumeAdoption()
	}
}

// Delete discards the log and keeps the promise and the records.
func (c *Copy) Delete() {
	c.resign()
	c.resetLog(Position{})
	c.MarkRecovering()
	c.state, c.nextSync = State{Promised: c.state.Promised, Records: c.state.Records}, syncPoint{}
	c.syncPoints.Drop(c.syncPoints.Len())
	c.writeState()
}

func (c *Copy) resetLog(base Position) {
	c.DropArchive()
	c.log, c.snapshotFetch = newLog(base, c.config), snapshotFetch{}
	c.writtenIndex, c.commitIndex, c.releaseIndex, c.matchIndex = base.Index, base.Index, 0, 0
}
