package daemon

import (
	"errors"
	"math"
	"net"
	"os"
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
	expectSurvivalOfFailedSends(t, xfail.MarkIntermittent) // The result depends on tcp_retries2.
}

func TestIdleConnectionSurvivesFailedSendsWithTheDefaultRetries(t *testing.T) {
	if setting, err := os.ReadFile("/proc/sys/net/ipv4/tcp_retries2"); string(setting) != "15\n" {
		t.Skipf("tcp_retries2 is %q with error %v, expected the default of 15", setting, err)
	}
	expectSurvivalOfFailedSends(t, xfail.Mark)
}

func expectSurvivalOfFailedSends(t *testing.T, mark func(testing.TB) *xfail.Issue) {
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
	issue := mark(t)
	time.Sleep(outageDuration - time.Second)
	if _, err := accepted.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	if _, err := accepted.Write([]byte{0}); err != nil {
		issue.Errorf("error %v after %v without a route, expected an open connection", err, outageDuration)
	}
}
