package datagram

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// The socket is not read during the flood, as if its event loop were slower than the sender.
func TestFloodInTheLaneOfRenewalsDisplacesNoOtherSession(t *testing.T) {
	knownIssue := xfail.Mark(t)
	reservation, address := openSocket(t, nil)
	client, _ := openSocket(t, nil)
	_ = reservation.Close()
	sockets, err := ListenGroup(address.String(), 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range sockets {
		defer s.Close()
	}
	newPacket := func(id sessionID) []byte {
		return append(appendHeader(nil, kindRequests, laneRenewals, id, 1), make([]byte, minPacketBytes-headerBytes)...)
	}
	flood, renewal := newPacket(1), newPacket(2)
	for range 4 * socketBufferBytes / minPacketBytes {
		client.SendRun(Run{Packets: flood, PacketBytes: minPacketBytes, Destination: address})
	}
	client.SendRun(Run{Packets: renewal, PacketBytes: minPacketBytes, Destination: address})
	hasArrived := false
	for hasMore := true; hasMore; {
		hasMore = sockets[laneRenewals].Receive(func(received []byte, _ netip.AddrPort, _ netip.Addr) {
			hasArrived = hasArrived || bytes.Equal(received, renewal)
		})
	}
	if !hasArrived {
		knownIssue.Errorf("the kernel has dropped the only packet of another session")
	}
}
