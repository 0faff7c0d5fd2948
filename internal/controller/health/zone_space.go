package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxTrialCopyCount bounds the trial placement, which runs in each status and each scrape.
const maxTrialCopyCount = 1024

// spaceCheck predicts whether receivers could rebuild the copies of a zone.
type spaceCheck struct {
	*View
	receivers []*state.Node
	// copies omits those that no receiver could take at any quota, as with one node in each zone.
	copies          []lostCopy
	needed, largest placement.Size
	// heldSizes has, for each node, the size of the copies of whose partitions it is a member.
	heldSizes map[uint32]placement.Size
}

type lostCopy struct {
	partition *state.Partition
	member    *state.Node
}

func (h *View) checkSpace(zone string, survivors []*state.Node) *wire.LossCheck {
	c := &spaceCheck{View: h, heldSizes: map[uint32]placement.Size{}}
	c.receivers = slices.DeleteFunc(slices.Clone(survivors), func(n *state.Node) bool { return n.IsDraining || h.IsStalled(n) })
	for _, n := range h.ListZone(zone) {
		for _, p := range n.Partitions {
			c.addCopy(p, n)
		}
	}
	const format = "partitions would stay on two copies: rebuilding the third needs %.1f MB of %s, and the other zones can spare %.1f MB"
	switch spare := c.sumSpareSpace(placement.Size{}); {
	case c.needed.MemoryBytes > spare.MemoryBytes:
		return wire.NewLossCheck("memory", wire.VerdictNo,
			fmt.Sprintf(format, float64(c.needed.MemoryBytes)/1e6, "memory", float64(spare.MemoryBytes)/1e6))
	case c.needed.DiskBytes > spare.DiskBytes:
		return wire.NewLossCheck("memory", wire.VerdictNo,
			fmt.Sprintf(format, float64(c.needed.DiskBytes)/1e6, "disk space", float64(spare.DiskBytes)/1e6))
	case c.isSpaceAmple():
	case len(c.copies) <= maxTrialCopyCount:
		if count := c.countUnplacedCopies(); count > 0 {
			return wire.NewLossCheck("memory", wire.VerdictNo,
				fmt.Sprintf("%d partitions would stay on two copies: no node that could take the third has space for all of it", count))
		}
	case !c.needed.FitsIn(c.sumSpareSpace(c.largest)):
		return wire.NewLossCheck("memory", wire.VerdictUnknown, "the space suffices only if the copies fill the other zones' nodes exactly")
	}
	return wire.NewLossCheck("memory", wire.VerdictYes, "")
}

func (c *spaceCheck) addCopy(p *state.Partition, member *state.Node) {
	members, size := p.Info.Active.GetMembers(), c.GetCopySize(p)
	if !slices.Contains(members, member.Info.Node) ||
		!slices.ContainsFunc(c.receivers, func(n *state.Node) bool { return !slices.Contains(members, n.Info.Node) }) {
		return
	}
	c.copies, c.needed = append(c.copies, lostCopy{p, member}), c.needed.Add(size)
	c.largest = placement.Size{MemoryBytes: max(c.largest.MemoryBytes, size.MemoryBytes), DiskBytes: max(c.largest.DiskBytes, size.DiskBytes)}
	for _, id := range members {
		c.heldSizes[id] = c.heldSizes[id].Add(size)
	}
}

// sumSpareSpace counts a receiver's space, less margin, only up to the size of the copies that it does not hold.
func (c *spaceCheck) sumSpareSpace(margin placement.Size) (spare placement.Size) {
	for _, n := range c.receivers {
		free, usable := c.GetFreeSpace(n, BackgroundQuotaShare).Subtract(margin), c.needed.Subtract(c.heldSizes[n.Info.Node])
		spare.MemoryBytes += min(max(free.MemoryBytes, 0), usable.MemoryBytes)
		spare.DiskBytes += min(max(free.DiskBytes, 0), usable.DiskBytes)
	}
	return spare
}

// isSpaceAmple reports whether the copies fit in any order. A receiver rejects one only after it has taken its share of
// the needed memory, or of the needed disk space. So shares of 2 suffice, apart from those of a partition's two members.
func (c *spaceCheck) isSpaceAmple() bool {
	const requiredShare = 2
	shares := make([]float64, len(c.receivers))
	for index, n := range c.receivers {
		free := c.GetFreeSpace(n, BackgroundQuotaShare).Subtract(c.largest)
		shares[index] = max(min(float64(free.MemoryBytes)/float64(c.needed.MemoryBytes+1), float64(free.DiskBytes)/float64(c.needed.DiskBytes+1)), 0)
	}
	slices.Sort(shares)
	sum := 0.0
	for _, share := range shares[:max(len(shares)-(placement.CopyCount-1), 0)] {
		sum += share
	}
	return sum >= requiredShare
}

// countUnplacedCopies places the copies as a repair would.
func (c *spaceCheck) countUnplacedCopies() (count int) {
	nodes := make([]placement.Node, len(c.Nodes))
	isReceiver := map[*state.Node]bool{}
	for _, n := range c.receivers {
		isReceiver[n] = true
	}
	for index, n := range c.Nodes {
		nodes[index] = placement.Node{
			ID: ids.Node(n.Info.Node), Zone: n.Info.Zone, Rack: n.Rack, Machine: n.Machine,
			IsEligible: isReceiver[n], FreeSpace: c.GetFreeSpace(n, BackgroundQuotaShare),
		}
	}
	slices.SortStableFunc(c.copies, func(a, b lostCopy) int { return cmp.Compare(a.partition.GetID(), b.partition.GetID()) })
	var partitions []placement.Partition
	for index, lost := range c.copies {
		if p := lost.partition; index == 0 || p != c.copies[index-1].partition {
			description := placement.Partition{ID: p.GetID(), Size: c.GetCopySize(p)}
			for memberIndex, id := range p.Info.Active.Members {
				description.Members[memberIndex] = ids.Node(id)
			}
			partitions = append(partitions, description)
		}
	}
	model := placement.NewCluster(nodes, partitions)
	for _, lost := range c.copies {
		move, _ := model.Replace(lost.partition.GetID(), ids.Node(lost.member.Info.Node), placement.Constraints{IsRepair: true})
		count += state.CountIf(move.To == 0)
	}
	return count
}
