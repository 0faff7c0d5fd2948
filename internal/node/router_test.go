package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// sendLookup restarts D, which then knows no route, and asks it for one.
func sendLookup(c *cluster) *call {
	c.runSteps("restart D")
	return c.sendRequest(c.findMachine("D"), &api.Request{Operation: api.Operation_OPERATION_ROUTES}, "routes")
}

func TestUnknownRouteIsFetchedBeforeTheAnswer(t *testing.T) {
	c := newCluster(t)
	lookup := sendLookup(c)
	if lookup.response != nil {
		t.Fatalf("response %v, expected none before the controller's answer", lookup.response)
	}
	c.deliverBetween(controllerName, "D")
	if routes := lookup.response.GetRoutes(); len(routes) != 1 || routes[0].Members[0].Name != "A" {
		t.Errorf("response %v, expected one route with the owner A", lookup.response)
	}
}

func TestUnknownRouteIsRejectedIfTheControllerIsSilent(t *testing.T) {
	c := newCluster(t)
	lookup := sendLookup(c)
	c.inFlight = nil
	c.settle(c.machines, 120*time.Millisecond)
	if lookup.response.GetStatus() != api.Status_STATUS_OVERLOADED {
		t.Errorf("response %v, expected OVERLOADED", lookup.response)
	}
}

func TestSuspectedRouteIsQueriedOnlyWithoutASharedMap(t *testing.T) {
	for isMapShared, expectedCount := range map[bool]int{false: 1, true: 0} {
		c := newCluster(t)
		m, update := c.findMachine("D"), c.buildMapUpdate(c.partitions.List(), false)
		update.MapUpdate.IsMapShared = isMapShared
		m.receive(encodeMessage(t, update))
		for range 3 {
			c.sendRequest(m, &api.Request{Operation: api.Operation_OPERATION_ROUTES}, "routes")
		}
		if count := c.deliver(func(sent message) bool { return sent.from == controllerName }); count != expectedCount {
			t.Errorf("isMapShared %v: %d route queries, expected %d", isMapShared, count, expectedCount)
		}
	}
}

// subscribe asks C, which is sent the whole map, for a route after the first epoch.
func (c *cluster) subscribe(waitMs uint32) *call {
	known := &api.KnownRoutes{Partitions: []uint64{c.partitions.List()[0].Partition}, Epochs: []uint64{1}, StalledCount: 1}
	request := &api.Request{Operation: api.Operation_OPERATION_ROUTES, KnownRoutes: known, WaitMs: waitMs}
	return c.sendRequest(c.findMachine("C"), request, "routes")
}

// announceHandover tells C alone that B owns the partition in epoch 2.
func (c *cluster) announceHandover() {
	info := c.partitions.List()[0].CloneVT()
	info.Revision, info.Active.Number, info.Active.Owner = c.revision+1, 2, info.Active.Members[1]
	update := c.buildMapUpdate([]*wire.PartitionInfo{info}, false)
	update.MapUpdate.IsMapShared = true
	c.findMachine("C").receive(encodeMessage(c.t, update))
}

func expectNewOwner(t *testing.T, subscription *call) {
	t.Helper()
	routes := subscription.response.GetRouteChanges().ListRoutes()
	if len(routes) != 1 || routes[0].Epoch != 2 || routes[0].Members[0].Name != "B" {
		t.Errorf("response %v, expected one route with epoch 2 and the owner B", subscription.response)
	}
}

func TestOutdatedSubscriberIsAnsweredAtOnce(t *testing.T) {
	c := newCluster(t)
	c.runSteps("begin owner=B A B C\nfinish-change A B C")
	expectNewOwner(t, c.subscribe(1000))
}

func TestSubscriberThatAsksBeforeAChangeIsToldOfIt(t *testing.T) {
	c := newCluster(t)
	subscription := c.subscribe(1000)
	if subscription.response != nil {
		t.Fatalf("response %v, expected none before a change", subscription.response)
	}
	c.announceHandover()
	expectNewOwner(t, subscription)
}

func TestSubscriptionWithoutAChangeEndsAtItsDeadline(t *testing.T) {
	c := newCluster(t)
	subscription := c.subscribe(50)
	c.settle(c.machines, 70*time.Millisecond)
	if response := subscription.response; response == nil || response.Status != api.Status_STATUS_OK || response.RouteChanges != nil {
		t.Errorf("response %v, expected OK without routes", response)
	}
}

func TestSubscriptionWithoutAnEpochForEachPartitionIsInvalid(t *testing.T) {
	c := newCluster(t)
	request := &api.Request{Operation: api.Operation_OPERATION_ROUTES, KnownRoutes: &api.KnownRoutes{Partitions: []uint64{1}}}
	if response := c.sendRequest(c.findMachine("C"), request, "routes").response; response.GetStatus() != api.Status_STATUS_INVALID {
		t.Errorf("response %v, expected INVALID", response)
	}
}

func TestResponsesAnnounceForAWhileThatANodeHasLostItsLastPartition(t *testing.T) {
	c := newCluster(t)
	getRevision := func() uint64 {
		return c.sendRequest(c.findMachine("C"), &api.Request{Operation: api.Operation_OPERATION_ROUTES}, "routes").response.RouteRevision
	}
	before := getRevision()
	c.announceHandover()
	expected, during := c.revision+1, getRevision()
	c.settle(c.machines, 11*time.Second)
	if after := getRevision(); before != 0 || during != expected || after != 0 {
		t.Errorf("route_revision is %d, %d and %d, expected 0, %d and 0", before, during, after, expected)
	}
}
