package faultnet

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

// queueLength bounds the batches that one direction delays. Beyond it, the proxy stops reading.
const queueLength = 1024

// batch holds the frames of one read. A batch without frames closes the connection.
type batch struct {
	// frames is lent by bufferpool. With an allocation for each batch, garbage collection limits a snapshot transfer.
	frames *[]byte
	dueAt  time.Time
}

// stream is one direction of a connection.
type stream struct {
	link   Link
	source *frame.Reader
	sink   net.Conn
	queue  chan batch
}

func newStream(link Link, source *frame.Reader, sink net.Conn) stream {
	return stream{link: link, source: source, sink: sink, queue: make(chan batch, queueLength)}
}

// connection joins an accepted socket to the process behind the proxy.
type connection struct {
	network           *Network
	ctx               context.Context
	close             context.CancelFunc
	forward, backward stream
	filter            frameFilter
}

func (n *Network) serveConnection(socket net.Conn, link Link) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	reader := frame.NewReader(socket, host.MaxMemberFrameBytes)
	payload, err := reader.ReadFrame()
	if err != nil {
		return
	}
	hello, err := transport.ParseHello(payload)
	if err != nil {
		return
	}
	link.From = cmp.Or(hello.MemberName, link.From)
	if fault, _ := n.getFault(link); fault.IsReset {
		return
	}
	target, isForeign := n.resolveName(link.To)
	upstream := dialProcess(ctx, target, hello)
	context.AfterFunc(ctx, func() { upstream.Close() })
	// Both hops get the congestion control of a direct connection. BBR paces a loopback stream at under 1 GB/s.
	transport.ReplaceLocalBBR(socket)
	transport.ReplaceLocalBBR(upstream)
	c := &connection{
		network: n, ctx: ctx, close: cancel, filter: newFrameFilter(n, link.From, isForeign),
		forward:  newStream(link, reader, upstream),
		backward: newStream(Link{link.To, link.From}, frame.NewReader(upstream, host.MaxMemberFrameBytes), socket),
	}
	c.run(hello.MemberName != "")
}

// dialProcess returns a closed connection if the process rejects, which a cut then hides like any other close.
func dialProcess(ctx context.Context, address string, hello *api.Hello) net.Conn {
	upstream, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		upstream, _ = net.Pipe()
		upstream.Close()
	}
	_, _ = upstream.Write(frame.AppendMessage(nil, hello)) // The next read fails too.
	return upstream
}

func (c *connection) run(isMember bool) {
	appendForward, appendBackward := c.appendRequest, c.appendResponse
	if isMember {
		appendForward, appendBackward = c.observeEnvelopes(c.forward.link), c.observeEnvelopes(c.backward.link)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { c.readFrames(&c.forward, appendForward) })
	tasks.Go(func() { c.readFrames(&c.backward, appendBackward) })
	tasks.Go(func() { c.writeBatches(&c.forward) })
	tasks.Go(func() { c.writeBatches(&c.backward) })
	c.network.waitForFault(c.ctx, c.forward.link, func(fault Fault) bool { return fault.IsReset })
	c.close()
	tasks.Wait()
}

// readFrames queues what appendFrame makes of each payload, and the end of the stream once its link is not cut.
func (c *connection) readFrames(s *stream, appendFrame func(frames, payload []byte) []byte) {
	for c.readBatch(s, appendFrame) == nil {
		if s.source.Fill() != nil {
			break
		}
	}
	c.network.waitForFault(c.ctx, s.link, func(fault Fault) bool { return !fault.IsCut })
	c.enqueue(s, batch{})
}

func (c *connection) readBatch(s *stream, appendFrame func(frames, payload []byte) []byte) error {
	fault, _ := c.network.getFault(s.link)
	frames := bufferpool.Take(s.source.GetBufferedBytes())
	payload, isComplete, err := s.source.Next()
	for ; isComplete; payload, isComplete, err = s.source.Next() {
		if !fault.IsCut {
			*frames = appendFrame(*frames, payload)
		}
	}
	if len(*frames) > 0 {
		c.enqueue(s, batch{frames, time.Now().Add(fault.Delay)})
	} else {
		bufferpool.Release(frames)
	}
	return err
}

func (c *connection) enqueue(s *stream, next batch) {
	select {
	case s.queue <- next:
	case <-c.ctx.Done():
	}
}

func (c *connection) writeBatches(s *stream) {
	var sink io.Writer = s.sink
	for {
		select {
		case <-c.ctx.Done():
			return
		case next := <-s.queue:
			if next.frames == nil {
				c.close()
				return
			}
			if delay := time.Until(next.dueAt); delay > 0 {
				time.Sleep(delay)
				// The sender may have lost power meanwhile, together with what it had in flight.
				if fault, _ := c.network.getFault(s.link); fault.IsCut {
					continue
				}
			}
			if _, err := sink.Write(*next.frames); err != nil {
				sink = io.Discard // The opposite stream sees the failure, and reports it unless its link is cut.
			}
			bufferpool.Release(next.frames)
		}
	}
}

// observeEnvelopes returns a function that copies the frames of link, and reports those that are envelopes.
func (c *connection) observeEnvelopes(link Link) func(frames, payload []byte) []byte {
	isGreetingNext := link != c.forward.link
	return func(frames, payload []byte) []byte {
		var envelope wire.Envelope
		if !isGreetingNext && envelope.UnmarshalVTUnsafe(payload) == nil {
			c.network.onEnvelope(link, &envelope)
		}
		isGreetingNext = false
		return frame.AppendPayload(frames, payload)
	}
}

func (c *connection) appendRequest(frames, payload []byte) []byte {
	return c.filter.appendRequest(frames, payload, func(response []byte) { c.enqueue(&c.backward, batch{frames: &response}) })
}

func (c *connection) appendResponse(frames, payload []byte) []byte {
	frames, err := c.filter.appendResponse(frames, payload)
	if err != nil {
		c.close()
	}
	return frames
}
