package faulttest

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

// addGaps records the median and the longest of the periods' longest waits. The load must have stopped.
func (r *run) addGaps(name string, periods []period) {
	var gaps []time.Duration
	for _, sent := range periods {
		gaps = append(gaps, r.recorder.measure(sent).Longest)
	}
	median, _, longest := getQuantiles(gaps)
	r.addDuration(name+"_gap_median", median)
	r.addDuration(name+"_gap_max", longest)
}

// failOwner applies fault to the target's owner, and returns that node and the period until the partition served again.
func (r *run) failOwner(fault func(owner string) time.Duration) (owner string, outage period) {
	const inFlightTime = 50 * time.Millisecond
	target := r.getTarget()
	faultAt := fault(target.Owner)
	r.waitForFailover(target)
	r.requireService(faultAt)
	return target.Owner, period{faultAt - inFlightTime, r.readClock()}
}

func (r *run) killOne(id string) time.Duration { return r.kill(id) }

func (r *run) powerOffOne(id string) time.Duration { return r.powerOff(id) }

func (r *run) restartOne(id string) { r.restart(id) }

func runOwnerKill(r *run) {
	r.start(r.newSetup(4))
	faults := []struct {
		name    string
		inject  func(string) time.Duration
		undo    func(string)
		outages []period
	}{
		{name: "killed", inject: r.killOne, undo: r.restartOne},
		{name: "powered_off", inject: r.powerOffOne, undo: r.restartOne},
		{name: "paused", inject: r.pause, undo: r.resume},
		{name: "cut_off", inject: r.isolate, undo: r.heal},
	}
	for round := range chooseForm(r, 1, 10) * len(faults) {
		fault := &faults[round%len(faults)]
		owner, outage := r.failOwner(fault.inject)
		fault.outages = append(fault.outages, outage)
		r.sleep(500 * time.Millisecond)
		fault.undo(owner)
		r.waitUntilHealthy()
		r.sleep(time.Second)
	}
	r.load.stop()
	for _, fault := range faults {
		r.addGaps(fault.name, fault.outages)
	}
}

// runOwnerPause lets the owner wake up cut off from the cluster and, in the full form, also to the news of its successor.
func runOwnerPause(r *run) {
	const pauseDuration = 8 * time.Second
	s := r.newSetup(1)
	s.tagCount = 256
	r.start(s)
	for _, wakesCutOff := range chooseForm(r, []bool{true}, []bool{true, false}) {
		target := r.getTarget()
		owner := target.Owner
		r.addCount(fmt.Sprintf("epoch_%d_held_request_count", target.Epoch), r.fillOwner(owner, wakesCutOff))
		pausedAt := r.pause(owner)
		if !wakesCutOff {
			r.heal(owner)
		}
		r.waitForFailover(target)
		checkAnswers := r.sendStaleRequests(target, owner)
		r.sleep(pausedAt + pauseDuration - r.readClock())
		r.resume(owner)
		r.sleep(time.Second)
		r.heal(owner)
		checkAnswers()
		r.waitUntilHealthy()
	}
}

// fillOwner cuts the links from the other members to owner, sends a burst, and returns the number of requests that owner holds.
// With cutsBothWays only owner has the burst's writes. Otherwise its successor adopts them.
func (r *run) fillOwner(owner string, cutsBothWays bool) (heldCount int) {
	const burstCount, minHeldCount = 4000, 2000
	for _, id := range exclude(append(r.listNodes(), r.listControllers()...), owner) {
		r.network.SetFault(faultnet.Fault{IsCut: true}, faultnet.Link{From: id, To: owner})
		r.network.SetFault(faultnet.Fault{IsCut: cutsBothWays}, faultnet.Link{From: owner, To: id})
	}
	r.addEvent("cut the members' links to %s (both ways: %t), and send %d requests", owner, cutsBothWays, burstCount)
	for range burstCount {
		r.load.startRequest(r.random)
	}
	r.waitUntil(maxOutage, fmt.Sprintf("%s to hold %d requests", owner, minHeldCount), func() bool {
		heldCount = r.getChildState(owner).Node.PendingCount
		return heldCount >= minHeldCount
	})
	return heldCount
}

