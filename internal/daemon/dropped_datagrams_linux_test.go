package daemon

import (
	"net"
	"testing"
)

func TestFullReceiveBufferRaisesTheCountOfDroppedDatagrams(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if err := socket.SetReadBuffer(4096); err != nil {
		t.Fatal(err)
	}
	before, _ := countDroppedDatagrams()
	for range 100 {
		_, _ = socket.WriteTo(make([]byte, 1000), socket.LocalAddr()) // The count shows a failure.
	}
	if after, err := countDroppedDatagrams(); after < before+50 || err != nil {
		t.Errorf("the count went from %d to %d with the error %v, expected at least 50 more", before, after, err)
	}
}
