package reactor

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestPipelinedRequestsGetTheirReplies(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	const requestCount = 300
	newValue := func(callID uint64) []byte { return bytes.Repeat([]byte{byte(callID)}, 1<<(callID%19)) }
	var group sync.WaitGroup
	for range 4 {
		client := dialClient(t, transport.Dialer{}, server.address)
		group.Go(func() {
			for callID := range uint64(requestCount) {
				client.send(t, &api.Request{CallId: callID, Value: newValue(callID)})
			}
		})
		group.Go(func() {
			for callID := range uint64(requestCount) {
				if response, err := client.receive(); err != nil || response.CallId != callID || !bytes.Equal(response.Value, newValue(callID)) {
					t.Errorf("call %d: reply to call %d with %d bytes, error %v", callID, response.GetCallId(), len(response.GetValue()), err)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestOneIterationRepliesToManyClients(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	var clients []testClient
	for range 3*32 + 1 {
		client := dialClient(t, transport.Dialer{}, server.address)
		client.send(t, &api.Request{})
		if _, err := client.receive(); err != nil {
			t.Fatal(err)
		}
		clients = append(clients, client)
	}
	server.Call(func() {
		for connection := range server.connections {
			server.host.Reply(connection, nil)
		}
	})
	for index, client := range clients {
		if _, err := client.receive(); err != nil {
			t.Fatalf("client %d: %v", index, err)
		}
	}
}

func TestBadInputGetsClearRejection(t *testing.T) {
	server := startServer(t, anyPort, Config{HelloTimeout: time.Second})
	hello := frame.AppendMessage(nil, &api.Hello{ProtocolVersion: api.ProtocolVersion})
	memberHello := frame.AppendMessage(nil, &api.Hello{ProtocolVersion: api.ProtocolVersion, MemberName: "n2"})
	malformed := frame.AppendPayload(nil, []byte{0xff})
	for _, test := range []struct {
		name   string
		input  []byte
		status api.Status
		text   string
	}{
		{"silence", nil, api.Status_STATUS_INVALID, "no Hello within 1s"},
		{"HTTP", []byte("GET / HTTP/1.1\r\n\r\n"), api.Status_STATUS_INVALID, "not HTTP"},
		{"malformed Hello", malformed, api.Status_STATUS_INVALID, "not a Hello"},
		{"version", frame.AppendMessage(nil, &api.Hello{ProtocolVersion: 9}), api.Status_STATUS_INVALID, "version 9"},
		{"malformed request", slices.Concat(hello, malformed), api.Status_STATUS_INVALID, "invalid frame of 1 bytes"},
		{"malformed message", slices.Concat(memberHello, malformed), api.Status_STATUS_INVALID, "invalid frame"},
		{"oversized request", slices.Concat(hello, frame.AppendPayload(nil, make([]byte, 6_000_000))),
			api.Status_STATUS_TOO_LARGE, "6000000 bytes exceeds the limit of 5242880"},
		{"oversized message", slices.Concat(memberHello, binary.BigEndian.AppendUint32(nil, 1<<31)),
			api.Status_STATUS_TOO_LARGE, "limit of 1073741824"},
	} {
		t.Run(test.name, func(t *testing.T) {
			connection, err := net.Dial("tcp", server.address)
			client := newTestClient(t, connection, err)
			if _, err := client.Write(test.input); err != nil {
				t.Fatal(err)
			}
			client.expectRejection(t, test.status, test.text)
		})
	}
}

func TestClientLimitSparesMembers(t *testing.T) {
	server := startServer(t, anyPort, Config{Connections: &limiter.Pool{MaxTotal: 1}})
	first := dialClient(t, transport.Dialer{}, server.address)
	first.send(t, &api.Request{})
	if _, err := first.receive(); err != nil {
		t.Fatal(err)
	}
	dialClient(t, transport.Dialer{}, server.address).expectRejection(t, api.Status_STATUS_OVERLOADED, "limit of 1")
	gateway := dialClient(t, transport.Dialer{ConnectLocally: func(string) net.Conn { return nil }}, server.address)
	gateway.send(t, &api.Request{CallId: 1})
	if response, err := gateway.receive(); err != nil || response.CallId != 1 {
		t.Fatalf("a gateway got response %v and error %v, expected the answer to call 1", response, err)
	}
	startServer(t, anyPort, Config{}).send(server.address, host.ChannelMain, "message")
	expectValue(t, server.messages, "message")
}

func TestSlowReaderIsDisconnectedWithoutBlockingOthers(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	slow := dialClient(t, transport.Dialer{}, server.address)
	const requestCount = 100
	var requests []byte
	for range requestCount {
		requests = frame.AppendMessage(requests, &api.Request{Limit: 1 << 20})
	}
	if _, err := slow.Write(requests); err != nil {
		t.Fatal(err)
	}
	other := dialClient(t, transport.Dialer{}, server.address)
	other.send(t, &api.Request{})
	if _, err := other.receive(); err != nil {
		t.Fatal(err)
	}
	// A reader that starts before the last reply is queued can keep up with the server.
	deadline := time.Now().Add(time.Minute)
	for previousCount, count := -1, 0; count != previousCount || count <= maxQueuedBytes>>20; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the server handled %d requests in a minute, expected over %d", count, maxQueuedBytes>>20)
		}
		server.Call(func() { previousCount, count = count, server.totalRequestCount })
	}
	for replyCount := 0; ; replyCount++ {
		if _, err := slow.receive(); err != nil {
			if !errors.Is(err, io.EOF) || replyCount == 0 || replyCount == requestCount {
				t.Fatalf("error %v after %d replies, expected EOF after some of %d", err, replyCount, requestCount)
			}
			return
		}
	}
}

func TestLinkReportsFailureAndReconnects(t *testing.T) {
	sender, receiver := startServer(t, anyPort, Config{}), startServer(t, anyPort, Config{})
	sender.send(receiver.address, host.ChannelBulk, "bulk")
	expectValue(t, receiver.messages, "bulk")
	sender.send(receiver.address, host.ChannelMain, "first")
	expectValue(t, receiver.messages, "first")

	receiver.kill()
	expectValue(t, sender.linkFailures, receiver.address)
	sender.send(receiver.address, host.ChannelMain, "dropped")
	expectValue(t, sender.linkFailures, receiver.address)

	receiver = startServer(t, receiver.address, Config{})
	sender.send(receiver.address, host.ChannelMain, "second")
	expectValue(t, receiver.messages, "second")
	if count := len(sender.linkFailures); count != 0 {
		t.Fatalf("%d further link failures, expected none for the bulk channel", count)
	}
}

func TestFullLinkDropsMessages(t *testing.T) {
	sender := startServer(t, anyPort, Config{})
	message := &api.Request{Value: make([]byte, 1<<20)}
	sender.Call(func() {
		for range 70 {
			sender.host.Send(sender.address, host.ChannelBulk, message)
		}
	})
	if count := sender.GetStats().DroppedMessageCount; count != 6 {
		t.Fatalf("%d dropped messages, expected 6", count)
	}
}

func TestIdleLinkClosesWithoutFailure(t *testing.T) {
	sender, receiver := startServer(t, anyPort, Config{}), startServer(t, anyPort, Config{})
	sender.send(receiver.address, host.ChannelMain, "first")
	expectValue(t, receiver.messages, "first")
	sender.Call(func() {
		sender.strands[0].now += linkIdleTimeout
		sender.closeIdleLinks()
	})
	if count := sender.GetStats().LinkCount; count != 0 {
		t.Fatalf("%d links, expected 0", count)
	}
	sender.send(receiver.address, host.ChannelMain, "second")
	expectValue(t, receiver.messages, "second")
	if count := len(sender.linkFailures); count != 0 {
		t.Fatalf("%d link failures, expected 0", count)
	}
}

func TestDiskQueuesAreOrderedAndIndependent(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	unblock, completions := make(chan struct{}), make(chan string, 3)
	runJob := func(queue host.Queue, name string, work func()) {
		server.host.SubmitJob(queue, func() error { work(); return errors.New(name) }, func(err error) { completions <- err.Error() })
	}
	server.Call(func() {
		runJob(host.QueueFiles, "first", func() { <-unblock })
		runJob(host.QueueFiles, "second", func() {})
		runJob(host.QueueLog, "log", func() {})
	})
	expectValue(t, completions, "log")
	close(unblock)
	expectValue(t, completions, "first")
	expectValue(t, completions, "second")
}

func TestShutdownDeliversLastReply(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	client := dialClient(t, transport.Dialer{}, server.address)
	client.send(t, &api.Request{})
	if _, err := client.receive(); err != nil {
		t.Fatal(err)
	}
	const valueBytes = 8 << 20
	server.onShutdown = func() {
		server.host.Reply(1, frame.AppendMessage(nil, &api.Response{Value: make([]byte, valueBytes)})[frame.HeaderBytes:])
		server.host.Stop(nil)
	}
	server.Server.Shutdown(testTimeout)
	result := make(chan error)
	go func() { result <- server.Wait() }()
	if response, err := client.receive(); len(response.GetValue()) != valueBytes {
		t.Fatalf("reply of %d bytes, error %v, expected %d bytes", len(response.GetValue()), err, valueBytes)
	}
	client.Close()
	expectValue(t, result, nil)
	if server.Call(func() {}) {
		t.Fatal("Call ran after Stop")
	}
}

func TestShutdownTimesOut(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	server.onShutdown = func() {}
	server.Server.Shutdown(time.Millisecond)
	if err := server.Wait(); !errors.Is(err, ErrShutdownTimeout) {
		t.Fatalf("Wait: %v, expected %v", err, ErrShutdownTimeout)
	}
}

type denyingCaller struct{}

func (denyingCaller) GetScope(claimedScope uint64) uint64 { return claimedScope }

func (denyingCaller) Authorize(*api.Request) error { return errors.New("denied") }

func TestTLSIdentityDecidesRights(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	dialTLS := &tls.Config{InsecureSkipVerify: true}
	server := startServer(t, anyPort, Config{Security: &Security{
		ServerTLS:    &tls.Config{Certificates: certificateSource.TLS.Certificates},
		Authenticate: func(tls.ConnectionState) (Identity, error) { return Identity{Caller: denyingCaller{}}, nil },
	}})
	client := dialClient(t, transport.Dialer{TLS: dialTLS}, server.address)
	client.send(t, &api.Request{})
	if response, err := client.receive(); response.GetMessage() != "denied" {
		t.Fatalf("response %v, error %v, expected the caller's rejection", response, err)
	}
	dialClient(t, transport.Dialer{TLS: dialTLS, MemberName: "n2"}, server.address).
		expectRejection(t, api.Status_STATUS_PERMISSION_DENIED, `member "n2"`)
}

func TestSilentTLSConnectionIsClosedAtTheHelloTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		security := &Security{ServerTLS: &tls.Config{}}
		server := &Server{closed: t.Context(), config: Config{HelloTimeout: defaultHelloTimeout, Security: security, Logger: slog.New(slog.DiscardHandler)}}
		server.serverTLS = security.ServerTLS
		socket, _ := net.Pipe()
		startTime := time.Now()
		server.serveConnection(socket, func() {})
		if elapsed := time.Since(startTime); elapsed != defaultHelloTimeout {
			t.Errorf("the connection was closed after %v, expected %v", elapsed, defaultHelloTimeout)
		}
	})
}
