package checker

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/audit/trace"
)

// checkStatuses checks the controller's successive answers.
func (c *checker) checkStatuses() {
	previous := map[string]trace.Partition{}
	for _, status := range c.trace.Statuses {
		for _, problem := range []string{"hash_mismatch", "partition_lost"} {
			if slices.Contains(status.Problems, problem) {
				c.addViolation("lost-copies", fmt.Sprintf("status reports %s at %v", problem, status.Time))
			}
		}
		for _, partition := range status.Partitions {
			earlier, isKnown := previous[partition.ID]
			if isKnown && (partition.Epoch < earlier.Epoch || partition.Epoch == earlier.Epoch && partition.Epoch != 0 && partition.Owner != earlier.Owner) {
				c.addViolation("epoch-reuse", fmt.Sprintf("at %v a partition has a lower epoch, or a second owner in one epoch", status.Time), earlier, partition)
			}
			if isKnown && partition.Epoch > earlier.Epoch {
				c.Counts["epoch changes seen"]++
			}
			previous[partition.ID] = partition
		}
	}
	var lastReturn trace.Time
	for _, operation := range c.trace.Operations {
		lastReturn = max(lastReturn, operation.Return)
	}
	if count := len(c.trace.Statuses); count == 0 || !c.trace.Statuses[count-1].IsHealthy || c.trace.Statuses[count-1].Time < lastReturn {
		c.addViolation("final-health", "the cluster was not healthy after the last operation")
	}
}
