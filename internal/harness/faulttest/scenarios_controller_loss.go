package faulttest

import (
	"context"
	"errors"
	"time"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

// startForControllerLoss starts five nodes, so that two moves leave two former members.
func (r *run) startForControllerLoss() {
	s := r.newSetup(2)
	s.NodeCount, s.RackCount = 5, 5
	r.start(s)
}

// moveAndSplit changes the target partition's members and range, and returns the number of partitions.
func (r *run) moveAndSplit() int {
	for range 2 {
		r.move(r.getTarget(), r.findOutsider(r.getTarget()))
		r.waitUntilHealthy()
	}
	r.split(r.getTarget())
	r.waitUntilHealthy()
	return len(r.listPartitions())
}

// replaceControllerDisks restarts the members ids on the disks that replaceDisks install. It kills the target's owner
// meanwhile, so that the partition needs a controller with the right map, and returns that node and the time.
func (r *run) replaceControllerDisks(ids []string, replaceDisks []func()) (owner string, killedAt time.Duration) {
	owner = r.getTarget().Owner
	r.kill(ids...)
	r.observer.mutex.Lock()
	r.observer.tracker.IsRolledBack = true
	r.observer.mutex.Unlock()
	for _, replaceDisk := range replaceDisks {
		replaceDisk()
	}
	killedAt = r.kill(owner)
	r.restart(ids...)
	return owner, killedAt
}

func (r *run) prepareDisks(ids []string, isOld bool) (replaceDisks []func()) {
	for _, id := range ids {
		replaceDisks = append(replaceDisks, r.prepareDisk(id, isOld))
	}
	return replaceDisks
}

func (r *run) recoverController(ctx context.Context) (*wire.GroupStatus, error) {
	r.addEvent("recover the controller")
	return r.cluster.Admin().RecoverController(ctx, 0, admin.Wait{})
}

// requireRebuiltMap requires a failover from owner, and partitionCount healthy partitions after its return.
func (r *run) requireRebuiltMap(owner string, killedAt time.Duration, partitionCount int) {
	r.requireService(killedAt)
	r.restart(owner)
	r.waitUntilHealthy()
	count := len(r.listPartitions())
	r.expect(count == partitionCount, "the map has %d partitions, expected %d", count, partitionCount)
}

func runControllerLoss(r *run) {
	r.startForControllerLoss()
	for range chooseForm(r, 1, 3) {
		for _, lost := range [][]string{exclude(r.listControllers(), pick(r.random, r.listControllers()...)), r.listControllers()} {
			partitionCount := r.moveAndSplit()
			owner, killedAt := r.replaceControllerDisks(lost, r.prepareDisks(lost, false))
			callAdmin(r, r.recoverController)
			r.addDuration("recovery_time", r.readClock()-killedAt)
			r.requireRebuiltMap(owner, killedAt, partitionCount)
		}
	}
}

func runControllerRollback(r *run) {
	r.startForControllerLoss()
	for range chooseForm(r, 1, 3) {
		controllers := r.listControllers()
		replaceDisks := r.prepareDisks(controllers, true)
		partitionCount := r.moveAndSplit()
		owner, killedAt := r.replaceControllerDisks(controllers, replaceDisks)
		r.requireRebuiltMap(owner, killedAt, partitionCount)
		_, err := r.recoverController(r.ctx)
		r.expect(errors.As(err, new(*admin.RejectedError)), "the recovery of a working controller returned %v, expected a rejection", err)
	}
}
