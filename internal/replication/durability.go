package replication

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// stalledSyncPointCount is the number of waiting syncPoints from which none is added that repeats the last one.
// Owners repeat their appends and seals for as long as the disk stalls.
const stalledSyncPointCount = 64

// syncPoint holds what the copy reports once its writes up to offset are durable.
type syncPoint struct {
	offset uint64
	state  State
	// acknowledgeTo, if set, is the owner that learns of matchIndex. It can be this node.
	acknowledgeTo ids.Node
	matchIndex    ids.LogIndex
	// comparedHashEpoch, if set, is the epoch whose owner learns hasMatchedHash, the result of a comparison with its state hash.
	comparedHashEpoch ids.Epoch
	hasMatchedHash    bool
	// sealer, if set, is the new owner that learns of last. It can be this node.
	sealer ids.Node
	last   Position
}

// Flush logs new entries, and queues the messages that are due.
func (c *Copy) Flush() {
	c.WriteEntries()
	if point, isNeeded := c.takeSyncPoint(); isNeeded {
		offset, isDurable := c.storage.AwaitDurable()
		point.offset = offset
		c.syncPoints.Push(point)
		if isDurable {
			// A seal reply can let an owner append its epoch-start entry, which needs another pass.
			c.HandleDurable(offset)
			c.Flush()
			return
		}
	}
	if c.owner != nil {
		c.sendToFollowers()
	}
}

// takeSyncPoint returns what the copy must report once its writes so far are durable, without the offset.
func (c *Copy) takeSyncPoint() (point syncPoint, isNeeded bool) {
	if !c.needsSync {
		return point, false
	}
	point = c.nextSync
	point.state, point.matchIndex, point.last = c.state, c.matchIndex, c.log.Last()
	c.nextSync, c.needsSync = syncPoint{}, false
	if c.syncPoints.Len() < stalledSyncPointCount {
		return point, true
	}
	previous := *c.syncPoints.At(c.syncPoints.Len() - 1)
	previous.offset = 0
	return point, point != previous
}

// HandleDurable reports that all writes up to offset are durable.
func (c *Copy) HandleDurable(offset uint64) {
	for c.syncPoints.Len() > 0 && c.syncPoints.Items()[0].offset <= offset {
		point := c.syncPoints.Items()[0]
		c.syncPoints.Drop(1)
		c.isCurrentDurable = point.state.IsCurrent
		if point.state.Promised != c.state.Promised {
			continue
		}
		if point.acknowledgeTo != 0 {
			c.acknowledge(point)
		}
		if point.sealer != 0 {
			c.replyToSeal(point)
		}
	}
}

func (c *Copy) acknowledge(point syncPoint) {
	if point.acknowledgeTo == c.config.Self {
		c.handleOwnDurability(point.matchIndex)
		return
	}
	reply := c.config.Peers.AddAppendReply(point.acknowledgeTo)
	reply.Partition, reply.Epoch = uint64(c.partition), uint64(point.state.Promised)
	reply.Index, reply.IsCurrent = uint64(point.matchIndex), point.state.IsCurrent
	isCompared := point.comparedHashEpoch == point.state.Promised
	reply.HasMatchedHash, reply.HasMismatchedHash = isCompared && point.hasMatchedHash, isCompared && !point.hasMatchedHash
	c.addCredits(reply)
}

// AcknowledgeStateHash makes the next acknowledgement tell the owner of epoch whether this copy has the same state hash.
func (c *Copy) AcknowledgeStateHash(epoch ids.Epoch, isEqual bool) {
	c.nextSync.comparedHashEpoch, c.nextSync.hasMatchedHash = epoch, isEqual
}

// requestAcknowledgement tells owner, once the log is durable, that it matches up to index.
func (c *Copy) requestAcknowledgement(owner ids.Node, index ids.LogIndex) {
	c.matchIndex = max(c.matchIndex, index)
	c.nextSync.acknowledgeTo, c.needsSync = owner, true
}

// writeState logs the state after the entries on which it depends.
func (c *Copy) writeState() {
	c.WriteEntries()
	c.storage.WriteState()
	c.needsSync = true
}

// SaveState logs the state, with what the Storage adds to it, and makes the next Flush sync it.
func (c *Copy) SaveState() { c.writeState() }

// WriteEntries logs the entries that are not logged yet. A caller that logs GetState itself calls it first.
func (c *Copy) WriteEntries() {
	for c.writtenIndex < c.log.LastIndex() {
		entries, last := c.log.getEntries(c.writtenIndex, c.log.LastIndex(), c.config.MaxAppendBytes)
		c.fillAppend(&c.record, c.writtenIndex, entries)
		c.storage.WriteEntries(&c.record)
		c.writtenIndex = last
	}
}

// RewriteEntries logs the entries after index again, so that a snapshot at index needs no earlier record.
// The caller calls WriteEntries first.
func (c *Copy) RewriteEntries(index ids.LogIndex) {
	c.writtenIndex = index
	c.WriteEntries()
}

// fillAppend sets the fields that messages and log records share.
func (c *Copy) fillAppend(message *wire.Append, after ids.LogIndex, entries []byte) {
	message.Partition, message.Entries = uint64(c.partition), entries
	message.PreviousEpoch, message.PreviousIndex = uint64(c.getPosition(after).Epoch), uint64(after)
	message.CommitIndex, message.ReleaseIndex = uint64(c.commitIndex), uint64(c.releaseIndex)
}
