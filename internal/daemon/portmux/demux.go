// Package portmux divides the connections of one port between an HTTP/1 server, a gRPC server and the native protocol.
package portmux

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// http2Prefix starts HTTP/2's connection preface, and no HTTP/1 method.
	http2Prefix = "PRI"
	// nativePrefix starts the length of a native Hello. With TLS, the client offers nativeProtocol.
	nativePrefix   = "\x00"
	nativeProtocol = "epochkv"
	// detectionTimeout bounds the wait for the first bytes or the TLS handshake.
	detectionTimeout = 10 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
	// rejectionTimeout bounds the wait for the request on a rejected connection.
	rejectionTimeout = 2 * time.Second
)

// Admit counts a connection, whose state is nil for plaintext. It returns a function to call when the connection closes,
// or an error that rejects it. It may keep connection to close it later.
type Admit func(connection net.Conn, state *tls.ConnectionState) (release func(), err error)

// AddPending counts a connection until it is admitted or closed, when remove is called. It may block, or close the connection.
type AddPending func(connection io.Closer) (remove func())

// ServeNative takes over a connection that has not been admitted, and calls removePending once it has been, or is closed.
type ServeNative func(connection net.Conn, removePending func())

// admittedConn calls release when it closes.
type admittedConn struct {
	net.Conn
	// prefix is the input that readPrefix has consumed, and that Read has yet to return.
	prefix []byte
	// release is nil until the connection is admitted.
	release atomic.Pointer[func()]
}

func (c *admittedConn) Close() error {
	if release := c.release.Swap(nil); release != nil {
		(*release)()
	}
	return c.Conn.Close()
}

func (c *admittedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

// CloseWrite lets net/http end a response whose request it has not read completely.
func (c *admittedConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// NetConn returns the connection of the listener that was passed to Split.
func (c *admittedConn) NetConn() net.Conn { return c.Conn }

// Split accepts from the TCP listener until it is closed, and passes each connection to one of the returned listeners.
//
// A plaintext connection goes to http2 if it starts with HTTP/2's preface. If tlsConfig is not nil, the listeners return
// a *tls.Conn whose handshake is complete. It goes to http2 only if its client does not offer HTTP/1.1,
// as gRPC's clients never do and browsers always do. A native client goes to serveNative instead, unless that is nil.
func Split(listener net.Listener, tlsConfig *tls.Config, addPending AddPending, admit Admit, serveNative ServeNative) (http1, http2 net.Listener) {
	if tlsConfig != nil {
		tlsConfig = withProtocols(tlsConfig)
	}
	ctx, cancel := context.WithCancel(context.Background())
	branches := map[bool]*branch{false: newBranch(ctx, listener.Addr()), true: newBranch(ctx, listener.Addr())}
	route := func(socket *admittedConn, removePending func()) {
		connection, protocol, err := detectProtocol(ctx, socket, tlsConfig)
		if err == nil && protocol == nativeProtocol && serveNative != nil {
			serveNative(connection, removePending)
			return
		}
		defer removePending()
		if transport.IsPlaintextPeer(err) {
			reject(socket, http.StatusBadRequest, "this port requires HTTPS with a client certificate")
			return
		}
		if err != nil {
			transport.CloseAfterReply(socket, nil)
			return
		}
		var state *tls.ConnectionState
		if secured, isSecured := connection.(*tls.Conn); isSecured {
			state = new(secured.ConnectionState())
		}
		release, err := admit(socket, state)
		if err != nil {
			waitForRequest(connection)
			reject(connection, http.StatusServiceUnavailable, err.Error())
			return
		}
		removePending()
		if socket.release.Store(&release); !branches[protocol == "h2"].deliver(connection) {
			socket.Close()
		}
	}
	go func() {
		defer cancel()
		for {
			socket, err := listener.Accept()
			switch {
			case err == nil:
				go route(&admittedConn{Conn: socket}, addPending(socket))
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
	return branches[false], branches[true]
}

// waitForRequest consumes one byte, because an HTTP client can discard a response that precedes its request.
func waitForRequest(connection net.Conn) {
	if connection.SetReadDeadline(time.Now().Add(rejectionTimeout)) == nil {
		_, _ = connection.Read(make([]byte, 1)) // The rejection follows an error too.
	}
}

// reject answers in HTTP/1.1. A gRPC client sees a connection that has failed before its first call.
func reject(connection net.Conn, status int, reason string) {
	transport.CloseAfterReply(connection, fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nConnection: close\r\nRetry-After: 1\r\nContent-Length: %d\r\n\r\n%s\n",
		status, http.StatusText(status), len(reason)+1, reason))
}

// withProtocols returns a copy of config that prefers HTTP/1.1, also in the configurations that it selects for each client.
func withProtocols(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{"http/1.1", "h2", nativeProtocol}
	if selectConfig := config.GetConfigForClient; selectConfig != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected, err := selectConfig(hello)
			if selected != nil {
				selected = withProtocols(selected)
			}
			return selected, err
		}
	}
	return config
}

// detectProtocol returns the name of an application protocol of TLS. The empty one is HTTP/1.
func detectProtocol(ctx context.Context, socket *admittedConn, tlsConfig *tls.Config) (_ net.Conn, protocol string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, detectionTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if tlsConfig == nil {
		err := socket.readPrefix()
		if string(socket.prefix) == http2Prefix {
			protocol = "h2"
		} else if strings.HasPrefix(string(socket.prefix), nativePrefix) {
			protocol = nativeProtocol
		}
		return socket, protocol, err
	}
	secured := tls.Server(socket, tlsConfig)
	err := secured.Handshake()
	return secured, secured.ConnectionState().NegotiatedProtocol, err
}

// readPrefix reads until the input is http2Prefix, or differs from it.
func (c *admittedConn) readPrefix() error {
	buffer := make([]byte, len(http2Prefix))
	for len(c.prefix) < len(buffer) && strings.HasPrefix(http2Prefix, string(c.prefix)) {
		count, err := c.Conn.Read(buffer[len(c.prefix):])
		if err != nil {
			return err
		}
		c.prefix = buffer[:len(c.prefix)+count]
	}
	return nil
}

// branch is the listener of one protocol. Closing it does not affect the other.
type branch struct {
	address     net.Addr
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

func newBranch(ctx context.Context, address net.Addr) *branch {
	ctx, cancel := context.WithCancel(ctx)
	return &branch{address: address, connections: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
}

// deliver reports whether Accept has returned connection.
func (b *branch) deliver(connection net.Conn) bool {
	select {
	case b.connections <- connection:
		return true
	case <-b.closed:
		return false
	}
}

func (b *branch) Accept() (net.Conn, error) {
	select {
	case connection := <-b.connections:
		return connection, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

func (b *branch) Close() error {
	b.cancel()
	return nil
}

func (b *branch) Addr() net.Addr { return b.address }
