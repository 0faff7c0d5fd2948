package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func openSocket(t *testing.T, handleClosedPort func([]byte)) (*Socket, netip.AddrPort) {
	s, err := Listen(SocketConfig{Network: "udp", Address: "127.0.0.1:0", HandleClosedPort: handleClosedPort})
	if err != nil {
		t.Fatal(err)
	}
	timer := time.AfterFunc(time.Minute, func() { _ = s.Close() })
	t.Cleanup(func() {
		timer.Stop()
		_ = s.Close()
	})
	return s, s.conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestRunArrivesWithAndWithoutOffloads(t *testing.T) {
	for _, offloads := range []struct {
		canSegment       bool
		handleClosedPort func([]byte)
		packetBytes      int
	}{{false, nil, minPacketBytes}, {true, nil, minPacketBytes}, {true, func([]byte) {}, minPacketBytes}, {true, func([]byte) {}, MaxPacketBytes}} {
		sender, _ := openSocket(t, nil)
		receiver, destination := openSocket(t, offloads.handleClosedPort)
		sender.canSegment.Store(sender.canSegment.Load() && offloads.canSegment)
		run := Run{Packets: bytes.Repeat([]byte("0123456"), 10_000), PacketBytes: offloads.packetBytes, Destination: destination}
		sender.SendRun(run)
		expected, received := slices.Collect(run.Split()), [][]byte{}
		receiver.ReceiveUntilClosed(func(packet []byte, _ netip.AddrPort, _ netip.Addr) {
			if received = append(received, bytes.Clone(packet)); len(received) == len(expected) {
				_ = receiver.Close()
			}
		})
		if !slices.EqualFunc(received, expected, bytes.Equal) {
			t.Errorf("canSegment %t: %d packets arrived, which differ from the %d sent", offloads.canSegment, len(received), len(expected))
		}
	}
}

func TestClosedPortIsReportedAndLosesNoOtherPacket(t *testing.T) {
	var events []string
	var client *Socket
	addEvent := func(packet []byte) {
		if events = append(events, string(packet)); len(events) == 2 {
			_ = client.Close()
		}
	}
	client, own := openSocket(t, addEvent)
	closed, closedAddress := openSocket(t, nil)
	_ = closed.Close()
	client.SendRun(Run{Packets: []byte("refused"), PacketBytes: MaxPacketBytes, Destination: closedAddress})
	client.SendRun(Run{Packets: []byte("delivered"), PacketBytes: MaxPacketBytes, Destination: own})
	client.ReceiveUntilClosed(func(packet []byte, _ netip.AddrPort, _ netip.Addr) { addEvent(packet) })
	if slices.Sort(events); !slices.Equal(events, []string{"delivered", "refused"}) {
		t.Errorf("the events are %q, expected the delivered and the refused packet", events)
	}
}

func TestKernelSteersByLaneAndTable(t *testing.T) {
	const tableCount = 2
	reservation, address := openSocket(t, nil)
	client, _ := openSocket(t, nil)
	_ = reservation.Close()
	sockets, err := ListenGroup(address.String(), tableCount)
	if err != nil {
		t.Fatal(err)
	}
	for index, s := range sockets {
		defer s.Close()
		packet := appendHeader(nil, kindRequests, lane(index/tableCount), sessionID(10+index)<<32, 0)
		client.SendRun(Run{Packets: packet, PacketBytes: MaxPacketBytes, Destination: address})
		hasArrived := false
		for deadline := time.Now().Add(10 * time.Second); !hasArrived && time.Now().Before(deadline); {
			s.Receive(func(received []byte, _ netip.AddrPort, _ netip.Addr) { hasArrived = bytes.Equal(received, packet) })
		}
		if !hasArrived {
			t.Errorf("%x did not arrive at socket %d", packet, index)
		}
	}
}

func TestWildcardListenerAnswersFromTheAddressOfTheRequest(t *testing.T) {
	for _, network := range []string{"udp4", "udp"} {
		server, err := Listen(SocketConfig{Network: network, Address: ":0"})
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		client, _ := openSocket(t, nil)
		destination := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), uint16(server.conn.LocalAddr().(*net.UDPAddr).Port))
		go server.ReceiveUntilClosed(func(_ []byte, source netip.AddrPort, localIP netip.Addr) {
			server.SendRun(Run{make([]byte, minPacketBytes+1), minPacketBytes, source, localIP})
		})
		client.SendRun(Run{Packets: []byte("request"), PacketBytes: minPacketBytes, Destination: destination})
		var senders []netip.AddrPort
		client.ReceiveUntilClosed(func(_ []byte, source netip.AddrPort, _ netip.Addr) {
			if senders = append(senders, source); len(senders) == 2 {
				_ = client.Close()
			}
		})
		if !slices.Equal(senders, []netip.AddrPort{destination, destination}) {
			t.Errorf("%s: the answers are from %v, expected two from %v", network, senders, destination)
		}
	}
}
