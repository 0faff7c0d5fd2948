package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/audit/trace"
)

const (
	minControllerCount = 3
	// reconnectDelay is the time that HTTP and gRPC may need after an episode to replace a broken connection.
	reconnectDelay = 4 * time.Second
)

// The faults during which a machine must still do its job as a copy, as a controller member, and as a gateway.
// A copy's slow disk can lower its partition's capacity below the load, which promise 5 excepts.
var (
	toleratedByCopy       = []string{"clock-step", "lossy-network"}
	toleratedByController = []string{"clock-step", "lossy-network", "slow-disk"}
	toleratedByGateway    = []string{"clock-step", "slow-disk", "stalled-disk"}
)

// exemption describes the calls to which promise 5 does not apply during one episode.
type exemption struct {
	trace.Episode
	isRecorderIsolated bool
	// partitions can lack a quorum, or need a controller that has no majority.
	partitions []trace.Partition
	// gateways are the machines whose HTTP and gRPC connections can break.
	gateways []string
}

// getFailedMachines returns the machines with prefix that have a fault in episode other than the tolerated ones.
func getFailedMachines(episode trace.Episode, prefix string, tolerated []string) (machines []string) {
	for _, fault := range episode.Faults {
		if !slices.Contains(tolerated, fault.Name) {
			machines = append(machines, fault.Machines...)
		}
	}
	return slices.DeleteFunc(machines, func(machine string) bool { return !strings.HasPrefix(machine, prefix) })
}

// findExemptions uses the fault log and the partitions' members and epochs, never the cluster's own view of its health.
func (c *checker) findExemptions() {
	controllerCount := minControllerCount
	for _, status := range c.trace.Statuses {
		controllerCount = max(controllerCount, status.ControllerCount)
	}
	for _, episode := range c.episodes {
		hasMajority := 2*len(getFailedMachines(episode, "c", toleratedByController)) < controllerCount
		added := exemption{
			Episode:            episode,
			isRecorderIsolated: slices.Contains(getFailedMachines(episode, "r", nil), c.trace.Header.Machine),
			partitions:         c.findExemptPartitions(episode, hasMajority),
			gateways:           getFailedMachines(episode, "n", toleratedByGateway),
		}
		c.exemptions = append(c.exemptions, added)
		if added.isRecorderIsolated || len(added.partitions) > 0 {
			c.Counts["episodes with exempt partitions"]++
		}
	}
}

// selectStatuses returns the statuses from the last one before begin to the first one after end.
func (c *checker) selectStatuses(begin, end trace.Time) []*trace.Status {
	statuses := c.trace.Statuses
	for len(statuses) > 1 && statuses[1].Time < begin {
		statuses = statuses[1:]
	}
	for len(statuses) > 1 && statuses[len(statuses)-2].Time > end {
		statuses = statuses[:len(statuses)-1]
	}
	return statuses
}

func (c *checker) findExemptPartitions(episode trace.Episode, hasControllerMajority bool) (exempt []trace.Partition) {
	failedNodes := getFailedMachines(episode, "n", toleratedByCopy)
	if len(failedNodes) == 0 {
		return nil
	}
	isExempt := map[string]bool{}
	for _, status := range c.selectStatuses(episode.Begin, episode.End) {
		for _, partition := range status.Partitions {
			if !isExempt[partition.ID] && (countNodesOn(failedNodes, partition.Members...) > 1 ||
				!hasControllerMajority && (countNodesOn(failedNodes, partition.Owner) > 0 || c.hasEpochChange(partition, episode))) {
				exempt, isExempt[partition.ID] = append(exempt, partition), true
			}
		}
	}
	return exempt
}

// countNodesOn returns how many of the nodes with ids run on machines.
func countNodesOn(machines []string, ids ...string) (count int) {
	for _, id := range ids {
		// A node that replaces another on its machine has the ID MACHINE-SUFFIX.
		if machine, _, _ := strings.Cut(id, "-"); slices.Contains(machines, machine) {
			count++
		}
	}
	return count
}

// hasEpochChange reports whether partition has another epoch, or is split, during episode or the recovery from it.
func (c *checker) hasEpochChange(partition trace.Partition, episode trace.Episode) bool {
	return slices.ContainsFunc(c.selectStatuses(episode.Begin, episode.End+recoveryTime), func(status *trace.Status) bool {
		return !slices.ContainsFunc(status.Partitions, func(other trace.Partition) bool { return other.ID == partition.ID && other.Epoch == partition.Epoch })
	})
}

func (e *exemption) coversKey(key string) bool {
	return e.isRecorderIsolated || slices.ContainsFunc(e.partitions, func(partition trace.Partition) bool { return partition.MayContain(key) })
}

// coversGateway reports whether the connection to the machine gateway, if that is not empty, can break.
func (e *exemption) coversGateway(gateway string) bool {
	return gateway != "" && (e.isRecorderIsolated || slices.Contains(e.gateways, gateway))
}

// getExemptEpisodes returns the episodes between begin and end in which promise 5 does not apply to a call that needs
// the machine gateway, if that is not empty, and the partitions of all keys.
func (c *checker) getExemptEpisodes(begin, end trace.Time, gateway string, keys ...string) (episodes []trace.Episode) {
	for _, exemption := range c.exemptions {
		episode, isGatewayCovered := exemption.Episode, exemption.coversGateway(gateway)
		if isGatewayCovered {
			episode.End += reconnectDelay
		}
		if episode.Begin <= end && episode.End >= begin && (isGatewayCovered || slices.ContainsFunc(keys, exemption.coversKey)) {
			episodes = append(episodes, episode)
		}
	}
	return episodes
}

// mayHaveBrokenStream reports whether the connection of a delivery's stream can have failed unnoticed.
func (c *checker) mayHaveBrokenStream(delivery *trace.Operation) bool {
	return delivery.StreamStart != 0 && slices.ContainsFunc(c.exemptions, func(exemption exemption) bool {
		return exemption.coversGateway(delivery.Gateway) && exemption.Begin <= delivery.Call && exemption.End+reconnectDelay >= delivery.StreamStart
	})
}
