package reactor

import (
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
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

// expectHeartbeat repeats a heartbeat until it arrives, since those before the link's greeting are dropped.
func expectHeartbeat(t *testing.T, sender, receiver testServer, value string) {
	t.Helper()
	for deadline := time.After(testTimeout); ; {
		sender.Call(func() { sender.host.Send(receiver.address, host.ChannelHeartbeat, &api.Request{Value: []byte(value)}) })
		select {
		case message := <-receiver.messages:
			if message == value {
				return
			}
		case <-time.After(10 * host.TickInterval):
		case <-deadline:
			t.Fatalf("the heartbeat %q has not arrived", value)
		}
	}
}

func isLinkAccepted(sender, receiver testServer) (isAccepted bool) {
	sender.Call(func() { isAccepted = sender.getLink(linkKey{receiver.address, host.ChannelMain}).isAccepted })
	return isAccepted
}

func TestHeartbeatFollowsTheMainLinkInEitherDirection(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("datagrams need event loops")
	}
	for name, security := range map[string]*Security{"plaintext": nil, "TLS": newMemberSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startServerWithDatagrams(t, Config{Security: security}), startServerWithDatagrams(t, Config{Security: security})
			exchangeHeartbeats := func(phase string) {
				for _, pair := range [][2]testServer{{first, second}, {second, first}} {
					pair[0].send(pair[1].address, host.ChannelMain, "message")
					expectHeartbeat(t, pair[0], pair[1], phase)
				}
			}
			exchangeHeartbeats("on two connections")
			for deadline := time.Now().Add(testTimeout); !isLinkAccepted(first, second) && !isLinkAccepted(second, first); time.Sleep(host.TickInterval) {
				if time.Now().After(deadline) {
					t.Fatal("the links share no connection")
				}
			}
			exchangeHeartbeats("on a shared connection")
		})
	}
}

func TestServerWithTLSDiscardsAForgedHeartbeat(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("datagrams need event loops")
	}
	config := Config{Security: newMemberSecurity(t)}
	member, server := startServerWithDatagrams(t, config), startServerWithDatagrams(t, config)
	member.send(server.address, host.ChannelMain, "message")
	expectHeartbeat(t, member, server, "authentic")
	key, message := member.getLink(linkKey{server.address, host.ChannelMain}).heartbeatRoute.Load().key, &api.Request{Value: []byte("forged")}
	otherSecret := datagram.NewHeartbeatKey(append(binary.BigEndian.AppendUint64(nil, key.ID), make([]byte, datagram.HeartbeatKeyBytes-8)...))
	forgeries := map[string][][]byte{server.address: {(*datagram.HeartbeatKey)(nil).Seal(message), otherSecret.Seal(message)}, member.address: {key.Seal(message)}}
	for address, packets := range forgeries {
		socket, err := net.Dial("udp", address)
		for _, packet := range packets {
			_, err = newTestClient(t, socket, err).Write(packet)
			requireNoError(t, err)
		}
	}
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(host.TickInterval) {
		count, reflectedCount := server.getDatagramStats().DiscardedCount, member.getDatagramStats().DiscardedCount
		if count == 2 && reflectedCount == 1 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d forged and %d reflected heartbeats were discarded, expected 2 and 1", count, reflectedCount)
		}
	}
	for _, receiver := range []testServer{server, member} {
		receiver.Call(func() {}) // The process handles its queued input.
		for len(receiver.messages) > 0 {
			if <-receiver.messages == "forged" {
				t.Errorf("the process at %s has received a forged heartbeat", receiver.address)
			}
		}
	}
}
