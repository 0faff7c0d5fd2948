package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// BackgroundQuotaShare is the usage of a quota up to which a node takes the copies of an impaired zone.
	// It leaves room for growth, and is below the usage at which deploy/alerts.yml warns.
	BackgroundQuotaShare = 0.75
	// maxProjectedCPUShare leaves CPU time for the failover itself.
	maxProjectedCPUShare = 0.8
	// loadMemory is the time for which a request rate that a node has served, or failed to serve, counts.
	loadMemory = 24 * time.Hour
)

// rateRecord is a request rate, and the time until which it counts.
type rateRecord struct {
	rate      float64
	expiresAt time.Duration
}

// loadHistory bounds the capacity of a node from both sides. CPU time alone cannot: batches grow with the load, so a node
// can be busy all the time at half of its capacity.
type loadHistory struct{ highestServed, lastOverload rateRecord }

func (h *View) recordLoad(n *state.Node) {
	history, record := &h.GetHealth(n).loadHistory, rateRecord{h.getRequestRate(n), h.clock.Now() + loadMemory}
	switch {
	case h.IsOverloaded(n):
		history.lastOverload = record
	case !h.IsDelayed(n) && (record.rate >= history.highestServed.rate || h.clock.Now() >= history.highestServed.expiresAt):
		history.highestServed = record
	}
}

// CheckZoneLoss predicts the effect of the loss of zone on the copies, the memory and the load of the other nodes.
func (h *View) CheckZoneLoss(zone string) []*wire.LossCheck {
	survivors := slices.DeleteFunc(slices.Clone(h.Nodes), func(n *state.Node) bool { return n.Info.Zone == zone || !h.HasRecentReport(n) })
	return []*wire.LossCheck{h.checkCopies(zone), h.checkSpace(zone, survivors), h.checkLoad(zone, survivors)}
}

func (h *View) checkCopies(zone string) *wire.LossCheck {
	stoppedCount := state.CountFunc(h.Partitions.List(), func(p *state.Partition) bool {
		report := h.FindServingReport(p)
		return state.CountFunc(p.Info.Active.GetMembers(), func(id uint32) bool {
			return h.GetNode(id).Info.Zone != zone && h.IsUpToDate(p, report, h.GetNode(id))
		}) < QuorumSize
	})
	if stoppedCount > 0 {
		return wire.NewLossCheck("copies", wire.VerdictNo, fmt.Sprintf("%d partitions lack two copies in sync in the other zones", stoppedCount))
	}
	return wire.NewLossCheck("copies", wire.VerdictYes, "")
}

func (h *View) checkSpace(zone string, survivors []*state.Node) *wire.LossCheck {
	var neededMemory, neededDisk, freeMemory, freeDisk float64
	for _, n := range h.ListZone(zone) {
		for _, p := range n.Partitions {
			size := h.GetCopySize(p)
			neededMemory, neededDisk = neededMemory+float64(size.MemoryBytes), neededDisk+float64(size.DiskBytes)
		}
	}
	for _, n := range survivors {
		if free := h.GetFreeSpace(n, BackgroundQuotaShare); !n.IsDraining {
			freeMemory, freeDisk = freeMemory+float64(max(free.MemoryBytes, 0)), freeDisk+float64(max(free.DiskBytes, 0))
		}
	}
	const format = "partitions would stay on two copies: rebuilding the third needs %.1f MB of %s, and the other zones can spare %.1f MB"
	switch {
	case neededMemory > freeMemory:
		return wire.NewLossCheck("memory", wire.VerdictNo, fmt.Sprintf(format, neededMemory/1e6, "memory", freeMemory/1e6))
	case neededDisk > freeDisk:
		return wire.NewLossCheck("memory", wire.VerdictNo, fmt.Sprintf(format, neededDisk/1e6, "disk space", freeDisk/1e6))
	default:
		return wire.NewLossCheck("memory", wire.VerdictYes, "")
	}
}

// checkLoad assumes that each survivor's request rate rises by the same factor.
func (h *View) checkLoad(zone string, survivors []*state.Node) *wire.LossCheck {
	lostRate, remainingRate := 0.0, 0.0
	for _, n := range h.ListZone(zone) {
		if h.HasRecentReport(n) {
			lostRate += h.getRequestRate(n)
		}
	}
	for _, n := range survivors {
		remainingRate += h.getRequestRate(n)
	}
	now, factor := h.clock.Now(), 1+lostRate/max(remainingRate, 1)
	check := wire.NewLossCheck("load", wire.VerdictYes, "")
	for _, n := range survivors {
		history, rate, cpuPermille := h.GetHealth(n).loadHistory, factor*h.getRequestRate(n), h.GetReport(n).CpuPermille
		switch {
		case h.IsOverloaded(n):
			return wire.NewLossCheck("load", wire.VerdictNo, n.Info.Name+" is overloaded already")
		case cpuPermille != nil && factor*float64(*cpuPermille) <= 1000*maxProjectedCPUShare:
		case now < history.highestServed.expiresAt && rate <= history.highestServed.rate:
		case now < history.lastOverload.expiresAt && rate >= history.lastOverload.rate:
			return wire.NewLossCheck("load", wire.VerdictNo,
				fmt.Sprintf("%s would get %.0f requests/s, and was overloaded at %.0f", n.Info.Name, rate, history.lastOverload.rate))
		default:
			check = wire.NewLossCheck("load", wire.VerdictUnknown,
				fmt.Sprintf("%s would get %.0f requests/s, and has served at most %.0f", n.Info.Name, rate, history.highestServed.rate))
		}
	}
	return check
}
