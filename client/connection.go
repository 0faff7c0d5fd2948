package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// connectTimeout bounds TCP's handshake, and dialTimeout the whole dial. Under overload, repeating every slow
	// TLS handshake would keep all of them slow.
	connectTimeout = 3 * time.Second
	dialTimeout    = 30 * time.Second
	// stallTimeout fails a connection whose peer accepts no data for that long. Unlike silence, that shows a lost
	// connection also while UDP works. Until the first response dialTimeout applies, because a node that is behind
	// with its accepts acknowledges nothing.
	stallTimeout = 4 * time.Second
	// maxResponseBatch bounds the responses that are handled in one hold of the mutex.
	maxResponseBatch = 64
)

// connection is one TCP connection. A goroutine of its own, or a Poller, reads it.
type connection struct {
	output transport.Outbox
	pacer  transport.Pacer
	// link has this connection until it has failed or has been closed.
	link *link
	// cancel closes the connection.
	cancel context.CancelFunc
	// ticket, if not nil, replaces the TLS handshake.
	ticket *api.Ticket
	// socket is set once the dial has succeeded.
	socket *transport.Conn
	// hasResponded belongs to the reader of socket.
	hasResponded bool
	// The driver's mutex guards unsentReads.
	unsentReads unsentReads
}

// queueRequest encodes request for the next write. The caller holds the driver's mutex.
func (c *connection) queueRequest(request *api.Request) (needsTransmit bool) {
	if request.Operation == api.Operation_OPERATION_GET {
		c.unsentReads.add(request.CallId, c.output.GetBatchNumber())
	}
	_, needsTransmit = c.output.AddMessage(request)
	return needsTransmit
}

func (c *connection) dial(ctx context.Context, handshakeDelay time.Duration) (*transport.Conn, error) {
	d, path := c.link.driver, &c.link.path
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer := d.dialer
	dialer.Ticket, dialer.OmitsHello = c.ticket, true
	dialer.OnConnect = func() {
		d.lock()
		if c.link.connection == c && d.paths.HandleConnected(path, d.now) {
			d.core.HandleDialProgress(path.Address)
		}
		d.unlock()
		if handshakeDelay > 0 {
			select {
			case <-ctx.Done():
			case <-time.After(handshakeDelay):
				d.receiveWaitingPackets()
			}
		}
	}
	return dialer.Dial(ctx, path.Address)
}

// run dials, and then reads until the connection fails, unless a Poller does that.
func (c *connection) run(ctx context.Context, handshakeDelay time.Duration) {
	d := c.link.driver
	socket, err := c.dial(ctx, handshakeDelay)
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
		err = fmt.Errorf("connection to %s: closed by the node", c.link.path.Address)
	} else if c.socket != nil || isDenied {
		err = fmt.Errorf("connection to %s: %w", c.link.path.Address, err)
	}
	d := c.link.driver
	d.lock()
	defer d.unlock()
	if c.link.connection != c {
		return
	}
	if c.link.connection = nil; isDenied {
		d.paths.HandleDenial(&c.link.path, err, d.now)
	} else {
		d.paths.HandleConnectionFailure(&c.link.path, c.socket != nil, err, d.now)
	}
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
			c.deliverResponses(batch)
		}
		if err != nil || len(batch) < maxResponseBatch {
			return err
		}
	}
}

// deliverResponses passes the greeting and responses to the core.
func (c *connection) deliverResponses(batch []*api.Response) {
	l, d := c.link, c.link.driver
	d.lock()
	defer d.unlock()
	for _, response := range batch {
		prefetchCall(d.core.FindCall(response.CallId))
	}
	for _, response := range batch {
		switch {
		case l.connection != c:
			return
		case transport.IsGreeting(response):
			if d.paths.HandleGreeting(&l.path, response.Greeting, d.now) {
				d.watchIssuer(c.socket.GetServerVerifier())
			}
			response.Greeting.Ticket = nil
			d.core.HandleGreeting(l.path.Address, response.Greeting)
		default:
			l.path.ObserveConnectionResponse(response, d.now)
			l.deliverResponse(response)
		}
	}
	d.paths.CheckConnection(&l.path, d.now)
	l.releaseIfDue()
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
