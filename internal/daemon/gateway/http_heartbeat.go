package gateway

import (
	"crypto/tls"
	"net/http"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

// defaultHeartbeatInterval is below the 60 seconds after which nginx and most load balancers end a silent call.
// It is above progressInterval, so a watch needs no heartbeat.
const defaultHeartbeatInterval = 45 * time.Second

// heartbeatWriter writes the response of a call that can wait indefinitely. After each interval of silence it writes
// a space, which readers of JSON and of JSON lines both skip. See journal/gateway-proxies.md.
type heartbeatWriter struct {
	writer      http.ResponseWriter
	contentType string
	interval    time.Duration
	// beforeStart, if not nil, runs before the status 200 is sent.
	beforeStart func()

	mutex                 sync.Mutex
	timer                 *time.Timer
	hasStarted, isStopped bool
}

// startHeartbeats must follow the reading of the request's body. The caller must call stop.
func (c *httpCall) startHeartbeats(contentType string, beforeStart func()) *heartbeatWriter {
	w := &heartbeatWriter{
		writer: c.writer, contentType: contentType, interval: c.gateway.config.HeartbeatInterval, beforeStart: beforeStart,
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(w.interval, w.sendHeartbeat)
	return w
}

func (c *httpCall) startUnaryHeartbeats() {
	c.heartbeats = c.startHeartbeats("application/json", func() { c.setResetOnClose(true) })
}

func (w *heartbeatWriter) sendHeartbeat() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isStopped {
		_ = w.writeLocked([]byte(" ")) // It fails only if the caller has gone.
	}
}

func (w *heartbeatWriter) writeLine(line []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writeLocked(append(line, '\n'))
}

func (w *heartbeatWriter) writeLocked(data []byte) error {
	if !w.hasStarted {
		w.hasStarted = true
		if w.beforeStart != nil {
			w.beforeStart()
		}
		w.writer.Header().Set("Content-Type", w.contentType)
		w.writer.Header().Set("X-Accel-Buffering", "no")
	}
	if _, err := w.writer.Write(data); err != nil {
		return err
	}
	if !w.isStopped {
		w.timer.Reset(w.interval)
	}
	return http.NewResponseController(w.writer).Flush()
}

// stop ends the heartbeats, and reports whether the status 200 has been sent. w may be nil.
func (w *heartbeatWriter) stop() (hasStarted bool) {
	if w == nil {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	w.timer.Stop()
	return w.hasStarted
}

// needsHeartbeats reports whether a unary call gives up its status code for heartbeats. A caller that has set a timeout
// expects a status at its end, so it gets heartbeats only if its request shows a proxy.
func (c *httpCall) needsHeartbeats() bool {
	if c.pool != c.gateway.pools.waiting {
		return false
	}
	_, hasTimeout := c.request.Context().Deadline()
	return !hasTimeout || showsProxy(c.request)
}

// setResetOnClose decides whether a close of the connection is a reset, also the kernel's close after a crash.
// A normal close would complete an HTTP/1.0 response.
func (c *httpCall) setResetOnClose(isReset bool) {
	socket, isTCP := pacedconn.FindLayer[interface{ SetLinger(seconds int) error }](getHTTPConnection(c.request.Context()))
	lingerSeconds := -1
	if isReset {
		lingerSeconds = 0
	}
	if isTCP {
		_ = socket.SetLinger(lingerSeconds) // It fails only if the connection is closed.
	}
}

// resetConnection makes a response with the status 200 fail. It must follow setResetOnClose(true).
func (c *httpCall) resetConnection() {
	connection, _, err := http.NewResponseController(c.writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if secured, isSecured := getHTTPConnection(c.request.Context()).(*tls.Conn); isSecured {
		connection = secured.NetConn()
	}
	connection.Close()
}
