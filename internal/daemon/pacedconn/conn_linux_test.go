package pacedconn

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startPoller returns a Poller that has rounds from its first active connection on, or none.
func startPoller(t *testing.T, queue *Queue, hasRounds bool) *Poller {
	rounds := &pace{}
	if hasRounds {
		rounds.intervalPerConnection = minInterval
	}
	poller, err := newPoller(queue, rounds)
	check(t, err)
	t.Cleanup(func() { check(t, poller.Close()) })
	return poller
}

func openConnection(t *testing.T, poller *Poller) (accepted *conn, dialed net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { dialed.Close() })
	connection, err := poller.WrapListener(listener).Accept()
	check(t, err)
	return connection.(*conn), dialed
}

func TestConnectionKeepsTheContractOfNetConn(t *testing.T) {
	for name, hasRounds := range map[string]bool{"without rounds": false, "with rounds": true} {
		t.Run(name, func(t *testing.T) {
			queue, _ := newTestQueue()
			poller := startPoller(t, queue, hasRounds)
			nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
				accepted, dialed := openConnection(t, poller)
				adopted, err := poller.adoptConnection(dialed.(*net.TCPConn))
				return accepted, adopted, func() {
					accepted.Close()
					adopted.Close()
				}, err
			})
		})
	}
}

func TestInputStaysInTheSocketWhileRunQueuesAreFull(t *testing.T) {
	queue, isFull := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	isFull.Store(true)
	const quantumCount = 3
	data, start := make([]byte, quantumCount*quantumBytes), time.Now()
	go func() { _, _ = dialed.Write(data) }() // A failure makes the read fail.
	_, err := io.ReadFull(accepted, make([]byte, len(data)))
	check(t, err)
	if elapsed := time.Since(start); elapsed < quantumCount*maxStallDuration {
		t.Errorf("%d quanta were read in %v, expected at least %v for each", quantumCount, elapsed, maxStallDuration)
	}
}

func TestCloseDeliversOutputThatAFullSocketHasNotAccepted(t *testing.T) {
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	const heldBytes = 16 << 20 // It exceeds the buffers of both sockets.
	accepted.mutex.Lock()
	accepted.heldOutput = make([]byte, heldBytes)
	accepted.mutex.Unlock()
	check(t, accepted.Close())
	readBytes, err := io.Copy(io.Discard, dialed)
	if err != nil || readBytes != heldBytes {
		t.Fatalf("read %d bytes with the error %v, expected %d and the end of the stream", readBytes, err, heldBytes)
	}
}

func TestFindFlowPassesThroughTLS(t *testing.T) {
	connection := &conn{}
	if FindFlow(tls.Server(connection, nil)) != &connection.Flow {
		t.Error("FindFlow did not return the Flow below the TLS layer")
	}
}

// openHoldingConnection returns a connection that holds its output until the test calls flushOutput.
func openHoldingConnection(t *testing.T) (accepted *conn, dialed net.Conn) {
	sockets, err := newSelector()
	check(t, err)
	poller := &Poller{selector: sockets, pace: &pace{}, connections: map[int]*conn{}, holdsOutput: true}
	poller.pace.interval.Store(int64(minInterval))
	accepted, dialed = openConnection(t, poller)
	t.Cleanup(func() {
		accepted.abort()
		check(t, sockets.close())
	})
	return accepted, dialed
}

func TestWriteReportsTheFailureOfHeldOutput(t *testing.T) {
	accepted, dialed := openHoldingConnection(t)
	check(t, dialed.(*net.TCPConn).SetLinger(0))
	check(t, dialed.Close())
	for resetCount := 0; resetCount <= 0; { // A signal interrupts the wait.
		resetCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(accepted.descriptor)}}, -1)
	}
	_, err := accepted.Write([]byte("held"))
	check(t, err)
	accepted.flushOutput()
	count, err := accepted.Write([]byte("next"))
	if count != 0 || !errors.Is(err, unix.EPIPE) {
		t.Errorf("Write after a reset returned %d and the error %v, expected 0 and EPIPE", count, err)
	}
}

func TestCloseWriteSendsHeldOutputAndRejectsFurtherWrites(t *testing.T) {
	for name, deadline := range map[string]time.Time{"no deadline": {}, "expired deadline": time.Unix(1, 0)} {
		t.Run(name, func(t *testing.T) {
			accepted, dialed := openHoldingConnection(t)
			_, err := accepted.Write([]byte("held"))
			check(t, err)
			check(t, accepted.SetWriteDeadline(deadline))
			check(t, accepted.CloseWrite())
			check(t, accepted.SetWriteDeadline(time.Time{}))
			count, err := accepted.Write([]byte("next"))
			if count != 0 || !errors.Is(err, unix.EPIPE) {
				t.Errorf("Write after CloseWrite returned %d and the error %v, expected 0 and EPIPE", count, err)
			}
			received, err := io.ReadAll(dialed)
			if err != nil || string(received) != "held" {
				t.Errorf("received %q with the error %v, expected only the first write", received, err)
			}
		})
	}
}

func TestSecondCloseOfPollerClosesNoDescriptor(t *testing.T) {
	poller, err := NewPoller(NewQueue(nil))
	check(t, err)
	check(t, poller.Close())
	err = poller.Close()
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("the second Close returned %v, expected net.ErrClosed", err)
	}
}
