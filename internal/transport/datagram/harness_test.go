package datagram

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

var clientAddress = netip.MustParseAddrPort("127.0.0.1:9")

// testNode answers a request with `limit` zero bytes. It implements Gate.
type testNode struct {
	table *Table[string]
	path  *Path
	// refusal answers every join, and dropsPacket selects lost packets in both directions.
	refusal     Refusal
	dropsPacket func([]byte) bool
	// isDown keeps TCP from connecting.
	isDown, isUntrusted           bool
	sessionCount, maxSessionCount int
	// handshakeAt is the time at which the client's connection gets its greeting, or 0.
	handshakeAt                        time.Duration
	isConnected, isJoining, isFetching bool
	delay                              time.Duration
	callIDs                            []uint64
}

func (n *testNode) OpenTicket(sealed []byte) (Grant[string], Refusal) {
	return Grant[string]{Secret: bytes.Clone(sealed), Lifetime: time.Hour}, n.refusal
}
func (n *testNode) GetGreeting() *api.Greeting { return &api.Greeting{MemberName: "node"} }
func (n *testNode) Release(string)             { n.sessionCount-- }
func (n *testNode) IsTrusted(string) bool      { return !n.isUntrusted }

func (n *testNode) Acquire(string) bool {
	if n.sessionCount == n.maxSessionCount {
		return false
	}
	n.sessionCount++
	return true
}

// testCluster joins a Client to nodes by a network without delay. It implements ClientHost.
type testCluster struct {
	*Client
	t      testing.TB
	now    time.Duration
	random *rand.ChaCha8
	nodes  []*testNode
	// ticketLifetime is that of the next greeting.
	ticketLifetime time.Duration
	lastCallID     uint64
	// sent holds the client's packets, and responses those from packets.
	sent      [][]byte
	responses []*api.Response
	// failures holds mayHaveSent of each link failure.
	failures                                            []bool
	undelivered                                         []uint64
	handshakeCount, joinedCount, connectionRequestCount int
}

// newTestCluster returns a cluster whose client has a ticket from its first node, and a session with each.
func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	c := newIdleCluster(t, nodeCount)
	c.sendToAll()
	c.sendToAll()
	c.handshakeCount, c.connectionRequestCount, c.responses = 0, 0, nil
	return c
}

func newIdleCluster(t testing.TB, nodeCount int) *testCluster {
	c := &testCluster{t: t, now: time.Second, random: rand.NewChaCha8([32]byte{}), ticketLifetime: time.Hour}
	c.Client = NewClient(c, c.random)
	for index := range nodeCount {
		n := &testNode{maxSessionCount: -1}
		n.table, n.path = NewTable(n, c.random, 0, 1), &Path{Address: fmt.Sprintf("127.0.0.2:%d", index), Value: n}
		c.nodes = append(c.nodes, n)
		c.AddPath(n.path)
	}
	return c
}

func (c *testCluster) Resolve(p *Path) []netip.AddrPort {
	return []netip.AddrPort{netip.MustParseAddrPort(p.Address)}
}

func (c *testCluster) Connect(p *Path, ticket *api.Ticket, handshakeDelay time.Duration) {
	n := p.Value.(*testNode)
	n.isConnected, n.isJoining, n.delay, n.handshakeAt = false, ticket != nil, handshakeDelay, 0
}

func (c *testCluster) FetchTicket(p *Path) { p.Value.(*testNode).isFetching = true }

// completeHandshake returns the greeting of a TLS connection.
func (c *testCluster) completeHandshake() *api.Greeting {
	c.handshakeCount++
	secret := fmt.Appendf(nil, "secret from %v", c.now)
	return &api.Greeting{Ticket: &api.Ticket{Sealed: secret, Secret: secret, LifetimeMs: uint64(c.ticketLifetime.Milliseconds())}}
}

func (c *testCluster) SendFrames(_ *Path, frames []byte) {
	c.connectionRequestCount += len(slices.Collect(frame.Split(frames)))
}
func (c *testCluster) CloseConnection(p *Path) { p.Value.(*testNode).handshakeAt = 0 }

func (c *testCluster) ReportFailure(_ *Path, mayHaveSent bool, _ error) {
	c.failures = append(c.failures, mayHaveSent)
}

func (c *testCluster) ReportUndelivered(_ *Path, callIDs []uint64, _ bool, _ error, _ time.Duration) {
	c.undelivered = append(c.undelivered, callIDs...)
}

// queue reports whether request waits for a packet.
func (c *testCluster) queue(n *testNode, request *api.Request) bool {
	c.lastCallID++
	request.CallId = c.lastCallID
	isQueued := c.QueueRequest(n.path, request, c.now)
	if !isQueued {
		c.connectionRequestCount++
	}
	return isQueued
}

func newRead(valueBytes int) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_GET, Limit: uint32(valueBytes), TimeoutMs: 3000}
}

func (c *testCluster) send(n *testNode, request *api.Request) {
	c.queue(n, request)
	c.SealRequests(n.path)
	c.settle()
}

