package health

import (
	"math"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// diskBytesPerLiveByte is what a node counts toward its disk quota: a snapshot, and as much log.
const diskBytesPerLiveByte = 2

func getReportedSize(report *wire.CopyReport) placement.Size {
	return placement.Size{MemoryBytes: int64(report.GetMemoryBytes()), DiskBytes: diskBytesPerLiveByte * int64(report.GetLiveBytes())}
}

// GetCopySize returns what a further copy of p counts toward a node's quotas.
func (h *View) GetCopySize(p *state.Partition) placement.Size {
	return getReportedSize(h.FindCopy(h.GetNode(p.GetServingEpoch().Owner), p))
}

// GetFreeSpace returns what n can take, beyond the copies that it is receiving, until it uses quotaShare of a quota.
func (h *View) GetFreeSpace(n *state.Node, quotaShare float64) placement.Size {
	quotas := h.GetReport(n).GetQuotas()
	used := placement.Size{MemoryBytes: int64(quotas.GetUsedMemoryBytes()), DiskBytes: int64(quotas.GetUsedDiskBytes())}
	for _, p := range n.Partitions {
		if own := h.FindCopy(n, p); !own.GetIsCurrent() {
			used = used.Add(h.GetCopySize(p))
		}
	}
	getFreeBytes := func(quotaBytes uint64, usedBytes int64) int64 {
		if quotaBytes == 0 {
			return math.MaxInt64
		}
		return int64(quotaShare*float64(quotaBytes)) - usedBytes
	}
	return placement.Size{
		MemoryBytes: getFreeBytes(quotas.GetMemoryBytes(), used.MemoryBytes), DiskBytes: getFreeBytes(quotas.GetDiskBytes(), used.DiskBytes),
	}
}

// GetTransferLimit returns the number of copies that n can send at a time, and the number that it can receive.
// A node that reports a delay takes one. An overloaded node takes none that can wait.
func (h *View) GetTransferLimit(n *state.Node, isBackground bool) int {
	switch {
	case h.IsOverloaded(n) && isBackground:
		return 0
	case h.IsOverloaded(n) || h.IsDelayed(n) || isBackground:
		return 1
	default:
		return h.policy.MaxTransfersPerNode
	}
}
