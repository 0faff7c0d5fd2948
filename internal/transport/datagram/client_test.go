package datagram

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestOneHandshakeReachesEveryNode(t *testing.T) {
	c := newIdleCluster(t, 12)
	c.runFor(time.Minute)
	c.expectConnections(1, 0)
	c.expectOnlyPackets()
	c.Close()
	c.settle()
	for index, n := range c.nodes {
		if stats := n.table.Stats; stats.JoinCount != 1 || stats.SessionCount != 0 {
			t.Errorf("node %d has %+v after Close, expected one join and no session", index, stats)
		}
	}
}

func TestOutageCostsNoHandshake(t *testing.T) {
	for _, downCount := range []int{1, 3} {
		for _, duration := range []time.Duration{time.Second, 7 * time.Second, time.Minute} {
			c := newTestCluster(t, 3)
			for _, isDown := range []bool{true, false} {
				for _, n := range c.nodes[:downCount] {
					if n.isDown, n.dropsPacket = isDown, nil; isDown {
						n.dropsPacket = dropAll
					}
				}
				if c.now += 10 * time.Millisecond; isDown && duration > 10*time.Second {
					c.Disconnect(c.nodes[0].path)
				}
				c.runFor(duration / 3)
			}
			c.expectConnections(0, 0)
			c.expectOnlyPackets()
		}
	}
}

func TestShortOutageCostsNoDial(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	n.dropsPacket, n.isDown = dropAll, true
	for start := c.now; !n.path.connection.exists; c.now += 100 * time.Millisecond {
		c.send(n, &api.Request{Operation: api.Operation_OPERATION_GET, TimeoutMs: 15_000})
		if elapsed := c.now - start; n.path.connection.exists && elapsed < 4900*time.Millisecond || elapsed > 7600*time.Millisecond {
			t.Fatalf("after %v, hasConnection is %t, expected a probe after 5 to 7.5 s", elapsed, n.path.connection.exists)
		}
	}
}

func TestTicketEndsTheOtherHandshakes(t *testing.T) {
	c := newIdleCluster(t, 2)
	c.nodes[0].isDown = true
	c.sendToAll()
	c.nodes[0].isDown = false
	c.runFor(time.Second)
	c.expectConnections(1, 0)
	c.expectOnlyPackets()
}

// A paused node's kernel accepts connections, so each probe that is not canceled leaves it a handshake.
func TestAnotherNodesAnswerCancelsTheProbe(t *testing.T) {
	c := newTestCluster(t, 2)
	paused := c.nodes[0]
	paused.dropsPacket = dropAll
	for step := range 40 {
		c.now += 100 * time.Millisecond
		if c.send(paused, newRead(0)); step%8 == 7 {
			c.send(c.nodes[1], newRead(0))
		}
	}
	c.expectConnections(0, 0)
}

func TestLossesCostNoConnection(t *testing.T) {
	c := newTestCluster(t, 1)
	packetCount := 0
	c.nodes[0].dropsPacket = func([]byte) bool { packetCount++; return packetCount%5 == 0 }
	c.runFor(10 * time.Minute)
	if c.handshakeCount+c.joinedCount > 0 || c.connectionRequestCount > 0 || len(c.responses) < 1000 {
		t.Errorf("%d handshakes, %d requests on TCP and %d responses in packets", c.handshakeCount, c.connectionRequestCount, len(c.responses))
	}
}

func TestBlockedPacketsMoveToTCPAndBack(t *testing.T) {
	tests := []struct {
		name                         string
		start                        func(testing.TB, int) *testCluster
		blockedCount, handshakeCount int
		delay                        time.Duration
	}{
		{"from the start", newIdleCluster, 3, 1, 600 * time.Millisecond},
		{"in mid-run", newTestCluster, 3, 0, 2500 * time.Millisecond},
		{"to one node", newTestCluster, 1, 0, 6 * time.Second},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c := test.start(t, 3)
			for _, n := range c.nodes[:test.blockedCount] {
				n.dropsPacket = dropAll
			}
			for _, duration := range []time.Duration{test.delay, time.Minute} {
				c.runFor(duration)
				c.connectionRequestCount = 0
				if c.sendToAll(); c.connectionRequestCount != test.blockedCount {
					t.Errorf("%d reads took TCP after %v, expected %d", c.connectionRequestCount, duration, test.blockedCount)
				}
			}
			for _, n := range c.nodes {
				n.dropsPacket = nil
			}
			c.runFor(2*maxJoinInterval + connectionIdleTimeout)
			c.expectConnections(test.handshakeCount, test.blockedCount-test.handshakeCount)
			c.expectOnlyPackets()
		})
	}
}

