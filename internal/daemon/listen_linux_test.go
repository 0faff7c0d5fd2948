package daemon

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestAcceptedConnectionIsProbedSoonAfterItsLastUse(t *testing.T) {
	d := &Daemon{}
	listener, err := d.listen("--listen", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	raw, err := accepted.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var idleSeconds int
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		idleSeconds, optionErr = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE)
	})
	if err = errors.Join(err, optionErr); err != nil || idleSeconds != 6 {
		t.Errorf("TCP_KEEPIDLE is %d s with error %v, expected 6 s", idleSeconds, err)
	}
}
