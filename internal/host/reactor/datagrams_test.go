package reactor

import (
	"crypto/rand"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// datagramClient runs a datagram.Client, whose time stands still, on a socket. It has no connections.
type datagramClient struct {
	*datagram.Client
	t       *testing.T
	server  testServer
	socket  net.Conn
	path    datagram.Path
	failure error
}

func (c *datagramClient) Resolve(p *datagram.Path) []netip.AddrPort {
	return []netip.AddrPort{netip.MustParseAddrPort(p.Address)}
}
func (c *datagramClient) FetchTicket(*datagram.Path)                          {}
func (c *datagramClient) Connect(*datagram.Path, *api.Ticket, time.Duration)  {}
func (c *datagramClient) SendFrames(*datagram.Path, []byte)                   {}
func (c *datagramClient) CloseConnection(*datagram.Path)                      {}
func (c *datagramClient) ReportFailure(_ *datagram.Path, _ bool, cause error) { c.failure = cause }

func (c *datagramClient) ReportUndelivered(_ *datagram.Path, _ []uint64, _ bool, cause error, _ time.Duration) {
	c.failure = cause
}

// startDatagramClient starts a server with a cluster key, and returns a client with its ticket.
func startDatagramClient(t *testing.T) *datagramClient {
	if eventLoopCount == 0 {
		t.Skip("datagrams need event loops")
	}
	keys := &ticket.Keyring{}
	keys.RotateIfDue(rand.Reader, true, nil, 0)
	c := &datagramClient{t: t, server: startServerWithDatagrams(t, Config{ClusterKeys: keys})}
	socket, err := net.Dial("udp", c.server.address)
	c.Client, c.socket, c.path.Address = datagram.NewClient(c, rand.Reader), newTestClient(t, socket, err), c.server.address
	c.AddPath(&c.path)
	greeting, err := transport.ReadResponseOrGreeting(dialClient(t, transport.Dialer{WantsTicket: true}, c.server.address).reader)
	requireNoError(t, err)
	c.HandleGreeting(&datagram.Path{}, greeting.Greeting, 1)
	return c
}

func (c *datagramClient) sendOutput() {
	datagram.SendOutput(c.TakeOutput(), func(run datagram.Run) { _, _ = c.socket.Write(run.Packets) })
}

func (c *datagramClient) send(request *api.Request) {
	c.QueueRequest(&c.path, request, 1)
	c.SealRequests(&c.path)
	c.sendOutput()
}

// receive handles one packet, and returns its first response or nil.
func (c *datagramClient) receive() (response *api.Response) {
	packet := make([]byte, datagram.MaxPacketBytes)
	count, err := c.socket.Read(packet)
	requireNoError(c.t, err)
	_, frames := c.HandlePacket(packet[:count], 1)
	c.sendOutput()
	for whole := range frame.Split(frames) {
		response = &api.Response{}
		requireNoError(c.t, response.UnmarshalVT(whole[frame.HeaderBytes:]))
		break
	}
	return response
}

// call returns the response to request, or nil after a link failure.
func (c *datagramClient) call(request *api.Request) *api.Response {
	c.failure, request.Operation = nil, api.Operation_OPERATION_GET
	for c.send(request); c.failure == nil; {
		if response := c.receive(); response.GetCallId() == request.CallId {
			return response
		}
	}
	return nil
}

func TestSessionCarriesResponsesUpToTheirLimit(t *testing.T) {
	c := startDatagramClient(t)
	for index, valueBytes := range []uint32{1, 1400, 16000, 17000, 2 * maxBatchBytes} {
		response := c.call(&api.Request{CallId: uint64(1 + index), Limit: valueBytes})
		if isTooLarge := valueBytes > 16<<10; response.NeedsConnection != isTooLarge || !isTooLarge && len(response.Value) != int(valueBytes) {
			t.Errorf("a value of %d bytes arrived with %d, and needs_connection %t", valueBytes, len(response.Value), response.NeedsConnection)
		}
	}
	expected := DatagramStats{Stats: datagram.Stats{SessionCount: 1, JoinCount: 1}, RequestCount: 5, TicketCount: 1}
	if stats := c.server.getDatagramStats(); stats != expected {
		t.Errorf("the counters are %+v, expected %+v", stats, expected)
	}
}

func TestClientOutageEndsSessionsAndRefusesJoins(t *testing.T) {
	c := startDatagramClient(t)
	for index, hasOutage := range []bool{false, true, true, false} {
		c.server.SetClientOutage(hasOutage)
		if response := c.call(&api.Request{CallId: uint64(1 + index)}); (response == nil) != hasOutage {
			t.Errorf("call %d with hasOutage %t: response %v, failure %v", index, hasOutage, response, c.failure)
		}
	}
}

// Packets have no backpressure, so a request that waited for its rejection would take memory without a bound.
func TestStalledServerRejectsRequestsInPacketsBeyondTheBoundOfItsQueue(t *testing.T) {
	const valueBytes, burstCount, maxQueuedBytes = 1100, 32, 36 << 20
	c := startDatagramClient(t)
	isStalled, resumed := make(chan struct{}), make(chan struct{})
	defer close(resumed)
	go c.server.Call(func() {
		close(isStalled)
		<-resumed
	})
	<-isStalled
	request := &api.Request{Operation: api.Operation_OPERATION_PUT, Value: make([]byte, valueBytes)}
	deadline := time.Now().Add(4 * testTimeout)
	requireNoError(t, c.socket.SetDeadline(deadline))
	for c.server.GetStats().RejectedRequestCount == 0 {
		if request.CallId > maxQueuedBytes/valueBytes {
			t.Fatalf("none of %d requests of %d bytes has been rejected", request.CallId, valueBytes)
		}
		for range burstCount {
			request.CallId++
			c.send(request)
			for !c.path.HasSession() {
				c.receive()
			}
			c.path.ObserveResponse(&api.Response{CallId: request.CallId}, 1) // The client ignores its own limit.
		}
		for c.server.getDatagramStats().RequestCount < request.CallId && time.Now().Before(deadline) {
			runtime.Gosched()
		}
	}
	if response := c.receive(); response.GetStatus() != api.Status_STATUS_OVERLOADED {
		t.Errorf("the first response is {%v}, expected OVERLOADED", response)
	}
}
