package reactor

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// datagramClient has no congestion window and no backoff.
type datagramClient struct {
	testClient
	t       *testing.T
	server  testServer
	socket  net.Conn
	ciphers datagram.Ciphers
	// record is the header of the last packet.
	record datagram.Record
}

// startDatagramClient starts a server with a UDP port, and connects to it.
func startDatagramClient(t *testing.T, config Config) *datagramClient {
	if eventLoopCount == 0 {
		t.Skip("datagrams need event loops")
	}
	reservation, err := net.ListenPacket("udp", anyPort)
	requireNoError(t, err)
	address := reservation.LocalAddr().String()
	socket, err := net.Dial("udp", address)
	c := &datagramClient{t: t, socket: newTestClient(t, socket, err)}
	reservation.Close()
	config.DatagramSockets, err = datagram.ListenGroup(address, eventLoopCount)
	requireNoError(t, err)
	for _, opened := range config.DatagramSockets {
		t.Cleanup(func() { _ = opened.Close() })
	}
	config.MaxDatagramOpenDelay = cmp.Or(config.MaxDatagramOpenDelay, testTimeout)
	c.server = startServer(t, anyPort, config)
	c.testClient = dialClient(t, transport.Dialer{}, c.server.address)
	return c
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *datagramClient) sendControls(control *api.DatagramControl, count int) {
	_, err := c.Write(bytes.Repeat(frame.AppendMessage(nil, control), count))
	requireNoError(c.t, err)
}

// readFrame returns the next response on the stream, which can be a greeting.
func (c *datagramClient) readFrame() *api.Response {
	payload, err := c.reader.ReadFrame()
	requireNoError(c.t, err)
	response := &api.Response{}
	requireNoError(c.t, response.UnmarshalVT(payload))
	return response
}

func (c *datagramClient) openSession() {
	c.sendControls(&api.DatagramControl{ClientSpi: datagram.MinSPI}, 1)
	var offer *api.DatagramOffer
	for offer == nil {
		offer = c.readFrame().Greeting.GetDatagramOffer()
	}
	var err error
	c.ciphers, err = datagram.NewCiphers(offer, nil)
	requireNoError(c.t, err)
	c.sendPacket(nil)
	packet := make([]byte, datagram.MaxPacketBytes)
	_, err = c.socket.Read(packet)
	requireNoError(c.t, err)
	probe, _ := c.ciphers.Responses.OpenPacket(packet)
	c.record.Challenge = probe.Challenge
}

func (c *datagramClient) sendPacket(frames []byte) {
	c.record.Sequence, c.record.Frames = c.record.Sequence+1, frames
	_, err := c.socket.Write(c.ciphers.Requests.AppendPacket(nil, c.record, true))
	requireNoError(c.t, err)
}

// sendReads sends one packet, and reports whether the server has accepted it.
func (c *datagramClient) sendReads(count int, responseBytes uint32) (isAccepted bool) {
	read := &api.Request{CallId: 1, Operation: api.Operation_OPERATION_GET, Limit: responseBytes}
	before := c.server.getDatagramStats()
	c.sendPacket(bytes.Repeat(frame.AppendMessage(nil, read), count))
	return c.waitForChange(before).DiscardedCount == before.DiscardedCount
}

var timeoutReport = &api.DatagramControl{UnansweredPackets: [][]byte{{}}}

// reportTimeout moves the session's calls to the stream.
func (c *datagramClient) reportTimeout() {
	before := c.server.getDatagramStats()
	c.sendControls(timeoutReport, 1)
	c.waitForChange(before)
}

func (c *datagramClient) waitForChange(before DatagramStats) DatagramStats {
	for deadline := time.Now().Add(testTimeout); c.server.getDatagramStats() == before; time.Sleep(10 * time.Microsecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("the counters are still %+v after %v", before, testTimeout)
		}
	}
	return c.server.getDatagramStats()
}

func (c *datagramClient) getAcceptedConnection() *connection {
	c.server.mutex.RLock()
	defer c.server.mutex.RUnlock()
	return c.server.connections[1]
}

func TestDatagramSessionEndsWithItsCertificate(t *testing.T) {
	c := startDatagramClient(t, Config{ValidityCheckInterval: time.Millisecond})
	c.openSession()
	before, expired := c.server.getDatagramStats(), Identity{CheckValidity: func() error { return errors.New("expired") }}
	c.server.validity.Add(c.getAcceptedConnection().conn, expired)
	sessionCount := c.waitForChange(before).SessionCount
	isAccepted := c.sendReads(1, 0)
	if sessionCount != 0 || isAccepted {
		t.Errorf("%d sessions and isAccepted=%t after the expiry, expected 0 and false", sessionCount, isAccepted)
	}
}

