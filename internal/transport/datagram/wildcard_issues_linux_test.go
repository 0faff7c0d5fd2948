package datagram

import (
	"net"
	"net/netip"
	"testing"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestWildcardListenerAnswersFromTheAddressOfTheRequest(t *testing.T) {
	issue := xfail.Mark(t)
	server, err := Listen(SocketConfig{Network: "udp4", Address: ":0"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	client, _ := openSocket(t, nil)
	destination := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), uint16(server.conn.LocalAddr().(*net.UDPAddr).Port))
	go server.ReceiveUntilClosed(func(_ []byte, source netip.AddrPort) { server.SendRun(Run{[]byte("answer"), MaxPacketBytes, source}) })
	client.SendRun(Run{[]byte("request"), MaxPacketBytes, destination})
	var sender netip.AddrPort
	client.ReceiveUntilClosed(func(_ []byte, source netip.AddrPort) {
		sender = source
		_ = client.Close()
	})
	if !sender.IsValid() {
		t.Fatal("no answer has arrived")
	}
	if sender.Addr().Unmap() != destination.Addr() {
		issue.Errorf("the answer is from %v, expected %v", sender, destination)
	}
}