// A node closes a joined connection when its ticket expires.
func TestBlockedClientRenewsItsTicketAndReplacesItsConnections(t *testing.T) {
	c := newIdleCluster(t, 3)
	c.ticketLifetime = 20 * time.Second
	for _, n := range c.nodes {
		n.dropsPacket = dropAll
	}
	c.runFor(time.Second)
	for range 60 {
		c.runFor(time.Second)
		for index, n := range c.nodes {
			if held := n.path.connection.ticket; c.ticket == nil || held != nil && c.now >= held.expiresAt {
				t.Fatalf("at %v, the client or its connection to node %d has no valid ticket", c.now, index)
			}
		}
	}
	if c.handshakeCount > 7 || len(c.failures) > 0 {
		t.Errorf("%d handshakes and %d link failures, expected at most 7 and none", c.handshakeCount, len(c.failures))
	}
}

func TestClientEndsABusyJoinedConnectionWithItsTicket(t *testing.T) {
	c := newIdleCluster(t, 2)
	c.ticketLifetime = 20 * time.Second
	c.sendToAll()
	n, held := c.nodes[1], c.ticket
	for ; len(c.failures) == 0 && c.now < time.Minute; c.runFor(time.Second) {
		c.send(n, &api.Request{Operation: api.Operation_OPERATION_WATCH})
	}
	if c.now < held.expiresAt || c.now > held.expiresAt+time.Second || n.path.connection.exists {
		t.Errorf("the link failures %v have followed at %v, expected one at the ticket's end, %v", c.failures, c.now, held.expiresAt)
	}
}

func TestBlockedClientStaysOnTCPWhenItsJoinedConnectionEnds(t *testing.T) {
	c := newIdleCluster(t, 2)
	c.ticketLifetime = time.Minute
	c.runFor(time.Second)
	n := c.nodes[1]
	c.send(n, &api.Request{Operation: api.Operation_OPERATION_WATCH})
	for n.dropsPacket = dropAll; len(c.failures) == 0 && c.now < 2*time.Minute; {
		c.runFor(200 * time.Millisecond)
	}
	if len(c.failures) != 1 || c.now < 50*time.Second {
		t.Fatalf("%d link failures at %v, expected one at the ticket's end", len(c.failures), c.now)
	}
	if c.queue(n, newRead(0)) {
		t.Error("a read waits for a join after the ticket's end, expected it to take TCP")
	}
	n.dropsPacket = nil
	c.runFor(2*maxJoinInterval + connectionIdleTimeout)
	c.expectOnlyPackets()
}

func TestRefusedConnectionReplacesTheTicket(t *testing.T) {
	c := newTestCluster(t, 2)
	c.nodes[0].refusal = RefusalTicket
	refused := c.ticket
	for _, n := range c.nodes {
		c.send(n, &api.Request{Operation: api.Operation_OPERATION_LIST})
	}
	if c.expectConnections(1, 1); c.ticket == refused || c.nodes[1].path.connection.ticket != c.ticket {
		t.Error("the second connection has joined with the refused ticket")
	}
}

func TestDroppedTicketEndsAJoinedConnection(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	c.Disconnect(n.path)
	c.send(n, &api.Request{Operation: api.Operation_OPERATION_LIST})
	if c.DropTicket(); n.path.connection.exists || !slices.Equal(c.failures, []bool{true}) {
		t.Errorf("hasConnection is %t, and the link failures have mayHaveSent %v, expected false and [true]", n.path.connection.exists, c.failures)
	}
}