// sendStaleRequests writes probeKey, and then sends member requests for it under the old route, which no client would do.
// The history lacks them, so that any effect of theirs is a violation. checkAnswers requires that each is turned away.
func (r *run) sendStaleRequests(old *wire.PartitionStatus, member string) (checkAnswers func()) {
	version := r.probe.requireSuccess(newPutRequest(probeKey, valueBytes)).Version
	requests := []*api.Request{newGetRequest(probeKey), newSwapRequest(probeKey, 1), newSwapRequest(probeKey, 0), newPutRequest(probeKey, valueBytes)}
	clusterID := r.getStatus().ClusterId
	connection, err := transport.Dialer{}.Dial(r.ctx, r.getAddress("stale client", member))
	r.requireNoError(err)
	context.AfterFunc(r.ctx, func() { connection.Close() })
	for index, request := range requests {
		request.CallId, request.ClusterId, request.Partition, request.Epoch = uint64(index+1), clusterID, old.Partition, old.Epoch
		request.AllowReplica = true
		if request.IsWrite() {
			request.ClientId, request.Sequence, request.SeenVersion = old.Epoch, request.CallId, version
		}
		_, err := connection.Write(frame.AppendMessage(nil, request))
		r.requireNoError(err)
	}
	r.addEvent("send %s %d requests of epoch %d", member, len(requests), old.Epoch)
	return func() {
		r.requireNoError(connection.SetReadDeadline(time.Now().Add(maxOutage)))
		reader := frame.NewReader(connection, api.MaxClientFrameBytes)
		for range requests {
			response, err := transport.ReadResponse(reader)
			r.requireNoError(err)
			// The burst can fill the write window, which rejects no read.
			isOverload := response.Status == api.Status_STATUS_OVERLOADED && requests[response.CallId-1].IsWrite()
			r.expect(response.Status == api.Status_STATUS_REDIRECT || response.Status == api.Status_STATUS_IN_DOUBT || isOverload,
				"%s answered a request of the old epoch %d with %v", member, old.Epoch, &response)
		}
	}
}

func newRackLossSetup(r *run) setup {
	s := r.newSetup(chooseForm(r, 64, 512))
	s.NodeCount, s.RackCount = chooseForm(r, 8, 48), chooseForm(r, 4, 8)
	s.rate, s.clientCount, s.tagCount = chooseForm(r, 500, 10_000), chooseForm(r, 4, 16), chooseForm(r, 256, 4096)
	s.leaseCount, s.recordCount = chooseForm(r, 64, 2000), chooseForm(r, 2000, 250_000)
	s.Policy.DisablesBalancing, s.Policy.RepairDelay = false, chooseForm(r, 10*time.Second, 0)
	return s
}

