package gateway_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
)

// statusReporter sends the status of a response to statuses.
type statusReporter struct {
	http.ResponseWriter
	statuses chan int
}

func (r statusReporter) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r statusReporter) WriteHeader(status int) {
	r.statuses <- status
	r.ResponseWriter.WriteHeader(status)
}

// dialIdleConnection serves a gateway of serveFakeOwner on listener. It returns a connection whose next write needs a probe.
func dialIdleConnection(t *testing.T, listener net.Listener, beforeRequest func()) (_ net.Conn, statuses chan int) {
	poller, err := pacedconn.NewPoller(pacedconn.NewQueue(nil))
	check(t, err)
	config := gateway.Config{Client: startFakeOwner(t)}
	front, statuses := gateway.New(config), make(chan int, 1000)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		beforeRequest()
		front.ServeHTTP(statusReporter{writer, statuses}, request)
	})}
	go func() { _ = gateway.ServeCounted(server, poller.WrapListener(listener), limiter.NewBuffers(0)) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	t.Cleanup(func() {
		connection.Close()
		server.Close()
		poller.Close()
		config.Client.Close()
	})
	check(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	time.Sleep(1200 * time.Millisecond)
	return connection, statuses
}

// dropSegments applies to the connections that listener accepts later. condition must skip one instruction to drop a segment.
func dropSegments(t *testing.T, listener *net.TCPListener, load, condition unix.SockFilter) {
	filter := []unix.SockFilter{
		load, condition,
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	socket, err := listener.SyscallConn()
	check(t, err)
	check(t, socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}))
	if err != nil {
		t.Skipf("SO_ATTACH_FILTER failed: %v", err)
	}
}

func encodePut(valueBytes int) string {
	return fmt.Sprintf("PUT /v1/kv/absent HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", valueBytes, strings.Repeat("v", valueBytes))
}

func TestHTTPWriteDoesNotStartIfItsCallersCloseIsLost(t *testing.T) {
	t.Parallel()
	const flagsOffset, finFlag = 13, 1
	checkAbandonedWrite(t, 0, unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: finFlag, Jt: 1})
}

func TestHTTPWriteDoesNotStartIfItsCallersCloseArrivesOutOfOrder(t *testing.T) {
	t.Parallel()
	const droppedBytes = 1000
	checkAbandonedWrite(t, droppedBytes, unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: droppedBytes, Jt: 1})
}

// checkAbandonedWrite sends a write, a segment of laterBytes and a close through the filter of dropSegments.
func checkAbandonedWrite(t *testing.T, laterBytes int, load, condition unix.SockFilter) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Its sockets take no filter.
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dropSegments(t, listener.(*net.TCPListener), load, condition)
	closed := make(chan struct{})
	connection, statuses := dialIdleConnection(t, listener, func() { <-closed })
	_, err = io.WriteString(connection, encodePut(1))
	check(t, err)
	_, err = connection.Write(make([]byte, laterBytes))
	check(t, err)
	check(t, connection.Close())
	close(closed)
	if status := <-statuses; status != http.StatusServiceUnavailable {
		t.Errorf("the abandoned write has status %d, expected 503", status)
	}
}

// measureHTTPPipeline checks all responses to 100 KB of writes, and returns the latency of the first.
func measureHTTPPipeline(t *testing.T) (latency time.Duration) {
	const requestCount = 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	connection, _ := dialIdleConnection(t, listener, func() {})
	go func() { _, _ = io.WriteString(connection, strings.Repeat(encodePut(1000), requestCount)) }() // The reads report a failure.
	reader, startedAt := bufio.NewReader(connection), time.Now()
	for index := range requestCount {
		response, err := http.ReadResponse(reader, nil)
		check(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusNotFound {
			t.Fatalf("response %d has status %d, expected the owner's 404", index, response.StatusCode)
		}
		latency = cmp.Or(latency, time.Since(startedAt))
	}
	return latency
}

func TestLargeHTTPPipelineAfterASilenceHasNoLongWait(t *testing.T) {
	t.Parallel()
	for range 3 {
		if measureHTTPPipeline(t) < time.Second {
			return
		}
	}
	t.Error("the first response has taken at least 1s in each of 3 attempts, expected less")
}
