package zonenet

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	isolationVariable = "ZONENET_TEST_IS_ISOLATED"
	testTimeout       = 30 * time.Second
)

// startNetwork returns nil in the test's original process, once a new one has repeated the test in its own namespace.
func startNetwork(t *testing.T) *Network {
	if os.Getenv(isolationVariable) == "" {
		if err := CheckSupport(); err != nil {
			t.Skip(err)
		}
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), isolationVariable+"=1")
		requireNoError(t, Isolate(command))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
		return nil
	}
	n, err := New([]int{0})
	requireNoError(t, err)
	t.Cleanup(n.Close)
	return n
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openInSite returns the socket that open creates in the namespace of site.
func openInSite[T any](t *testing.T, n *Network, site Site, open func() (T, error)) T {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	requireNoError(t, unix.Setns(int(n.namespaces[site].Fd()), unix.CLONE_NEWNET))
	socket, err := open()
	requireNoError(t, errors.Join(err, unix.Setns(int(n.namespaces[Clients].Fd()), unix.CLONE_NEWNET)))
	return socket
}

func connectTCP(t *testing.T, n *Network, from, to Site) (dialed, accepted net.Conn) {
	listener := openInSite(t, n, to, func() (net.Listener, error) { return net.Listen("tcp", to.GetHost()+":0") })
	defer listener.Close()
	dialed = openInSite(t, n, from, func() (net.Conn, error) { return net.DialTimeout("tcp", listener.Addr().String(), testTimeout) })
	accepted, err := listener.Accept()
	requireNoError(t, err)
	requireNoError(t, errors.Join(dialed.SetDeadline(time.Now().Add(testTimeout)), accepted.SetDeadline(time.Now().Add(testTimeout))))
	return dialed, accepted
}

func TestLinksDelayTCP(t *testing.T) {
	n := startNetwork(t)
	if n == nil {
		return
	}
	const addedDelay = 30 * time.Millisecond
	requireNoError(t, n.SetFault(Fault{Delay: addedDelay}, 3))
	for link, minDelay := range map[[2]Site]time.Duration{
		{1, 2}: zoneDelay, {3, 1}: zoneDelay + addedDelay, {Clients, 3}: addedDelay, {3, Clients}: addedDelay,
	} {
		dialed, accepted := connectTCP(t, n, link[0], link[1])
		start := time.Now()
		_, writeErr := dialed.Write([]byte{1})
		_, readErr := accepted.Read(make([]byte, 1))
		if delay := time.Since(start); errors.Join(writeErr, readErr) != nil || delay < minDelay {
			t.Errorf("link %v: delay %v and errors %v, %v, expected at least %v and none", link, delay, writeErr, readErr, minDelay)
		}
	}
}

func TestLinksLoseUDPPackets(t *testing.T) {
	n := startNetwork(t)
	if n == nil {
		return
	}
	const packetCount = 100
	for _, test := range []struct {
		from, to           Site
		lossShare          float64
		minCount, maxCount int64
	}{{1, 2, 1, 0, 0}, {Clients, 2, 1, 0, 0}, {2, Clients, 0.5, 15, 85}, {2, 1, 0, packetCount, packetCount}} {
		requireNoError(t, n.SetFault(Fault{LossShare: test.lossShare}, test.from, test.to))
		receiver := openInSite(t, n, test.to, func() (net.PacketConn, error) { return net.ListenPacket("udp", test.to.GetHost()+":0") })
		sender := openInSite(t, n, test.from, func() (net.Conn, error) { return net.Dial("udp", receiver.LocalAddr().String()) })
		initial := n.GetCounts()
		for range packetCount {
			_, err := sender.Write([]byte{1})
			requireNoError(t, err)
		}
		var forwardedCount, droppedCount int64
		for start := time.Now(); forwardedCount+droppedCount < packetCount && time.Since(start) < testTimeout; time.Sleep(time.Millisecond) {
			counts := n.GetCounts()
			forwardedCount, droppedCount = counts.ForwardedCount-initial.ForwardedCount, counts.DroppedCount-initial.DroppedCount
		}
		if forwardedCount+droppedCount != packetCount || forwardedCount < test.minCount || forwardedCount > test.maxCount {
			t.Fatalf("%+v: %d packets were forwarded and %d dropped", test, forwardedCount, droppedCount)
		}
		requireNoError(t, receiver.SetDeadline(time.Now().Add(testTimeout)))
		for range forwardedCount {
			_, _, err := receiver.ReadFrom(make([]byte, 1))
			requireNoError(t, err)
		}
	}
}

func TestAbortEndsBothEndsOfACutClientConnection(t *testing.T) {
	n := startNetwork(t)
	if n == nil {
		return
	}
	clientEnd, nodeEnd := connectTCP(t, n, Clients, 1)
	peerEnd, _ := connectTCP(t, n, 2, 1)
	requireNoError(t, errors.Join(n.SetFault(Fault{LossShare: 1}, Clients), n.AbortClientConnections()))
	for _, end := range []net.Conn{clientEnd, nodeEnd} {
		if _, err := end.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
			t.Errorf("the read at %v has the error %v, expected an aborted connection", end.LocalAddr(), err)
		}
	}
	_, err := peerEnd.Write([]byte{1})
	requireNoError(t, err)
}

func TestNamespaceInUseIsRejected(t *testing.T) {
	if startNetwork(t) == nil {
		return
	}
	if _, err := New(nil); err == nil {
		t.Error("New succeeded in the namespace of another Network")
	}
}
