package datagram

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestReplayDeliversNoRequestAgain(t *testing.T) {
	for name, disturb := range map[string]func(*testCluster, *testNode){
		"same session": func(*testCluster, *testNode) {},
		"eviction":     func(_ *testCluster, n *testNode) { n.table.RemoveAll() },
		"restart":      func(c *testCluster, n *testNode) { n.table = NewTable(n, c.random, 0, 1) },
	} {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		for range 2 * replayWindowLength {
			c.send(n, newRead(0))
			c.send(n, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW})
		}
		disturb(c, n)
		n.callIDs = nil
		for _, packet := range c.sent {
			c.exchange(n, packet, clientAddress)
		}
		if len(n.callIDs) > 0 {
			t.Errorf("%s: the calls %v arrived again", name, n.callIDs)
		}
	}
}

func TestReplayWindowAgreesWithASet(t *testing.T) {
	random, window, seen, highest := rand.New(rand.NewPCG(1, 1)), replayWindow{}, map[int]bool{}, 0
	for range 200_000 {
		sequence := max(highest-random.IntN(1100)+random.IntN(1<<random.IntN(12)), 0)
		highest = max(highest, sequence)
		expected := !seen[sequence] && highest-sequence < replayWindowLength
		if seen[sequence] = true; window.markSeen(uint32(sequence)) != expected {
			t.Fatalf("sequence number %d with the highest at %d: expected isNew %t", sequence, highest, expected)
		}
	}
}

func TestFullWindowOfPacketsArrivesInReverse(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	n.dropsPacket, n.callIDs, c.sent = dropAll, nil, nil
	for c.queue(n, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW}) {
		c.SealRequests(n.path)
	}
	c.settle()
	for _, packet := range slices.Backward(c.sent) {
		c.exchange(n, packet, clientAddress)
	}
	if expected := maxBurstCount + maxUnansweredCount; len(n.callIDs) != expected {
		t.Errorf("%d requests arrived, expected %d", len(n.callIDs), expected)
	}
}

func TestEachJoinGetsAnotherKey(t *testing.T) {
	c := newTestCluster(t, 1)
	join, secret := c.findSent(kindJoin), c.ticket.Secret
	first := deriveSession(secret, c.exchange(c.nodes[0], join, clientAddress)[0], len(join))
	second := deriveSession(secret, c.exchange(c.nodes[0], join, clientAddress)[0], len(join))
	second.id = first.id
	if _, isValid := second.open(first.appendPacket(nil, kindRequests, 0, nil, 0), headerBytes); isValid {
		t.Error("a replayed join has the key of the first")
	}
}

func TestNoncesOfOneKeyDiffer(t *testing.T) {
	s, seen := deriveSession(nil, make([]byte, acceptClearBytes), MaxPacketBytes), map[string]bool{}
	for _, packetKind := range []kind{kindAccept, kindRequests, kindClose, kindResponses, kindContinuation, kindProbe, kindProbeAnswer} {
		for packetLane := range lane(requestLaneCount) {
			for _, sequence := range []uint32{0, 1, 1 << 8, 1 << 16, maxSequence} {
				seen[string(s.getNonce(appendHeader(nil, packetKind, packetLane, 0, sequence)))] = true
			}
		}
	}
	if expected := 7 * requestLaneCount * 5; len(seen) != expected {
		t.Errorf("%d distinct nonces, expected %d", len(seen), expected)
	}
}

func TestLanesDoNotDisplaceEachOtherInTheReplayWindow(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	n.dropsPacket = dropAll
	c.send(n, newRead(0))
	delayed, callID := c.findSent(kindRequests), c.lastCallID
	n.dropsPacket = nil
	for range 2 * replayWindowLength {
		c.send(n, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW})
	}
	if c.exchange(n, delayed, clientAddress); !slices.Contains(n.callIDs, callID) {
		t.Errorf("the delayed call %d was discarded", callID)
	}
}

