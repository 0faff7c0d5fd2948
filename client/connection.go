package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
)

const (
	dialTimeout = 3 * time.Second
	// stallTimeout fails a connection whose peer accepts no data for that long.
	stallTimeout = 10 * time.Second
	// loneRequestGap is the time since a connection's last write after which a request counts as lone.
	loneRequestGap = 20 * time.Microsecond
	// maxResponseBatch bounds the responses that are handled in one hold of the mutex.
	maxResponseBatch = 64
)

// writeBuffer holds frames. A connection has one only while it has something to send.
type writeBuffer struct{ data []byte }

var writeBufferPool = sync.Pool{New: func() any { return &writeBuffer{} }}

// connection is one TCP or TLS connection. One goroutine reads it. At most one, the writer, writes at a time.
type connection struct {
	driver  *driver
	address string
	// cancel closes the connection.
	cancel context.CancelFunc

	// The driver's mutex guards queued and hasWriter.
	queued    *writeBuffer
	hasWriter bool

	// The remaining fields belong to the writer.
	socket      net.Conn
	writing     *writeBuffer
	lastWriteAt time.Duration
	// raw is nil with TLS. writeOnce is its callback, which sets writtenBytes.
	raw          syscall.RawConn
	writeOnce    func(descriptor uintptr) bool
	writtenBytes int
}

// run dials, and then reads until the connection fails. It starts as the writer.
func (c *connection) run(ctx context.Context) {
	d := c.driver
	dialCtx, cancelDial := context.WithTimeout(ctx, dialTimeout)
	socket, err := d.dialer.Dial(dialCtx, c.address)
	cancelDial()
	if err == nil {
		c.setSocket(socket)
		context.AfterFunc(ctx, func() { socket.Close() })
		d.mutex.Lock()
		c.takeQueued()
		d.mutex.Unlock()
		go c.writeUntilEmpty(0)
		err = fmt.Errorf("connection to %s: %w", c.address, c.readResponses(socket))
	}
	c.cancel()
	d.lock()
	defer d.unlock()
	delete(d.connections, c.address)
	d.session.HandleLinkFailure(c.address, socket != nil, err)
}

func (c *connection) setSocket(socket net.Conn) {
	c.socket = socket
	if plain, isPlain := socket.(*net.TCPConn); isPlain {
		c.raw, _ = plain.SyscallConn() // Without it, the writer goroutine does every write.
		c.writeOnce = func(descriptor uintptr) bool {
			c.writtenBytes = writeWithoutBlocking(descriptor, c.writing.data)
			return true
		}
	}
}

// readResponses returns the reason for which the connection has ended.
func (c *connection) readResponses(socket net.Conn) error {
	reader := transport.NewReader(socket, api.MaxClientFrameBytes)
	var batch []*api.Response
	for {
		var err error
		if batch, err = decodeResponses(reader, batch[:0]); len(batch) > 0 {
			c.driver.lock()
			for _, response := range batch {
				c.driver.session.HandleResponse(c.address, response)
			}
			c.driver.unlock()
			clear(batch)
		}
		if err == nil && len(batch) < maxResponseBatch {
			err = reader.Fill()
		}
		if errors.Is(err, io.EOF) {
			return errors.New("closed by the node")
		} else if err != nil {
			return err
		}
	}
}

// decodeResponses appends the responses that reader has buffered to batch, up to maxResponseBatch.
func decodeResponses(reader *transport.Reader, batch []*api.Response) ([]*api.Response, error) {
	for len(batch) < maxResponseBatch {
		payload, isComplete, err := reader.Next()
		if !isComplete {
			return batch, err
		}
		response := responsePool.Get().(*api.Response)
		if err := response.UnmarshalVT(payload); err != nil {
			return batch, fmt.Errorf("decoding a response of %d bytes: %w", len(payload), err)
		}
		if response.CallId == 0 {
			return batch, fmt.Errorf("refused with %v: %s", response.Status, response.Message)
		}
		batch = append(batch, response)
	}
	return batch, nil
}

// enqueue adds a frame for request. The caller holds the mutex.
func (c *connection) enqueue(request *api.Request) {
	if c.queued == nil {
		c.queued = writeBufferPool.Get().(*writeBuffer)
	}
	c.queued.data = transport.AppendMessage(c.queued.data, request)
}

// takeQueued moves the queued frames to the writer's buffer. The caller holds the mutex.
func (c *connection) takeQueued() {
	c.writing, c.queued = c.queued, nil
}

// flush starts writing c.writing without blocking. A lone request is written by the caller, which saves a wake-up.
// Requests in quick succession go to a goroutine, and form batches while it starts and while it writes.
func (c *connection) flush(now time.Duration) {
	c.writtenBytes = 0
	if c.raw != nil && now-c.lastWriteAt >= loneRequestGap {
		// The writer goroutine meets a lasting error again, and reports it.
		_ = c.raw.Write(c.writeOnce)
		if c.writtenBytes == len(c.writing.data) {
			if !c.continueWriting() {
				return
			}
			c.writtenBytes = 0
		}
	}
	go c.writeUntilEmpty(c.writtenBytes)
}

// writeUntilEmpty writes c.writing from offset, and then whatever has been queued meanwhile.
func (c *connection) writeUntilEmpty(offset int) {
	for {
		if _, err := c.socket.Write(c.writing.data[offset:]); err != nil {
			c.cancel() // The reader reports the failure. No other goroutine becomes the writer.
			return
		}
		if offset = 0; !c.continueWriting() {
			return
		}
	}
}

// continueWriting takes the queued frames after a complete write. If there are none, it gives up the writer's role.
func (c *connection) continueWriting() bool {
	c.lastWriteAt = c.driver.readClock()
	c.writing.data = c.writing.data[:0]
	writeBufferPool.Put(c.writing)
	c.driver.mutex.Lock()
	defer c.driver.mutex.Unlock()
	c.takeQueued()
	c.hasWriter = c.writing != nil
	return c.hasWriter
}