// countOffers sends a request, and counts the offers that precede its response.
func (c *datagramClient) countOffers() (offerCount int) {
	c.send(c.t, &api.Request{CallId: 1})
	for response := c.readFrame(); response.CallId != 1; response = c.readFrame() {
		if response.Greeting.GetDatagramOffer() != nil {
			offerCount++
		}
	}
	return offerCount
}

func TestDelayedRequestOpensNoDatagramSession(t *testing.T) {
	c := startDatagramClient(t, Config{MaxDatagramOpenDelay: defaultMaxDatagramOpenDelay})
	c.countOffers() // An event loop now reads the connection.
	c.server.runWhileBlocked(func() {
		c.send(t, &api.Request{CallId: 2}) // The connection is not read again until this is handled.
		for !c.server.hasPostedRequests() {
			time.Sleep(time.Millisecond)
		}
		c.sendControls(&api.DatagramControl{ClientSpi: datagram.MinSPI}, 1)
		c.server.waitForClientLoops()
		time.Sleep(2 * defaultMaxDatagramOpenDelay)
	})
	offerCount := c.countOffers()
	if offerCount != 0 {
		t.Errorf("%d offers after a queue delay above %v, expected 0", offerCount, defaultMaxDatagramOpenDelay)
	}
}

func (s testServer) hasPostedRequests() bool {
	s.strands[0].mutex.Lock()
	defer s.strands[0].mutex.Unlock()
	return len(s.strands[0].posted.requests) > 0
}

func TestOneReadOpensAtMostOneDatagramSession(t *testing.T) {
	const controlCount = 100
	c := startDatagramClient(t, Config{})
	c.sendControls(&api.DatagramControl{ClientSpi: datagram.MinSPI}, controlCount)
	offerCount := c.countOffers()
	if offerCount == 0 || offerCount > controlCount/10 {
		t.Errorf("%d offers for %d frames in one write, expected one for each read", offerCount, controlCount)
	}
}

func TestQueuedDatagramRequestsAreBoundedAcrossTimeouts(t *testing.T) {
	const requestsPerPacket = 160
	c := startDatagramClient(t, Config{})
	c.openSession()
	// One packet can be in the batch that waits for the strand, and one in the stream.
	const maxPacketCount = 2
	packetCount := 0
	c.server.runWhileBlocked(func() {
		for ; packetCount <= maxPacketCount && c.sendReads(requestsPerPacket, 0); packetCount++ {
			c.sendControls(timeoutReport, 1)
			c.server.waitForClientLoops()
		}
	})
	if packetCount == 0 || packetCount > maxPacketCount {
		t.Fatalf("%d packets were queued, expected 1 to %d", packetCount, maxPacketCount)
	}
	// A response to a later request shows that the server has read all reports.
	c.send(t, &api.Request{CallId: 2})
	for response := c.readFrame(); response.CallId != 2; {
		response = c.readFrame()
	}
	if !c.sendReads(1, 0) {
		t.Error("a packet was discarded although the queue was empty")
	}
}

// roundSignal is closed by an event loop's next round.
type roundSignal chan struct{}

func (signal roundSignal) Run(*[]*transport.Outbox) (hasMoreWork bool) {
	close(signal)
	return false
}

// waitForClientLoops returns after each clients' loop has completed a round that started after the call.
func (s testServer) waitForClientLoops() {
	for index := range 2 * eventLoopCount {
		signal := make(roundSignal)
		s.clientPoller.Post(index%eventLoopCount, signal)
		<-signal
	}
}

// runWhileBlocked runs function while no iteration can start.
func (s testServer) runWhileBlocked(function func()) {
	for s.runQueue.startNext(0) == nil {
		s.strands[0].RequestFlush()
	}
	defer s.requestIterations()
	defer s.runQueue.markFinished(s.strands[0])
	function()
}

func TestResponsesRepeatedOnTheStreamCountAsUnread(t *testing.T) {
	const readCount, responseBytes = 24, 1300
	c := startDatagramClient(t, Config{MaxUnsentBytes: 8 << 20})
	c.openSession()
	accepted := c.getAcceptedConnection()
	packet := make([]byte, datagram.MaxPacketBytes)
	for !accepted.isBacklogged.Load() {
		if unsentBytes := accepted.output.GetUnsentBytes(); unsentBytes > 4<<20 {
			t.Fatalf("the connection is not backlogged with %d unsent bytes", unsentBytes)
		}
		c.sendReads(readCount, responseBytes)
		for range readCount {
			if count, _ := c.socket.Read(packet); count < datagram.MaxPacketBytes {
				break
			}
		}
		c.reportTimeout()
	}
}
