package sim

import (
	"maps"
	"slices"

	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
)

// forgetStoredCopies is called when a fault destroys data on the disk of m.
func (o *observer) forgetStoredCopies(m *machine) { clear(o.getPeerRecord(m).storedEpochs) }

// checkRecoveredCopies checks that a new process has loaded every copy that was once current on its disk,
// unless the controller can have ordered its deletion. Crashes, power losses and failed writes excuse nothing.
func (o *observer) checkRecoveredCopies(p *process) {
	if p.node == nil || o.skipsInvariants {
		return
	}
	epochs := o.getPeerRecord(p.machine).storedEpochs
	o.views = p.node.AppendCopyViews(o.views[:0])
	for _, id := range slices.Sorted(maps.Keys(epochs)) {
		o.checkRecoveredCopy(p.machine, id, epochs[id])
	}
}

// checkRecoveredCopy checks that o.views covers the range of id, of which m had a current copy in epoch.
func (o *observer) checkRecoveredCopy(m *machine, id routing.Partition, epoch uint64) {
	overlaps := func(other routing.Partition) bool { return other.Covers(id) || id.Covers(other) }
	switch {
	case slices.ContainsFunc(o.views, func(view node.CopyView) bool { return view.Partition.Covers(id) }):
	case o.hasViewWithin(id):
		for _, child := range id.Children() {
			o.checkRecoveredCopy(m, child, epoch)
		}
	case !o.hasBeenReplaced(m, overlaps, epoch):
		o.simulation.fail("%s discarded its copy of partition %d, current in epoch %d, without a disk fault or an order", m.name, id, epoch)
	}
}
