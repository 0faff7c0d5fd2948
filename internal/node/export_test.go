package node

import "github.com/epochkv/epochkv/internal/wire"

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
