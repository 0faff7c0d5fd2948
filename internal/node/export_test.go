package node

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/wire"
)

// ListCopyReports returns what the node would report now about each range for which it has a copy or a promise.
func (n *Node) ListCopyReports() (reports []*wire.CopyReport) {
	for _, p := range n.partitions.partitionList {
		p.updateReport()
		reports = append(reports, p.report.CloneVT())
	}
	return reports
}

// SetMemoryQuota replaces Config.MemoryQuotaBytes.
func (n *Node) SetMemoryQuota(quotaBytes int64) { n.config.MemoryQuotaBytes = quotaBytes }

// SetDiskQuota replaces Config.DiskQuotaBytes.
func (n *Node) SetDiskQuota(quotaBytes int64) { n.config.DiskQuotaBytes = quotaBytes }

// CountExports returns the number of snapshots that the node streams to readers.
func (n *Node) CountExports() int { return len(n.partitions.listExports()) }

// MeasureMemory returns the memory of all stores, and the size of all logs.
func (n *Node) MeasureMemory() (storeBytes int64, logBytes int) {
	for _, p := range n.partitions.partitionList {
		logBytes += p.copy.Log().Bytes()
	}
	return n.partitions.measureStorage().memoryBytes, logBytes
}

// FlipValueBit changes the stored value of key in the first partition, as faulty memory does.
func (n *Node) FlipValueBit(key string) {
	var response api.Response
	n.partitions.partitionList[0].store.Get([]byte(key), kv.ValueFilter{}, &response)
	response.Value[0] ^= 1
}

// NoteFullDisk gives the node a disk quota, and acts as a failed write of a snapshot does.
func (n *Node) NoteFullDisk() {
	n.config.DiskQuotaBytes = 1 << 40
	n.hasSpaceError.Store(true)
}

// IsDiskStalled returns that field of the node's next report.
func (n *Node) IsDiskStalled() bool { return n.resources.isDiskStalled }

// CompareWithWrongHash acts as if the owner of the first partition had sent a different state hash.
func (n *Node) CompareWithWrongHash() {
	p := n.partitions.partitionList[0]
	p.expectStateHash(p.store.AppliedIndex(), p.store.StateHash()+1)
}

// IsRegistered reports whether the node has completed its registration.
func (n *Node) IsRegistered() bool { return n.isRegistered() }

// GetRestoreState returns what the node knows of its cluster's restore.
func (n *Node) GetRestoreState() *wire.RestoreState { return n.restore }
