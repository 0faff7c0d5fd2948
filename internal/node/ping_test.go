package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// ping returns the answer that the host's reader gets from m at now, or nil.
func (c *cluster) ping(m *machine, expectedClusterID uint64, now time.Duration) *api.Response {
	request := &api.Request{CallId: 1, Operation: api.Operation_OPERATION_PING, ClusterId: expectedClusterID}
	answer := m.node.AnswerPing(encodeMessage(c.t, request), now)
	if answer == nil {
		return nil
	}
	response := &api.Response{}
	if err := response.UnmarshalVT(answer); err != nil {
		c.t.Fatal(err)
	}
	return response
}

// tickWithoutMessages lets duration pass on m alone, whose messages are lost.
func (c *cluster) tickWithoutMessages(m *machine, duration time.Duration) {
	for end := c.now + duration; c.now < end; c.inFlight = nil {
		c.now += 10 * time.Millisecond
		m.run(m.process.Tick)
	}
}

func TestPingIsLeftToTheQueueByAStuckNodeAndByAnotherCluster(t *testing.T) {
	c := newCluster(t)
	m := c.machines[0]
	c.settle(c.machines, 20*time.Millisecond)
	if response := c.ping(m, clusterID, c.now); response == nil || response.CallId != 1 {
		t.Errorf("a running node answers {%v}, expected call_id 1", response)
	}
	if response := c.ping(m, clusterID, c.now+time.Second); response != nil {
		t.Errorf("a node without a tick for 1 s answers {%v}, expected nil", response)
	}
	if response := c.ping(m, clusterID+1, c.now); response != nil {
		t.Errorf("a node of another cluster answers {%v}, expected nil", response)
	}
	c.checker.isDisabled = true // It expects an epoch in every answer.
	if queued := c.sendRequest(m, &api.Request{Operation: api.Operation_OPERATION_PING}, "ping").response; queued == nil || queued.Status != 0 {
		t.Errorf("a queued ping has the response {%v}, expected OK", queued)
	}
}

func TestPingReportsTheWaitForACommitAndForAnOwner(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		f := newRelayFixture(t)
		m := f.owner
		if isRelayed {
			m = f.relay
		}
		f.settle(f.machines, time.Second)
		before := f.ping(m, 0, f.now).RequestDelayMs
		f.sendRequest(m, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key, AllowForwarding: isRelayed}, "put")
		f.tickWithoutMessages(m, 200*time.Millisecond)
		if during := f.ping(m, 0, f.now).RequestDelayMs; before != 0 || during != 200 {
			t.Errorf("isRelayed=%t: request_delay_ms is %d and then %d, expected 0 and 200", isRelayed, before, during)
		}
	}
}

func TestRelayAnswersARequestThatItsOwnerHasNeverReceived(t *testing.T) {
	f := newRelayFixture(t)
	put := f.sendRequest(f.relay, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key, AllowForwarding: true}, "put")
	f.inFlight = slices.DeleteFunc(f.inFlight, func(sent message) bool { return sent.from == f.relay.name })
	f.settle(f.machines, 12*time.Second)
	if status := put.response.GetStatus(); status != api.Status_STATUS_IN_DOUBT {
		t.Errorf("the lost write has status %v, expected IN_DOUBT", status)
	}
}

func TestRelayReportsNoDelayForARequestThatItsOwnerDoesNotHave(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		f := newRelayFixture(t)
		f.settle(f.machines, time.Second)
		put := f.sendRequest(f.relay, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key, AllowForwarding: true}, "put")
		if isLost {
			f.inFlight = nil
		}
		// No disk writes, so a put that has arrived waits for its commit.
		for end := f.now + 900*time.Millisecond; f.now < end; {
			f.now += host.TickInterval
			for _, m := range f.machines {
				m.run(func() { m.process.Tick() })
			}
			for len(f.inFlight) > 0 {
				f.deliver(func(message) bool { return true })
			}
		}
		expected := map[bool]uint32{true: 0, false: 900}[isLost]
		if delayMs := f.ping(f.relay, 0, f.now).RequestDelayMs; delayMs != expected || put.response != nil {
			t.Errorf("isLost=%t: request_delay_ms is %d and the response {%v}, expected %d and none", isLost, delayMs, put.response, expected)
		}
	}
}

func TestPingReportsTheQueueDelayOfRenewalsButNotOfQueries(t *testing.T) {
	for operation, isReported := range map[api.Operation]bool{
		api.Operation_OPERATION_LEASE_RENEW: true, api.Operation_OPERATION_PROBE: false, api.Operation_OPERATION_ROUTES: false,
	} {
		f := newRelayFixture(t)
		f.settle(f.machines, time.Second)
		f.checker.isDisabled = true // It expects an epoch in every answer.
		f.owner.process.ObserveQueueDelay(9 * time.Second)
		f.sendRequest(f.owner, &api.Request{Operation: operation, Key: f.key}, "queued request")
		f.settle(f.machines, 20*time.Millisecond)
		if delayMs := f.ping(f.owner, 0, f.now).RequestDelayMs; (delayMs >= 9000) != isReported {
			t.Errorf("%v: request_delay_ms is %d after a wait of 9 s, expected isReported=%t", operation, delayMs, isReported)
		}
	}
}