func TestChangedOrMisaddressedPacketIsDiscarded(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	n.dropsPacket, n.callIDs = dropAll, nil
	c.send(n, newRead(0))
	packet := c.findSent(kindRequests)
	for index := range 8 * len(packet) {
		changed := bytes.Clone(packet)
		changed[index/8] ^= 1 << (index % 8)
		c.exchange(n, changed, clientAddress)
	}
	if c.exchange(n, packet, netip.MustParseAddrPort("127.0.0.1:10")); len(n.callIDs) > 0 {
		t.Errorf("the calls %v arrived", n.callIDs)
	}
	if c.exchange(n, packet, clientAddress); len(n.callIDs) != 1 {
		t.Errorf("the unchanged packet delivered the calls %v, expected one", n.callIDs)
	}
}

func TestFloodOfJoinsEvictsNoLiveSession(t *testing.T) {
	c := newTestCluster(t, 1)
	n, join := c.nodes[0], c.findSent(kindJoin)
	n.maxSessionCount = 2
	for range maxPendingCount + 1000 {
		c.exchange(n, join, clientAddress)
	}
	if len(n.table.slots) != 1+maxPendingCount || n.sessionCount != 1 {
		t.Errorf("%d slots and %d sessions, expected %d and 1", len(n.table.slots), n.sessionCount, 1+maxPendingCount)
	}
	c.expectOnlyPackets()
	c.Disconnect(n.path)
	c.expectOnlyPackets()
	if c.now += pendingTimeout; n.table.pendingCount == 0 {
		t.Fatal("no session is pending")
	}
	if n.table.Sweep(c.now); n.table.pendingCount != 0 || n.table.Stats.SessionCount != 1 {
		t.Errorf("%d pending sessions and %+v after the timeout, expected only the live one", n.table.pendingCount, n.table.Stats)
	}
}

func TestRejectionsAreBounded(t *testing.T) {
	c := newTestCluster(t, 1)
	n, packet, answerCount := c.nodes[0], c.findSent(kindRequests), 0
	n.table.RemoveAll()
	for range 2 * maxAnswersPerSecond {
		c.now += time.Second / (2 * maxAnswersPerSecond)
		answerCount += len(c.exchange(n, packet, clientAddress))
	}
	if answerCount < maxAnswersPerSecond || answerCount > maxAnswersPerSecond*12/10 {
		t.Errorf("%d answers in a second, expected about %d", answerCount, maxAnswersPerSecond)
	}
}

func TestSessionLimitLeavesTheClientToTCP(t *testing.T) {
	c := newIdleCluster(t, 2)
	c.nodes[1].maxSessionCount = 0
	c.runFor(time.Second)
	c.connectionRequestCount = 0
	if c.sendToAll(); c.connectionRequestCount != 1 || len(c.failures) > 0 {
		t.Errorf("%d reads on TCP and %d link failures, expected 1 and 0", c.connectionRequestCount, len(c.failures))
	}
}

func TestSweepEndsSessions(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"idle":      func(c *testCluster) { c.now += idleTimeout },
		"untrusted": func(c *testCluster) { c.nodes[0].isUntrusted = true },
		"expired":   func(c *testCluster) { c.nodes[0].table.slots[0].expiresAt = c.now },
	} {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		n.table.Sweep(c.now)
		before := n.sessionCount
		change(c)
		if n.table.Sweep(c.now + time.Millisecond); before != 1 || n.sessionCount != 0 {
			t.Errorf("%s: %d sessions and then %d, expected 1 and 0", name, before, n.sessionCount)
		}
	}
}

func TestResponsesOfAnySizeShareOneRun(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	for valueBytes := 1340; valueBytes < 2800; valueBytes++ {
		c.now, c.responses, n.path.largeUntil = c.now+1, nil, 0
		for _, size := range []int{10, valueBytes, 0, valueBytes} {
			c.queue(n, newRead(size))
		}
		c.SealRequests(n.path)
		if c.settle(); len(c.responses) != 4 || len(c.responses[3].Value) != valueBytes {
			t.Fatalf("%d responses with values of %d bytes, expected 4", len(c.responses), valueBytes)
		}
	}
}

