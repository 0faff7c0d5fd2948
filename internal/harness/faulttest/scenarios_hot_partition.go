package faulttest

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
)

// runHotPartition injects each fault while both replicas serve reads.
func runHotPartition(r *run) {
	s := r.newSetup(4)
	s.NodeCount = 4
	r.start(s)
	r.startHotLoad()
	for range chooseForm(r, 1, 5) {
		for _, inject := range []func(){
			r.isolateHotOwner,
			func() { r.failHotReplica(r.pause, r.resume) },
			func() { r.failHotReplica(r.powerOffOne, r.restartOne) },
			func() { r.split(r.getTarget()) },
			func() { r.move(r.getTarget(), r.findOutsider(r.getTarget())) },
		} {
			r.waitForReplicaReads()
			inject()
			r.waitUntilHealthy()
		}
	}
	r.waitForReplicaReads()
}

// startHotLoad reads and writes a few keys of the target partition. Writes have a client of their own.
func (r *run) startHotLoad() {
	const keyCount, readRate, writeRate = 32, 2500, 200
	startCalls := func(c *caller, rate int, newRequest func(key string) *api.Request) {
		c.traffic = trafficNative
		r.load.startWorker(func(random *rand.Rand) {
			var calls sync.WaitGroup
			runOpenLoop(r.load.ctx, rate, func() {
				request := newRequest(fmt.Sprint("hot/{0}/", random.IntN(keyCount)))
				calls.Go(func() { c.call(request, requestTimeout) })
			})
			calls.Wait()
		})
	}
	startCalls(r.newCaller("hot reader"), readRate, newGetRequest)
	startCalls(r.newCaller("hot writer"), writeRate, func(key string) *api.Request { return newPutRequest(key, valueBytes) })
}

// waitForReplicaReads waits until each replica of the target partition has answered further reads.
func (r *run) waitForReplicaReads() {
	const readCount = 200
	for _, replica := range listReplicas(r.getTarget()) {
		previousCount := r.getChildState(replica).Node.ReplicaReads
		r.waitUntil(settleTimeout, replica+" to answer reads as a replica", func() bool {
			return r.getChildState(replica).Node.ReplicaReads >= previousCount+readCount
		})
	}
}

// isolateHotOwner causes a failover, and requires that no member of the old epoch answers for it afterwards.
func (r *run) isolateHotOwner() {
	target := r.getTarget()
	r.failOwner(r.isolate)
	r.heal(target.Owner)
	for _, member := range append(listReplicas(target), target.Owner) {
		checkAnswers := r.sendStaleRequests(target, member)
		checkAnswers()
	}
}

func (r *run) failHotReplica(inject func(id string) time.Duration, undo func(id string)) {
	_, replica, _ := r.drawMembers(r.getTarget())
	inject(replica)
	r.sleep(time.Second)
	undo(replica)
}
