package faulttest

import (
	"context"
	"strings"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// staleNameDuration is the time for which names lead to the wrong servers.
const staleNameDuration = 3 * time.Second

func runAddressSwap(r *run) {
	r.start(r.newSetup(4))
	var nodeRecovery, controllerRecovery time.Duration
	for range chooseForm(r, 1, 3) {
		nodeRecovery = max(nodeRecovery, r.swapNodeAddresses())
		controllerRecovery = max(controllerRecovery, r.swapControllerAddresses())
	}
	r.addDuration("node_swap_recovery_max", nodeRecovery)
	r.addDuration("controller_swap_recovery_max", controllerRecovery)
	r.giveAddressToForeignNode()
	r.load.stop()
	r.expect(r.load.leaseLossCount.Load() == 0, "%d leases were lost", r.load.leaseLossCount.Load())
}

// swapAddresses restarts two processes, so that the name of each leads to the other.
func (r *run) swapAddresses(first, second string) (killedAt time.Duration) {
	killedAt = r.kill(first, second)
	r.addEvent("%s and %s exchange addresses", first, second)
	r.network.Misdirect(first, r.cluster.GetProcess(second).ListenAddress)
	r.network.Misdirect(second, r.cluster.GetProcess(first).ListenAddress)
	r.restart(first, second)
	r.getChildState(first)
	r.getChildState(second)
	r.sleep(staleNameDuration)
	return killedAt
}

func (r *run) correctNames(ids ...string) time.Duration {
	for _, id := range ids {
		r.network.Misdirect(id, "")
	}
	return r.addEvent("correct the names of %v", ids)
}

func (r *run) swapNodeAddresses() (recovery time.Duration) {
	owner, replica, _ := r.drawMembers(r.getTarget())
	killedAt := r.swapAddresses(owner, replica)
	status := r.getStatus()
	r.expect(status.ServingPartitionCount == 0, "%d partitions serve, expected none without two of three nodes",
		status.ServingPartitionCount)
	for _, problem := range status.Problems {
		r.expect(!strings.Contains(problem.Remedy, "--lost"), "every node runs, but the status has {%v}", problem)
	}
	correctedAt := r.correctNames(owner, replica)
	r.recorder.addOutage(killedAt)
	r.requireService(correctedAt)
	recovery = r.readClock() - correctedAt
	r.waitUntilHealthy()
	return recovery
}

// swapControllerAddresses ends with a failover, which needs the links among the controller's members and to its leader.
func (r *run) swapControllerAddresses() (recovery time.Duration) {
	leader, owner := r.getStatus().LeaderName, r.getTarget().Owner
	follower := pick(r.random, exclude(r.listControllers(), leader)...)
	r.swapAddresses(leader, follower)
	correctedAt := r.correctNames(leader, follower)
	r.kill(owner)
	r.requireService(correctedAt)
	recovery = r.readClock() - correctedAt
	r.restart(owner)
	r.waitUntilHealthy()
	return recovery
}

// giveAddressToForeignNode lets another cluster's node of the same name answer for the dead owner.
func (r *run) giveAddressToForeignNode() {
	layout := localcluster.GetDefaultLayout()
	layout.ControllerCount, layout.PartitionCount = 1, r.setup.PartitionCount
	foreign := callAdmin(r, func(ctx context.Context) (*localcluster.Cluster, error) {
		return localcluster.Start(ctx, localcluster.Config{Layout: layout})
	})
	defer func() { r.requireNoError(foreign.Stop()) }()

	owner, _ := r.failOwner(func(owner string) time.Duration {
		r.network.Misdirect(owner, foreign.GetProcess(owner).ListenAddress)
		r.addEvent("another cluster's node takes the address of %s", owner)
		return r.kill(owner)
	})
	r.sleep(staleNameDuration)
	r.correctNames(owner)
	r.restart(owner)
	r.waitUntilHealthy()

	reader, err := client.New(client.Config{Endpoints: foreign.ListEndpoints(), RequestTimeout: requestTimeout})
	r.requireNoError(err)
	defer reader.Close()
	list, err := reader.List(r.ctx, "", client.ListOptions{})
	r.requireNoError(err)
	r.expect(len(list.Records) == 0, "the other cluster has %d keys, expected none", len(list.Records))
}
