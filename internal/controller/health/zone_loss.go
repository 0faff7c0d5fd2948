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

// checkCopies counts on no node without a zone, because that one may be in zone too.
func (h *View) checkCopies(zone string) *wire.LossCheck {
	stoppedCount, cutCount, uncertainCount := 0, 0, 0
	var others []*state.Node
	for _, p := range h.Partitions.List() {
		report, unzonedCount := h.FindServingReport(p), 0
		others = others[:0]
		for _, id := range p.Info.Active.GetMembers() {
			if n := h.GetNode(id); n.Info.Zone != zone && h.IsUpToDate(p, report, n) {
				others, unzonedCount = append(others, n), unzonedCount+state.CountIf(n.Info.Zone == "")
			}
		}
		stoppedCount += state.CountIf(len(others) < QuorumSize)
		cutCount += state.CountIf(len(others) == QuorumSize && h.IsCut(others[0], others[1]))
		uncertainCount += state.CountIf(len(others)-unzonedCount < QuorumSize)
	}
	switch {
	case stoppedCount > 0:
		return wire.NewLossCheck("copies", wire.VerdictNo, fmt.Sprintf("%d partitions lack two copies in sync in the other zones", stoppedCount))
	case cutCount > 0:
		return wire.NewLossCheck("copies", wire.VerdictNo, fmt.Sprintf("the two other members of %d partitions do not reach each other", cutCount))
	case uncertainCount > 0:
		return wire.NewLossCheck("copies", wire.VerdictUnknown, fmt.Sprintf("%d partitions would depend on a node that has no --zone", uncertainCount))
	default:
		return wire.NewLossCheck("copies", wire.VerdictYes, "")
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
