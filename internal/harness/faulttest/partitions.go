package faulttest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

// targetKey is the load's key whose partition a scenario disturbs. Every key with the tag {0} shares that partition.
const targetKey = watchedPrefix + "{0}/a"

// callAdmin requires that call succeeds within settleTimeout.
func callAdmin[T any](r *run, call func(context.Context) (T, error)) T {
	ctx, cancel := context.WithTimeout(r.ctx, settleTimeout)
	defer cancel()
	result, err := call(ctx)
	r.requireNoError(err)
	return result
}

func (r *run) getStatus() *wire.ClusterStatus { return callAdmin(r, r.cluster.Admin().GetStatus) }

func (r *run) listPartitions() []*wire.PartitionStatus {
	return callAdmin(r, r.cluster.Admin().ListPartitions)
}

func (r *run) getTarget() *wire.PartitionStatus {
	return callAdmin(r, func(ctx context.Context) (*wire.PartitionStatus, error) {
		return r.cluster.Admin().LocatePartition(ctx, []byte(targetKey))
	})
}

func listReplicas(partition *wire.PartitionStatus) (replicas []string) {
	for _, member := range partition.Members {
		if member.Name != partition.Owner {
			replicas = append(replicas, member.Name)
		}
	}
	return replicas
}

// drawMembers returns the owner of partition, and its replicas in random order.
func (r *run) drawMembers(partition *wire.PartitionStatus) (owner, first, second string) {
	replicas, index := listReplicas(partition), r.random.IntN(2)
	return partition.Owner, replicas[index], replicas[1-index]
}

// findOutsider returns a node that is no member of partition.
func (r *run) findOutsider(partition *wire.PartitionStatus) string {
	return exclude(r.listNodes(), append(listReplicas(partition), partition.Owner)...)[0]
}

func (r *run) move(partition *wire.PartitionStatus, owner string) {
	r.addEvent("move partition %d to %s", partition.Partition, owner)
	callAdmin(r, func(ctx context.Context) (*wire.PartitionStatus, error) {
		return r.cluster.Admin().MovePartition(ctx, partition.Partition, owner, admin.Wait{})
	})
}

func (r *run) split(partition *wire.PartitionStatus) {
	r.addEvent("split partition %d", partition.Partition)
	callAdmin(r, func(ctx context.Context) ([]*wire.PartitionStatus, error) {
		return r.cluster.Admin().SplitPartition(ctx, partition.Partition, admin.Wait{})
	})
}

// waitForFailover waits until the target partition serves with another owner than in previous.
func (r *run) waitForFailover(previous *wire.PartitionStatus) {
	r.waitUntil(maxOutage, "a successor of "+previous.Owner, func() bool {
		target := r.getTarget()
		return target.IsServing && target.Owner != previous.Owner
	})
}

// waitUntilHealthy waits until every partition has three current copies, none changes, and every running process is ready.
func (r *run) waitUntilHealthy() {
	r.waitForSuccess(settleTimeout, func() error {
		// The status alone can predate a restart.
		return errors.Join(r.checkProcesses(), r.checkStatus())
	})
}

func (r *run) checkStatus() error {
	status := r.getStatus()
	if !status.IsHealthy || status.ChangingPartitionCount > 0 || int(status.UpNodeCount) < len(r.listNodes()) {
		return fmt.Errorf("the cluster is not healthy: %d nodes are up, %d partitions change, and its problems are %v",
			status.UpNodeCount, status.ChangingPartitionCount, status.Problems)
	}
	return nil
}

func (r *run) checkProcesses() error {
	for _, id := range r.listControllers() {
		if state, err := r.readChildState(id); err != nil || !state.Controller.HasLeader || state.Controller.WaitingFor != "" {
			return errors.Join(fmt.Errorf("%s has no leader, and waits for %q", id, state.Controller.WaitingFor), err)
		}
	}
	for _, id := range r.listNodes() {
		if state, err := r.readChildState(id); err != nil || !state.Node.IsRegistered || state.Node.RecoveringCount > 0 {
			return errors.Join(fmt.Errorf("%s is not registered, or has %d recovering copies", id, state.Node.RecoveringCount), err)
		}
	}
	return nil
}

// requireService requires that a write and a read of the target partition are answered within maxOutage of faultAt.
func (r *run) requireService(faultAt time.Duration) {
	r.probe.requireSuccess(newPutRequest(probeKey, valueBytes))
	r.probe.requireSuccess(newGetRequest(probeKey))
	outage := r.readClock() - faultAt
	r.expect(outage <= maxOutage, "the partition served %v after the fault, expected at most %v", outage, maxOutage)
}
