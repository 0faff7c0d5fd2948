package node

import (
	"time"

	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// idleProbeInterval is the time between two checks that the log has grown.
const idleProbeInterval = 4 * time.Second

// diskProbe tracks the log writes that only test the disk. An idle node has no other evidence that its disk works.
type diskProbe struct {
	// revision is that of the request for the last completed write.
	revision  uint64
	isPending bool
	// checkedEnd is the end of the log at checkedAt.
	checkedEnd wal.Offset
	checkedAt  time.Duration
}

// probeDisk appends an empty record, and reports revision once that is durable. The controller repeats an ignored request.
func (n *Node) probeDisk(revision uint64) {
	probe := &n.resources.probe
	if probe.isPending || revision <= probe.revision || n.resources.disk.isBlocking() {
		return
	}
	probe.isPending = true
	n.log.nodeWriter.Append(&wire.LogRecord{})
	n.log.nodeWriter.runWhenDurable(func() {
		probe.revision, probe.isPending = revision, false
		n.requestReport()
	})
}

// probeIdleDisk appends an empty record if the log has not grown for idleProbeInterval.
func (n *Node) probeIdleDisk(now time.Duration) {
	probe := &n.resources.probe
	if now-probe.checkedAt < idleProbeInterval {
		return
	}
	isIdle := n.log.End() == probe.checkedEnd
	if probe.checkedEnd, probe.checkedAt = n.log.End(), now; isIdle && !n.isStopping && !n.resources.disk.isBlocking() {
		n.log.nodeWriter.Append(&wire.LogRecord{})
	}
}