func (c *testCluster) sendToAll() {
	for _, n := range c.nodes {
		c.send(n, newRead(0))
	}
}

// runFor sends a read to each node every 200 ms.
func (c *testCluster) runFor(duration time.Duration) {
	const step = 10 * time.Millisecond
	for end := c.now + duration; c.now < end; c.now += step {
		c.Tick(c.now)
		if c.settle(); c.now%(20*step) == 0 {
			c.sendToAll()
		}
	}
}

// settle advances the connections, and carries packets until there is none.
func (c *testCluster) settle() {
	for _, n := range c.nodes {
		c.advanceConnection(n)
	}
	for output := c.TakeOutput(); output != nil; output = c.TakeOutput() {
		SendOutput(output, func(run Run) {
			for packet := range run.Split() {
				c.sent = append(c.sent, bytes.Clone(packet))
				c.deliverAnswers(c.nodes[run.Destination.Port()], packet)
			}
		})
	}
}

func (c *testCluster) advanceConnection(n *testNode) {
	if s := &n.path.connection; s.exists && !n.isDown && !n.isConnected {
		n.isConnected, n.handshakeAt = true, c.now+n.delay
		c.HandleConnected(n.path, c.now)
	}
	if n.isFetching && !n.isDown {
		n.isFetching = false
		c.HandleTicket(c.completeHandshake(), c.now, c.now)
	}
	if n.handshakeAt != 0 && c.now >= n.handshakeAt {
		greeting := &api.Greeting{}
		if n.handshakeAt = 0; n.isJoining && n.refusal != RefusalTicket {
			c.joinedCount++
		} else {
			greeting = c.completeHandshake()
		}
		c.HandleGreeting(n.path, greeting, c.now)
	}
	for n.path.connection.isGreeted && n.path.connection.owedCount > 0 {
		n.path.ObserveConnectionResponse(&api.Response{CallId: c.lastCallID}, c.now)
		c.CheckConnection(n.path, c.now)
	}
}

// exchange returns the packets with which n answers a copy of packet from source.
func (c *testCluster) exchange(n *testNode, packet []byte, source netip.AddrPort) (answers [][]byte) {
	var output Batch
	session, frames := n.table.HandlePacket(bytes.Clone(packet), source, c.now, &output)
	for whole := range frame.Split(frames) {
		var request api.Request
		_ = request.UnmarshalVT(whole[frame.HeaderBytes:])
		n.callIDs = append(n.callIDs, request.CallId)
		n.table.QueueResponses(session.ID, frame.AppendMessage(nil, &api.Response{CallId: request.CallId, Value: make([]byte, request.Limit)}))
	}
	collect := func(output *Batch) {
		for run := range output.TakeRuns() {
			for answer := range run.Split() {
				answers = append(answers, bytes.Clone(answer))
			}
		}
	}
	n.table.AppendResponses(0, 0, &output, collect)
	collect(&output)
	return answers
}

func (c *testCluster) deliverAnswers(n *testNode, packet []byte) {
	isLost := func(packet []byte) bool { return n.dropsPacket != nil && n.dropsPacket(packet) }
	if !isLost(packet) {
		for _, answer := range slices.DeleteFunc(c.exchange(n, packet, clientAddress), isLost) {
			c.receive(answer)
		}
	}
}

func (c *testCluster) receive(packet []byte) {
	p, frames := c.HandlePacket(bytes.Clone(packet), c.now)
	for whole := range frame.Split(frames) {
		response := &api.Response{}
		if err := response.UnmarshalVT(whole[frame.HeaderBytes:]); err != nil {
			c.t.Fatal(err)
		}
		if p.ObserveResponse(response, c.now); response.Greeting == nil {
			c.responses = append(c.responses, response)
		}
	}
}

func dropAll([]byte) bool { return true }

// findSent returns the last of the client's packets that has expected.
func (c *testCluster) findSent(expected kind) []byte {
	for _, packet := range slices.Backward(c.sent) {
		if kind(packet[0]) == expected {
			return packet
		}
	}
	c.t.Fatalf("the client has sent no packet of kind %d", expected)
	return nil
}

// expectOnlyPackets checks that a read of each node needs no connection, and that none is open.
func (c *testCluster) expectOnlyPackets() {
	c.t.Helper()
	c.responses, c.connectionRequestCount = nil, 0
	c.sendToAll()
	hasConnection := slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.path.connection.exists })
	if len(c.responses) != len(c.nodes) || c.connectionRequestCount > 0 || hasConnection {
		c.t.Errorf("%d of %d reads were answered in packets, and hasConnection is %t", len(c.responses), len(c.nodes), hasConnection)
	}
}

// expectConnections counts the connections with TLS, and those with a join.
func (c *testCluster) expectConnections(handshakeCount, joinedCount int) {
	c.t.Helper()
	if c.handshakeCount != handshakeCount || c.joinedCount != joinedCount {
		c.t.Errorf("%d handshakes and %d joined connections, expected %d and %d", c.handshakeCount, c.joinedCount, handshakeCount, joinedCount)
	}
}
