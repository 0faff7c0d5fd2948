package daemon

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func connectToListener(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := (&Daemon{}).listen("--listen", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close() })
	if accepted, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return dialed, accepted
}

func getTCPOption(t *testing.T, connection net.Conn, option int) (value int) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		value, optionErr = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, option)
	})
	if err = errors.Join(err, optionErr); err != nil {
		t.Fatal(err)
	}
	return value
}

func TestAcceptedConnectionIsProbedSoonAfterItsLastUse(t *testing.T) {
	_, accepted := connectToListener(t)
	if idleSeconds := getTCPOption(t, accepted, syscall.TCP_KEEPIDLE); idleSeconds != 6 {
		t.Errorf("TCP_KEEPIDLE is %d s, expected 6 s", idleSeconds)
	}
}

// The MTU of loopback is 65,536.
func TestSegmentsOfBothDirectionsAreLimited(t *testing.T) {
	dialed, accepted := connectToListener(t)
	for name, connection := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		if segmentBytes := getTCPOption(t, connection, syscall.TCP_MAXSEG); segmentBytes > 8960 {
			t.Errorf("TCP_MAXSEG of the %s connection is %d, expected at most 8960", name, segmentBytes)
		}
	}
}