func runRackLoss(r *run) {
	const maxRoutesPerClientAndPartition, maxMessagesPerNodeAndSecond = 50, 50
	r.start(newRackLossSetup(r))
	steady := period{start: r.readClock()}
	r.sleep(chooseForm(r, 2*time.Second, 15*time.Second))
	steady.end = r.readClock()
	victims := r.delayRack("r1", "r2")
	countOwned := func() int {
		return len(slices.DeleteFunc(r.listPartitions(), func(p *wire.PartitionStatus) bool { return p.IsServing && !slices.Contains(victims, p.Owner) }))
	}
	ownedCount, shareCount := countOwned(), r.setup.PartitionCount/r.setup.RackCount
	r.require(ownedCount >= shareCount*3/4, "the rack owns %d partitions, expected about %d", ownedCount, shareCount)

	routeCount, before := r.countRouteRequests(), r.observer.getCounts()
	lostAt := r.powerOff(append(victims, r.getStatus().LeaderName)...)
	hasFailedOver := func() bool { return countOwned() == 0 }
	r.expectUnlessKnown(symptomSlowService, r.waitWithin(maxOutage, hasFailedOver), "the failover of the rack's partitions took over %v", maxOutage)
	r.waitUntil(settleTimeout, "the failover of the rack's partitions", hasFailedOver)
	r.sleep(time.Second)
	after, failover := r.observer.getCounts(), period{lostAt - 50*time.Millisecond, r.readClock()}
	epochCount, messageCount, routesSent := after.epochCount-before.epochCount, after.messageCount-before.messageCount, int(routeCount.Load())
	r.expect(epochCount <= 2*ownedCount, "%d epochs began for %d partitions", epochCount, ownedCount)
	r.expect(routesSent <= maxRoutesPerClientAndPartition*ownedCount*r.setup.clientCount,
		"%d clients sent %d route requests for %d partitions", r.setup.clientCount, routesSent, ownedCount)
	r.expect(float64(messageCount) <= maxMessagesPerNodeAndSecond*float64(r.setup.NodeCount)*(failover.end-lostAt).Seconds(),
		"%d nodes sent the controller %d messages in %v", r.setup.NodeCount, messageCount, failover.end-lostAt)

	r.waitUntil(settleTimeout, "the start of the repair", func() bool { return r.observer.getCounts().learnerCount > before.learnerCount })
	repair := period{start: r.addEvent("the repair starts")}
	r.waitUntil(settleTimeout, "three copies of every partition", func() bool { return r.getStatus().IsHealthy })
	repair.end = r.addEvent("every partition has three copies")
	r.load.stop()
	r.addCount("failed_over_partition_count", ownedCount)
	r.addCount("failover_epoch_count", epochCount)
	r.addCount("failover_route_request_count", routesSent)
	r.addCount("failover_controller_message_count", messageCount)
	r.addDuration("failover_max_wait", r.recorder.measure(failover).Longest)
	r.addFigure("three_copies_after_s", (repair.end - lostAt).Seconds())
	r.addDuration("steady_p99", r.recorder.measure(steady).P99)
	r.addDuration("repair_p99", r.recorder.measure(repair).P99)
}

// delayRack puts the replicas in laggingRack 1 s behind their owners in rack, and returns the nodes of rack.
func (r *run) delayRack(rack, laggingRack string) []string {
	listRack := func(name string) []string {
		return r.listProcesses(func(p localcluster.Process) bool { return p.Role == localcluster.RoleNode && p.Rack == name })
	}
	for _, from := range listRack(rack) {
		for _, to := range listRack(laggingRack) {
			r.network.SetFault(faultnet.Fault{Delay: time.Second}, faultnet.Link{From: from, To: to})
		}
	}
	r.addEvent("delay the links from rack %s to rack %s by 1 s", rack, laggingRack)
	r.sleep(2 * time.Second)
	return listRack(rack)
}

// countRouteRequests returns a counter of the route requests that the load's clients send from now on.
func (r *run) countRouteRequests() *atomic.Int64 {
	count := &atomic.Int64{}
	for _, c := range r.load.callers {
		r.network.SetFilter(c.name, faultnet.Filter{OnRequest: func(request *api.Request) *api.Response {
			if request.Operation == api.Operation_OPERATION_ROUTES {
				count.Add(1)
			}
			return nil
		}})
	}
	return count
}

func runControllerOutage(r *run) {
	const abandonedKey = "abandoned"
	s := r.newSetup(4)
	s.leaseTTL = chooseForm(r, 5*time.Second, api.DefaultTTL)
	r.start(s)
	survivor := pick(r.random, r.listControllers()...)
	victims := exclude(r.listControllers(), survivor)
	r.kill(victims...)
	duration := chooseForm(r, 8*time.Second, time.Minute)
	r.sleep(duration / 2)
	r.probe.requireSuccess(newAcquireRequest(abandonedKey, time.Second))
	r.sleep(duration / 2)
	operation, response := r.probe.call(newGetRequest(abandonedKey), maxOutage)
	r.expect(response.GetStatus() == api.Status_STATUS_NOT_FOUND, "expected the abandoned lease to have expired: %v", operation)
	r.expect(!r.getChildState(survivor).Controller.HasLeader, "%s has a leader without a majority", survivor)
	r.restart(victims...)
}
