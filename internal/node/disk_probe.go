package node

import "github.com/epochkv/epochkv/internal/wire"

// diskProbe tracks the log writes that the controller requests. An idle node has no other evidence that its disk works.
type diskProbe struct {
	// revision is that of the request for the last completed write.
	revision  uint64
	isPending bool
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
		*probe = diskProbe{revision: revision}
		n.requestReport()
	})
}