func TestSmallPathMTUShrinksTheSession(t *testing.T) {
	c := newIdleCluster(t, 2)
	n := c.nodes[1]
	n.dropsPacket = func(packet []byte) bool { return len(packet) > 1280 }
	c.runFor(time.Second)
	c.send(n, newRead(5000))
	if last := c.responses[len(c.responses)-1]; len(last.Value) != 5000 {
		t.Errorf("the last response has %d bytes, expected 5000", len(last.Value))
	}
	c.expectConnections(1, 0)
}

func TestRestartedNodeNeedsOnlyAJoin(t *testing.T) {
	c := newTestCluster(t, 2)
	n := c.nodes[1]
	n.table, n.refusal = NewTable(n, c.random, 0, 1), RefusalUnavailable
	c.sendToAll()
	c.sendToAll()
	if expected := []bool{true, false}; !slices.Equal(c.failures, expected) {
		t.Errorf("the link failures have mayHaveSent %v, expected %v", c.failures, expected)
	}
	n.refusal = RefusalNone
	c.expectOnlyPackets()
	c.expectConnections(0, 0)
}

func TestRefusedTicketIsReplacedOnce(t *testing.T) {
	c := newTestCluster(t, 3)
	for _, n := range c.nodes {
		c.Disconnect(n.path)
		n.refusal, n.isDown = RefusalTicket, true
	}
	c.sendToAll()
	for _, n := range c.nodes {
		n.refusal, n.isDown = RefusalNone, false
	}
	c.settle()
	c.runFor(time.Second)
	c.expectConnections(1, 0)
	c.expectOnlyPackets()
}

func TestTicketIsRenewedEarlyAtSpreadTimes(t *testing.T) {
	const lifetime = 20 * time.Second
	c := newIdleCluster(t, 3)
	c.ticketLifetime = lifetime
	c.runFor(time.Second)
	var intervals []time.Duration
	for c.connectionRequestCount = 0; len(intervals) < 20; {
		start := c.now
		for previous := c.ticket; c.ticket == previous; {
			c.runFor(200 * time.Millisecond)
		}
		intervals = append(intervals, c.now-start)
	}
	shortest, longest := slices.Min(intervals[1:]), slices.Max(intervals[1:])
	if shortest < lifetime/2 || longest > lifetime*4/5 || longest-shortest < lifetime/8 {
		t.Errorf("renewals after %v, expected them spread from half to three quarters of %v", intervals, lifetime)
	}
	if c.connectionRequestCount > 0 || len(c.failures) > 0 {
		t.Errorf("%d requests on TCP and %d link failures, expected none", c.connectionRequestCount, len(c.failures))
	}
}

func TestWhatDoesNotSuitPacketsTakesTCP(t *testing.T) {
	read, write := &api.TransactionOperation{Operation: api.Operation_OPERATION_GET}, &api.TransactionOperation{Operation: api.Operation_OPERATION_PUT}
	newTransaction := func(steps ...*api.TransactionOperation) *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{Operations: steps}}
	}
	c := newTestCluster(t, 1)
	for request, expected := range map[*api.Request]bool{
		{Operation: api.Operation_OPERATION_LEASE_RENEW, Value: make([]byte, 1100)}: true,
		{Operation: api.Operation_OPERATION_LEASE_RENEW, Value: make([]byte, 1200)}: false,
		{Operation: api.Operation_OPERATION_WATCH}:                                  false,
		newTransaction(read): true, newTransaction(write): true, newTransaction(read, write): false,
	} {
		if isQueued := c.queue(c.nodes[0], request); isQueued != expected {
			t.Errorf("%.80v: isQueued %t, expected %t", request, isQueued, expected)
		}
	}
	c.runFor(connectionIdleTimeout + time.Second)
	c.expectOnlyPackets()
}

func TestWindowFollowsTheSizeOfResponses(t *testing.T) {
	for valueBytes, expected := range map[int]int{100: maxBurstCount, 5000: maxLargeValueCount, 20000: 0} {
		c := newTestCluster(t, 1)
		n, count := c.nodes[0], 0
		c.send(n, newRead(valueBytes))
		for c.queue(n, newRead(valueBytes)) {
			count++
		}
		if hasRoom := c.queue(n, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW}); count != expected || !hasRoom {
			t.Errorf("after %d bytes: %d reads in packets, expected %d; room for a renewal: %t", valueBytes, count, expected, hasRoom)
		}
	}
}

