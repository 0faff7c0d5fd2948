package gateway_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/daemon/portmux"
)

// startPacedGateway serves HTTP through the layers of connections that a node has, and returns its address.
func startPacedGateway(t *testing.T, config gateway.Config) (*http.Server, string) {
	t.Helper()
	poller, err := pacedconn.NewPoller(pacedconn.NewQueue(nil))
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	httpListener, _ := portmux.Split(poller.WrapListener(listener), nil, func(io.Closer) func() { return func() {} },
		func(net.Conn, *tls.ConnectionState) (func(), error) { return func() {}, nil }, nil)
	server := &http.Server{Handler: gateway.New(config), ConnContext: gateway.WithConnection, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(httpListener) }() // It ends with the test.
	t.Cleanup(func() {
		server.Close()
		listener.Close()
		poller.Close()
	})
	return server, listener.Addr().String()
}

func TestOnlyAGrantCompletesALockInHTTP10(t *testing.T) {
	cluster := epochkvtest.Start(t)
	for _, cause := range []string{"grant", "shutdown", "closed socket"} {
		lease, err := cluster.Client.Lock(t.Context(), cause, client.LeaseOptions{})
		check(t, err)
		stopping, stop := context.WithCancel(t.Context())
		server, address := startPacedGateway(t, gateway.Config{
			Backend: backend.NewFromClients(cluster.Client, cluster.Client), HeartbeatInterval: time.Millisecond, Stopping: stopping,
		})
		connection, err := net.Dial("tcp", address)
		check(t, err)
		check(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		body := fmt.Sprintf(`{"key": %q, "holder": "next"}`, cause)
		_, err = fmt.Fprintf(connection, "POST /v1/lock HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		check(t, err)
		_, err = connection.Read(make([]byte, 1))
		check(t, err)
		switch cause {
		case "grant":
			check(t, lease.Release(t.Context()))
		case "shutdown":
			stop()
		default: // The kernel closes the sockets of a process that has crashed.
			check(t, server.Close())
		}
		response, err := io.ReadAll(connection)
		if isGrant := cause == "grant"; (err == nil) != isGrant || strings.Contains(string(response), "token") != isGrant {
			t.Errorf("after a %s: response %q and error %v, expected a token and no error only for a grant", cause, strings.TrimSpace(string(response)), err)
		}
		stop()
		connection.Close()
	}
}
