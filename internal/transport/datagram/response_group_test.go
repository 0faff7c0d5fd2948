package datagram

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestResponsesToOnePacketShareAPacketForABoundedTime(t *testing.T) {
	const maxHold = 2 * time.Millisecond
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	var output Batch
	var id host.Connection
	sendPacket := func(requestCount int) {
		for range requestCount {
			c.queue(n, newRead(0))
		}
		c.SealRequests(n.path)
		SendOutput(c.TakeOutput(), func(run Run) {
			session, _ := n.table.HandlePacket(run.Packets, clientAddress, c.now, &output)
			id = session.ID
		})
	}
	for index, round := range []struct {
		requestCount, responseCount, expectedCount int
		isHolding                                  bool
	}{
		{1, 1, 1, false},
		{3, 2, 0, true},
		{2, 1, 3, false}, // The later packet's requests hold nothing back.
		{0, 1, 0, true},
		{0, 0, 0, true},
		{0, 0, 1, false}, // Its other request is never answered.
		{1, 1, 1, false},
	} {
		c.now += maxHold / 2
		sendPacket(round.requestCount)
		for range round.responseCount {
			n.table.QueueResponses(id, frame.AppendMessage(nil, &api.Response{CallId: 1}))
		}
		isHolding, sentCount := n.table.AppendResponses(c.now, maxHold, &output, nil), 0
		for run := range output.TakeRuns() {
			_, frames := c.HandlePacket(run.Packets, c.now)
			for range frame.Split(frames) {
				sentCount++
			}
		}
		if sentCount != round.expectedCount || isHolding != round.isHolding {
			t.Errorf("round %d: %d responses sent and isHolding %v, expected %d and %v",
				index, sentCount, isHolding, round.expectedCount, round.isHolding)
		}
	}
}

func TestSlowResponseWaitsLongerForItsGroup(t *testing.T) {
	const minHold, requestedAt = time.Millisecond, time.Second
	for responseTime, expectedHold := range map[time.Duration]time.Duration{
		toleratedResponseTime: minHold, toleratedResponseTime + 2*time.Millisecond: slowGroupFactor * 2 * time.Millisecond, time.Second: maxSlowGroupHold,
	} {
		group, now := responseGroup{missingCount: 1}, requestedAt+responseTime
		if group.takeIfDue(now, requestedAt, minHold) || group.takeIfDue(now+expectedHold-1, requestedAt, minHold) ||
			!group.takeIfDue(now+expectedHold, requestedAt, minHold) {
			t.Errorf("a response after %v was not held for %v", responseTime, expectedHold)
		}
	}
}
