package daemon

import (
	"errors"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// bindToInterface restricts connection to the interface with index.
func bindToInterface(connection *net.TCPConn, index int) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, index)
	})
	return errors.Join(controlError, err)
}

func TestIdleConnectionSurvivesFailedSends(t *testing.T) {
	const outageDuration = 25 * time.Second
	if testing.Short() {
		t.Skipf("waits for %v", outageDuration)
	}
	t.Parallel()
	listener, err := new(Daemon).listen("--http-listen", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.(*net.TCPListener).AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if err := bindToInterface(accepted, math.MaxInt32); err != nil { // No interface has this index, so the socket has no route.
		t.Skipf("SO_BINDTOIFINDEX failed: %v", err)
	}
	issue := xfail.MarkIntermittent(t) // The result depends on tcp_retries2.
	time.Sleep(outageDuration - time.Second)
	if _, err := accepted.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	if _, err := accepted.Write([]byte{0}); err != nil {
		issue.Errorf("error %v after %v without a route, expected an open connection", err, outageDuration)
	}
}
