package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport"
)

// ServeCounted is server.Serve with each request's headers counted in buffers, from their first bytes until the
// request has ended. It replaces the Handler, ConnContext and ConnState of server.
func ServeCounted(server *http.Server, listener net.Listener, buffers *limiter.Buffers) error {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection := request.Context().Value(headerCounterKey{}).(*headerCounter)
		connection.startRequest(request)
		request.TLS = connection.state
		handler.ServeHTTP(writer, request)
	})
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return WithConnection(context.WithValue(ctx, headerCounterKey{}, connection), connection.(*headerCounter).Conn)
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateIdle || state == http.StateHijacked {
			connection.(*headerCounter).endRequest()
		}
	}
	return server.Serve(countingListener{listener, buffers})
}

type headerCounterKey struct{}

type countingListener struct {
	net.Listener
	buffers *limiter.Buffers
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &headerCounter{Conn: connection}
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		c.state = new(secured.ConnectionState())
	}
	c.account = l.buffers.NewAccount(getCertificateName(c.state), func() { connection.Close() })
	return c, nil
}

// headerCounter is an HTTP/1 connection that counts the headers which net/http has parsed.
type headerCounter struct {
	net.Conn
	// state is nil for plaintext. Otherwise the handshake is complete.
	state   *tls.ConnectionState
	account *limiter.Account

	mutex sync.Mutex
	// parsedBytes estimates the memory of the input since the end of the last request, until isInHandler.
	parsedBytes int
	isInHandler bool
	// rejection is the response that Close sends, or nil.
	rejection []byte
	hasFailed bool
}

// Read counts the earlier reads. They hold only headers if the parser needs more, whereas this one can hold a body.
func (c *headerCounter) Read(buffer []byte) (int, error) {
	if !c.reserveParsedBytes() {
		return 0, io.EOF // net/http closes the connection without a response of its own.
	}
	count, err := c.Conn.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isInHandler {
		c.parsedBytes += count + headerOverheadBytes*bytes.Count(buffer[:count], []byte("\n"))
	}
	return count, err
}

// Write discards net/http's answer to the line that a rejection has truncated.
func (c *headerCounter) Write(data []byte) (int, error) {
	c.mutex.Lock()
	hasFailed := c.hasFailed
	c.mutex.Unlock()
	if hasFailed {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (c *headerCounter) reserveParsedBytes() (isReserved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isInHandler || c.hasFailed {
		return !c.hasFailed
	}
	if err := c.account.Resize(c.parsedBytes); err != nil {
		c.rejection, c.hasFailed = encodeRejection(toFailure(newOverloadedError(err))), true
	}
	return !c.hasFailed
}

// encodeRejection returns the response to a request that no handler sees.
func encodeRejection(result *failure) []byte {
	body := encodeFailure(result)
	response := http.Response{
		StatusCode: result.httpStatus, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"application/json"}, "Retry-After": {"1"}},
		Body:   io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}
	var encoded bytes.Buffer
	_ = response.Write(&encoded) // Neither its reader nor its writer can fail.
	return encoded.Bytes()
}

func (c *headerCounter) startRequest(request *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isInHandler = true
	c.account.ForceResize(len(request.RequestURI) + estimateHeaderBytes(request.Header) + headerOverheadBytes*len(request.Trailer))
}

func (c *headerCounter) endRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isInHandler, c.parsedBytes = false, 0
	c.account.ForceResize(0)
}

func (c *headerCounter) Close() error {
	c.account.Close()
	c.mutex.Lock()
	rejection := c.rejection
	c.rejection = nil
	c.mutex.Unlock()
	if rejection != nil {
		transport.CloseAfterReply(c.Conn, rejection)
		return nil
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http end a response whose request it has not read completely.
func (c *headerCounter) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}