func TestCallsShareABusyConnectionUntilItDrains(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	c.send(n, &api.Request{Operation: api.Operation_OPERATION_LIST})
	for range maxUnansweredCount / 4 {
		c.queue(n, &api.Request{Operation: api.Operation_OPERATION_LIST})
	}
	wasQueued := c.queue(n, newRead(0))
	c.settle()
	if isQueued := c.queue(n, newRead(0)); wasQueued || !isQueued {
		t.Errorf("a read was queued for a packet: %t beside a busy connection and %t afterwards, expected only afterwards", wasQueued, isQueued)
	}
}

func TestKeyIsReplacedBeforeItsLimit(t *testing.T) {
	c := newTestCluster(t, 1)
	p := c.nodes[0].path
	previous := p.session
	previous.sent[laneCalls] = rekeySequence
	c.expectOnlyPackets()
	previous.sent[laneCalls] = maxSequence
	if packet := previous.appendPacket(nil, kindRequests, laneCalls, nil, 0); p.session == previous || packet != nil {
		t.Errorf("the exhausted key is still in use, or has sealed %x", packet)
	}
}

func TestReplayedAcceptOpensNoSecondSession(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	var accept []byte
	n.dropsPacket = func(packet []byte) bool {
		if kind(packet[0]) == kindAccept {
			accept = packet
		}
		return false
	}
	c.Disconnect(n.path)
	c.sendToAll()
	n.dropsPacket = dropAll
	c.Disconnect(n.path)
	c.sendToAll()
	if c.receive(accept); n.path.session != nil {
		t.Error("a replayed accept has opened a session, which would use its nonces again")
	}
}

func FuzzClientHandlePacket(f *testing.F) {
	start := func(t testing.TB) *testCluster {
		c := newTestCluster(t, 2)
		c.nodes[1].dropsPacket = dropAll
		c.Disconnect(c.nodes[1].path)
		c.sendToAll()
		c.responses = nil
		return c
	}
	for _, packet := range start(f).sent {
		for packetKind := range kindContinuation + 1 {
			f.Add(append([]byte{byte(packetKind)}, packet[1:]...))
		}
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		c := start(t)
		c.receive(packet)
		if c.HandleClosedPort(packet, c.now); len(c.responses) > 0 || c.nodes[1].path.session != nil {
			t.Errorf("the forged packet %x was accepted", packet)
		}
	})
}

func TestClientThatAvoidsPacketsJoinsOnlyConnections(t *testing.T) {
	c := newIdleCluster(t, 3)
	c.AvoidsPackets = true
	c.runFor(time.Minute)
	if c.expectConnections(1, 2); len(c.sent) > 0 {
		t.Errorf("%d packets were sent, expected none", len(c.sent))
	}
}

func TestClientUsesTCPIfOnlyItsJoinsSucceed(t *testing.T) {
	c := newTestCluster(t, 1)
	n, sourcePort := c.nodes[0], clientAddress.Port()
	// A proxy forwards each packet from a new port.
	n.dropsPacket = func(packet []byte) bool {
		sourcePort++
		for _, answer := range c.exchange(n, packet, netip.AddrPortFrom(clientAddress.Addr(), sourcePort)) {
			c.receive(answer)
		}
		return true
	}
	c.Disconnect(n.path)
	c.runFor(joinSuspension / 2)
	if len(c.failures) != maxUnansweredSessionCount || c.connectionRequestCount < 100 {
		t.Errorf("%d failed sessions and %d requests on TCP, expected %d and all later ones", len(c.failures), c.connectionRequestCount, maxUnansweredSessionCount)
	}
	c.runFor(joinSuspension)
	if len(c.failures) != maxUnansweredSessionCount+1 {
		t.Errorf("%d failed sessions, expected one more after %v", len(c.failures), joinSuspension)
	}
	n.dropsPacket = nil
	c.runFor(joinSuspension)
	c.expectOnlyPackets()
}
