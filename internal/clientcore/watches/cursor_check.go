package watches

import (
	"errors"
	"fmt"
	"sort"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
)

// cursorCheck confirms that the partitions of a cursor exist. A missing route proves nothing, because routes can be
// outdated. But an owner that confirms a read of an ancestor proves that the ancestor has not split.
type cursorCheck struct {
	watch        *Watch
	pendingCount int
	onValid      func()
}

// checkCursor calls onValid once all ancestors of positions are known to have split, or else ends the watch.
// positions covers all hashes, in their order.
func (w *Watch) checkCursor(positions []position, onValid func()) {
	c := &cursorCheck{watch: w, onValid: onValid}
	c.pendingCount++
	c.checkPartitions(w.layout.Roots(), positions)
	c.finishStep()
}

// checkPartitions requires that positions and partitions cover the same hashes.
func (c *cursorCheck) checkPartitions(partitions []routing.Partition, positions []position) {
	layout := c.watch.layout
	for _, partition := range partitions {
		lastHash := layout.Range(partition).Last
		count := sort.Search(len(positions), func(index int) bool { return layout.Range(positions[index].partition).First > lastHash })
		if count > 1 && c.watch.err == nil {
			c.checkAncestor(partition, positions[:count])
		}
		positions = positions[count:]
	}
}

func (c *cursorCheck) checkAncestor(ancestor routing.Partition, positions []position) {
	w := c.watch
	c.pendingCount++
	request := w.scope.newRequest(api.Operation_OPERATION_PROBE, w.clusterID, ancestor)
	call := w.manager.calls.Do(request, 0, func(result calls.Result) {
		switch {
		case result.Err == nil:
			w.Cancel(fmt.Errorf("%w: the cursor names partition %d, but its ancestor %d has not split",
				failure.ErrInvalid, positions[0].partition, ancestor))
		case errors.Is(result.Err, failure.ErrPartitionSplit):
			children := ancestor.Children()
			c.checkPartitions(children[:], positions)
		default:
			w.Cancel(result.Err)
		}
		c.finishStep()
	})
	if call.IsActive() {
		w.probes = append(w.probes, call)
	}
}

func (c *cursorCheck) finishStep() {
	if c.pendingCount--; c.pendingCount == 0 && c.watch.err == nil {
		c.watch.probes = nil
		c.onValid()
	}
}
