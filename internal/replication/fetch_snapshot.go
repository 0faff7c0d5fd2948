package replication

import (
	"math"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// A new owner that lacks more than its source's log holds is stalled, so the controller tries another member. There may
// be none, so the owner also fetches a snapshot. That holds only committed entries, and so is as safe as an owner's.
const (
	// snapshotFetchIndex is the Fetch.AfterIndex that requests a snapshot.
	snapshotFetchIndex = math.MaxUint64
	// snapshotFetchTimeout is the time without a repetition after which such a request expires.
	snapshotFetchTimeout = 5 * time.Second
)

// snapshotFetch is a sealed member's record of a new owner's request for a snapshot.
type snapshotFetch struct {
	node        ids.Node
	epoch       ids.Epoch
	requestedAt time.Duration
	isSending   bool
}

func (c *Copy) handleSnapshotFetch(from ids.Node) {
	if !c.hasSnapshotFetch() {
		c.snapshotFetch = snapshotFetch{node: from, epoch: c.state.Promised}
	}
	c.snapshotFetch.requestedAt = c.config.Peers.Now()
}

// hasSnapshotFetch reports whether the owner of the promised epoch waits for a snapshot of this copy.
func (c *Copy) hasSnapshotFetch() bool {
	f := &c.snapshotFetch
	return f.node != 0 && f.epoch == c.state.Promised && c.owner == nil && c.config.Peers.Now()-f.requestedAt < snapshotFetchTimeout
}

// isFetchingSnapshot reports whether this node is a new owner that waits for a snapshot of its source.
func (c *Copy) isFetchingSnapshot() bool { return c.owner != nil && c.owner.adoption.needsSnapshot }

// CountFetchProgress records that this node has stored more of a snapshot from node, for any partition.
// A new owner that waits for that node's snapshot, or behind it, gains nothing from being superseded.
func (c *Copy) CountFetchProgress(node ids.Node) {
	if c.isFetchingSnapshot() && c.owner.adoption.source == node {
		c.owner.progressCount++
	}
}

// resumeAdoption fetches the entries that follow the installed snapshot.
func (c *Copy) resumeAdoption() {
	o := c.owner
	o.phase, o.adoption.needsSnapshot, o.adoption.fetchedIndex = PhaseFetching, false, c.commitIndex
	if source := o.findFollower(o.adoption.source); source != nil {
		source.comparison.copied.hasSnapshot = true
	}
	o.progressCount++
	c.continueAdoption()
}
