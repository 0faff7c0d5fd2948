package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// dialTimeout bounds a dial, and slowDialTimeout one that follows a timeout. Under overload, repeating every slow
	// handshake would keep all of them slow.
	dialTimeout     = 3 * time.Second
	slowDialTimeout = 10 * time.Second
	// stallTimeout fails a connection whose peer accepts no data for that long. Unlike silence, that shows a lost
	// connection also while UDP works. Until the first response slowDialTimeout applies, because a node that is behind
	// with its accepts acknowledges nothing.
	stallTimeout = 4 * time.Second
	// unbatchedRequestGap is the time since a connection's last write after which a request counts as unbatched.
	unbatchedRequestGap = 20 * time.Microsecond
	// maxResponseBatch bounds the responses that are handled in one hold of the mutex.
	maxResponseBatch = 64
)

// connection is one TCP or TLS connection. A goroutine of its own, or a Poller, reads it.
type connection struct {
	output    transport.Outbox
	pacer     transport.Pacer
	datagrams datagramPath
	driver    *driver
	address   string
	// cancel closes the connection.
	cancel context.CancelFunc
	// lastWriteAt is the time, on the driver's clock, at which the last write of an unbatched request returned.
	lastWriteAt atomic.Int64
	// socket is set once the dial has succeeded.
	socket *transport.Conn
	// hasResponded is set by the reader of socket, before any datagram can arrive.
	hasResponded bool
	// isDisconnected is set, under the driver's mutex, once the connection has failed or the core has closed it.
	isDisconnected bool
	// The driver's mutex guards the remaining fields. isHolding is set while queued requests wait for window, or at most
	// for holdTimer.
	window    writeWindow
	isHolding bool
	holdTimer *time.Timer
	// heldAt is the time at which isHolding was set.
	heldAt time.Duration

	unsentReads unsentReads
}

// run dials, and then reads until the connection fails, unless a Poller does that.
func (c *connection) run(ctx context.Context, dialer transport.Dialer) {
	d := c.driver
	timeout := dialTimeout
	if d.hasDialTimedOut.Load() {
		timeout = slowDialTimeout
	}
	dialCtx, cancel := context.WithTimeout(ctx, timeout)
	socket, err := dialer.Dial(dialCtx, c.address)
	deadline, _ := dialCtx.Deadline()
	d.hasDialTimedOut.Store(!time.Now().Before(deadline))
	cancel()
	if err != nil {
		c.fail(err)
		return
	}
	c.socket = socket
	context.AfterFunc(ctx, func() { socket.Close() })
	reader := frame.NewReader(socket, api.MaxClientFrameBytes)
	if d.poller != nil {
		if err := d.poller.loops.Add(socket, reader, &c.output, c); err != nil {
			c.fail(err)
		}
		c.output.Attach(socket)
		return
	}
	c.output.Attach(socket)
	for err == nil {
		if err = reader.Fill(); err == nil {
			err = c.handleResponses(reader)
		}
	}
	c.fail(err)
}

// fail closes the connection, and tells the core why.
func (c *connection) fail(err error) {
	c.cancel()
	if explained := transport.ExplainAuthenticationFailure(err); explained != nil {
		err = fmt.Errorf("%w: %w", ErrPermissionDenied, explained)
	}
	isDenied := errors.Is(err, ErrPermissionDenied)
	if errors.Is(err, io.EOF) { // No call's error may match io.EOF, which is the regular end of a list.
		err = fmt.Errorf("connection to %s: closed by the node", c.address)
	} else if c.socket != nil || isDenied {
		err = fmt.Errorf("connection to %s: %w", c.address, err)
	}
	d := c.driver
	d.lock()
	defer d.unlock()
	c.datagrams.close()
	if c.isDisconnected {
		return
	}
	c.isDisconnected = true
	delete(d.connections, c.address)
	d.core.HandleLinkFailure(c.address, c.socket != nil && !isDenied, err)
}

// handleResponses passes all complete responses in reader to the core. It decodes them outside the mutex.
func (c *connection) handleResponses(reader *frame.Reader) error {
	var storage [maxResponseBatch]*api.Response
	for {
		batch, err := decodeResponses(reader, storage[:0])
		if len(batch) > 0 {
			if !c.hasResponded {
				c.hasResponded = true
				c.socket.SetUserTimeout(stallTimeout)
			}
			c.driver.lock()
			c.datagrams.markAnswered(batch, c.driver.now)
			for _, response := range batch {
				prefetchCall(c.driver.core.FindCall(response.CallId))
			}
			for _, response := range batch {
				c.window.observeResponse(response, c.driver.now)
				c.deliverResponse(response)
			}
			c.releaseIfDue()
			c.driver.unlock()
		}
		if err != nil || len(batch) < maxResponseBatch {
			return err
		}
	}
}

// deliverResponse passes a response or the greeting to the core. The caller holds the driver's mutex.
func (c *connection) deliverResponse(response *api.Response) {
	switch {
	case c.isDisconnected:
	case transport.IsGreeting(response):
		c.datagrams.handleGreeting(c, response.Greeting)
		if response.Greeting.DatagramOffer == nil {
			c.driver.core.HandleGreeting(c.address, response.Greeting)
		}
	case response.CallId == api.StreamUpdateCallID,
		response.Status == api.Status_STATUS_OK && clientcore.IsAutomaticRenewal(c.driver.core.FindCall(response.CallId)):
		c.driver.core.HandleResponse(c.address, response)
		recycleResponse(response)
	default:
		c.driver.core.HandleResponse(c.address, response)
	}
}

// decodeResponses appends the responses that reader has buffered to batch, up to maxResponseBatch.
func decodeResponses(reader *frame.Reader, batch []*api.Response) ([]*api.Response, error) {
	for len(batch) < maxResponseBatch {
		payload, isComplete, err := reader.Next()
		if !isComplete {
			return batch, err
		}
		response := responsePool.Get().(*api.Response)
		if err := response.UnmarshalVT(payload); err != nil {
			return batch, fmt.Errorf("decoding a response of %d bytes: %w", len(payload), err)
		}
		if response.CallId == 0 && response.Status == api.Status_STATUS_PERMISSION_DENIED {
			return batch, fmt.Errorf("%w: %s", ErrPermissionDenied, response.Message)
		}
		if response.CallId == 0 && response.Status == api.Status_STATUS_OVERLOADED {
			return batch, fmt.Errorf("%w: %s", clientcore.ErrConnectionLimit, response.Message)
		}
		if response.CallId == 0 && !transport.IsGreeting(response) {
			return batch, fmt.Errorf("rejected with %v: %s", response.Status, response.Message)
		}
		batch = append(batch, response)
	}
	return batch, nil
}
