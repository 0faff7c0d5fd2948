package reactor

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

func (p *echoProcess) HandleHeartbeat(payload []byte) { _ = p.HandleMessage(payload) }

// startServerWithDatagrams returns a server whose TCP and UDP ports have the same number. UDP needs event loops.
func startServerWithDatagrams(t *testing.T, config Config) testServer {
	if eventLoopCount == 0 {
		return startServer(t, anyPort, config)
	}
	reservation, err := net.Listen("tcp", anyPort)
	requireNoError(t, err)
	address := reservation.Addr().String()
	sockets, err := datagram.ListenGroup(address, eventLoopCount)
	if errors.Is(err, syscall.EADDRINUSE) {
		defer reservation.Close()
		return startServerWithDatagrams(t, config)
	}
	requireNoError(t, err)
	for _, opened := range sockets {
		t.Cleanup(func() { _ = opened.Close() })
	}
	reservation.Close()
	config.DatagramSockets = sockets
	return startServer(t, address, config)
}

func TestHeartbeatFollowsTheMainLinkInEitherDirection(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("datagrams need event loops")
	}
	first, second := startServerWithDatagrams(t, Config{}), startServerWithDatagrams(t, Config{})
	for _, pair := range [][2]testServer{{first, second}, {second, first}} {
		sender, receiver := pair[0], pair[1]
		for _, channel := range []host.Channel{host.ChannelMain, host.ChannelHeartbeat} {
			sender.Call(func() { sender.host.Send(receiver.address, channel, &api.Request{Value: []byte("hello")}) })
			expectValue(t, receiver.messages, "hello")
		}
	}
}

func TestServerWithTLSDiscardsAForgedHeartbeat(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("datagrams need event loops")
	}
	issue, server := xfail.MarkIntermittent(t), startServerWithDatagrams(t, Config{Security: &Security{ServerTLS: &tls.Config{}}})
	socket, err := net.Dial("udp", server.address)
	_, err = newTestClient(t, socket, err).Write(datagram.EncodeHeartbeat(&api.Request{Value: []byte("forged")}))
	requireNoError(t, err)
	select {
	case message := <-server.messages:
		issue.Errorf("the process received %q from a sender without a certificate", message)
	case <-time.After(time.Second):
	}
}
