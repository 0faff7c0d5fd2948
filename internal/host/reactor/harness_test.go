package reactor

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	testTimeout   = 20 * time.Second
	testClusterID = 7
)

// echoProcess answers a request with its value, or with `limit` zero bytes, and reports its other input on channels.
type echoProcess struct {
	host         host.Host
	messages     chan string
	linkFailures chan string
	// replacementCount counts the calls of HandleLinkReplacement.
	replacementCount atomic.Int64
	onShutdown       func()
	// requestCount counts the requests since the last Flush.
	requestCount, maxRequestCount int
	totalRequestCount             int
}

func (p *echoProcess) HandleMessage(payload []byte) error {
	message := &api.Request{}
	if err := message.UnmarshalVT(payload); err != nil {
		return err
	}
	p.messages <- string(message.Value)
	return nil
}

func (p *echoProcess) HandleRequest(connection host.Connection, caller host.Caller, payload []byte) error {
	request := &api.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		return err
	}
	p.requestCount++
	p.totalRequestCount++
	p.maxRequestCount = max(p.maxRequestCount, p.requestCount)
	time.Sleep(time.Duration(request.WaitMs) * time.Millisecond)
	response := &api.Response{CallId: request.CallId, Value: append(request.Value, make([]byte, request.Limit)...)}
	if caller != nil {
		if err := caller.Authorize(request); err != nil {
			response.Message = err.Error()
		}
	}
	encoded, err := response.MarshalVT()
	p.host.Reply(connection, encoded)
	return err
}

func (p *echoProcess) HandleLinkFailure(address string) { p.linkFailures <- address }
func (p *echoProcess) HandleLinkReplacement(string)     { p.replacementCount.Add(1) }
func (p *echoProcess) GetClusterID() uint64             { return testClusterID }
func (p *echoProcess) Tick()                            {}
func (p *echoProcess) Flush()                           { p.requestCount = 0 }
func (p *echoProcess) Shutdown()                        { p.onShutdown() }

type testServer struct {
	*Server
	*echoProcess
	address string
}

var eventLoopCount int

// TestMain runs every test with a goroutine per connection, and with two clients' loops and one.
func TestMain(m *testing.M) {
	for _, eventLoopCount = range []int{0, 2, 1} {
		if m.Run() != 0 || !eventloop.CanPoll {
			return
		}
	}
}

func startServer(t testing.TB, address string, config Config) testServer {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	config.EventLoopCount, config.Address = eventLoopCount, cmp.Or(config.Address, listener.Addr().String())
	config.Name, config.Listener, config.Logger = "n1", listener, slog.New(slog.DiscardHandler)
	process := &echoProcess{messages: make(chan string, 1000), linkFailures: make(chan string, 1000)}
	server, err := Start(config, func(h host.StrandHost) (host.Process, error) {
		process.host = h
		return process, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	result := testServer{server, process, listener.Addr().String()}
	t.Cleanup(result.kill)
	return result
}

const anyPort = "127.0.0.1:0"

func (s testServer) kill() {
	s.Abort(nil)
	_ = s.Wait()
}

func (s testServer) send(address string, channel host.Channel, value string) {
	s.Call(func() { s.host.Send(address, channel, &api.Request{Value: []byte(value)}) })
}

type testClient struct {
	net.Conn
	reader *frame.Reader
}

func newTestClient(t testing.TB, connection net.Conn, err error) testClient {
	t.Helper()
	if err == nil {
		err = connection.SetDeadline(time.Now().Add(testTimeout))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return testClient{connection, frame.NewReader(connection, 2*maxQueuedBytes)}
}

func dialClient(t testing.TB, dialer transport.Dialer, address string) testClient {
	t.Helper()
	connection, err := dialer.Dial(context.Background(), address)
	return newTestClient(t, connection, err)
}

func (c testClient) send(t testing.TB, request *api.Request) {
	t.Helper()
	if _, err := c.Write(frame.AppendMessage(nil, request)); err != nil {
		t.Error(err)
	}
}

func (c testClient) receive() (*api.Response, error) {
	return transport.ReadResponse(c.reader)
}

func (c testClient) expectRejection(t *testing.T, status api.Status, text string) {
	t.Helper()
	response, err := c.receive()
	if err != nil || response.CallId != 0 || response.Status != status || !strings.Contains(response.Message, text) {
		t.Fatalf("response %v, error %v, expected %v with %q", response, err, status, text)
	}
	if _, err := c.receive(); !errors.Is(err, io.EOF) {
		t.Fatalf("after the rejection: error %v, expected EOF", err)
	}
}

func expectValue[T comparable](t *testing.T, values chan T, expected T) {
	t.Helper()
	select {
	case value := <-values:
		if value != expected {
			t.Fatalf("received %v, expected %v", value, expected)
		}
	case <-time.After(testTimeout):
		t.Fatalf("received nothing, expected %v", expected)
	}
}