func TestIncompleteResponseIsLost(t *testing.T) {
	for lostIndex := 2; lostIndex <= 5; lostIndex++ {
		c := newTestCluster(t, 1)
		n, packetCount := c.nodes[0], 0
		n.dropsPacket = func([]byte) bool { packetCount++; return packetCount == lostIndex }
		c.send(n, newRead(5000))
		if c.send(n, newRead(4999)); len(c.responses) != 1 || len(c.responses[0].Value) != 4999 {
			t.Errorf("without packet %d: %d responses, expected only the second", lostIndex, len(c.responses))
		}
	}
}

// newRoundTrip returns a function that carries one read and its response.
func newRoundTrip(t testing.TB) func() {
	c := newTestCluster(t, 1)
	n, request, response := c.nodes[0], newRead(0), frame.AppendMessage(nil, &api.Response{CallId: 1, Value: make([]byte, 300)})
	var output Batch
	var answered api.Response
	return func() {
		c.queue(n, request)
		c.SealRequests(n.path)
		SendOutput(c.TakeOutput(), func(run Run) {
			session, _ := n.table.HandlePacket(run.Packets, clientAddress, c.now, &output)
			n.table.QueueResponses(session.ID, response)
		})
		n.table.AppendResponses(0, 0, &output, nil)
		for run := range output.TakeRuns() {
			p, _ := c.HandlePacket(run.Packets, c.now)
			answered.CallId = c.lastCallID
			p.ObserveResponse(&answered, c.now)
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	b.ReportAllocs()
	for roundTrip := newRoundTrip(b); b.Loop(); {
		roundTrip()
	}
}

func BenchmarkJoin(b *testing.B) {
	c := newTestCluster(b, 1)
	join := c.findSent(kindJoin)
	b.ReportAllocs()
	for output := (&Batch{}); b.Loop(); *output = (Batch{data: output.data[:0], runs: output.runs[:0]}) {
		c.nodes[0].table.HandlePacket(join, clientAddress, c.now, output)
	}
}

func FuzzTableHandlePacket(f *testing.F) {
	for _, packet := range newTestCluster(f, 1).sent {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		n.callIDs = nil
		answerBytes := len(slices.Concat(c.exchange(n, packet, clientAddress)...))
		if answerBytes > len(packet) || len(n.callIDs) > 0 || n.sessionCount != 1 {
			t.Errorf("%x got %d bytes, delivered %v, and left %d sessions", packet, answerBytes, n.callIDs, n.sessionCount)
		}
	})
}

// FuzzAuthenticPayload lets a peer that has the key send any payload.
func FuzzAuthenticPayload(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 8, 1, 0, 0, 0, 0}, []byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Add([]byte{0, 0, 0, 2, 8}, []byte{1})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		for index, payload := range [][]byte{first, second} {
			packet := n.path.session.appendPacket(nil, kindRequests, laneCalls, payload, 0)
			_, requests := n.table.HandlePacket(packet, clientAddress, c.now, &Batch{})
			_, responses := c.HandlePacket(n.table.slots[0].appendPacket(nil, kindResponses+kind(index), 0, payload, 0), c.now)
			if measureFrames(requests) != len(requests) || measureFrames(responses) != len(responses) {
				t.Errorf("%x yields the incomplete frames %x and %x", payload, requests, responses)
			}
		}
	})
}

func TestSessionAnswersFromTheAddressOfItsJoin(t *testing.T) {
	c := newTestCluster(t, 1)
	n, localIP := c.nodes[0], netip.MustParseAddr("127.0.0.3")
	output := Batch{LocalIP: localIP}
	n.table.HandlePacket(c.findSent(kindJoin), clientAddress, c.now, &output)
	output.LocalIP = netip.MustParseAddr("127.0.0.4") // Another client's packet has arrived.
	n.table.QueueResponses(n.table.slots[1].ID, frame.AppendMessage(nil, &api.Response{CallId: 1}))
	n.table.AppendResponses(c.now, 0, &output, nil)
	if runs := slices.Collect(output.TakeRuns()); len(runs) != 2 || runs[0].LocalIP != localIP || runs[1].LocalIP != localIP {
		t.Errorf("the runs are %v, expected an accept and a response from %v", runs, localIP)
	}
}
