package gateway

import (
	"context"
	"slices"
	"time"
)

const pingPayloadBytes = 8

var encodedPing = [frameHeaderBytes + pingPayloadBytes]byte{2: pingPayloadBytes, 3: pingFrame}

// backlog is the input that a peer can have queued during a silence of its connection. It can contain cancellations, and
// TCP can deliver it with gaps of any length. So it ends only with the answer to a ping that was sent after the silence.
type backlog struct {
	silence    time.Duration
	pingNumber int
	// streamFrameCount is that of pingState at the request for the first ping.
	streamFrameCount int
	hasSecondPing    bool
	ended            chan struct{}
}

// pingState follows the pings of gRPC and the inserted ones, which a peer answers in order.
type pingState struct {
	sentCount, answeredCount int
	// requiredCount exceeds sentCount while a ping waits for the output to reach a frame boundary.
	requiredCount int
	// isInHeaderBlock is set while HTTP/2 permits no other output than a CONTINUATION.
	isInHeaderBlock bool
	// streamFrameCount counts the received frames that belong to a stream.
	streamFrameCount int
	// backlogs holds those that have not ended, oldest first.
	backlogs []*backlog
}

// maxBacklogCount bounds pingState.backlogs if the peer answers no ping.
const maxBacklogCount = 64

func (p *pingState) recordSent(frame frameHeader) {
	p.isInHeaderBlock = (frame.kind == headersFrame || frame.kind == continuationFrame) && frame.flags&endHeadersFlag == 0
	if frame.kind == pingFrame && frame.flags&ackFlag == 0 {
		p.sentCount++
	}
}

// updateBacklogsLocked takes a received frame. gRPC has handled all earlier ones.
func (c *countedConn) updateBacklogsLocked(frame frameHeader) {
	p := &c.pings
	if frame.streamID != 0 {
		p.streamFrameCount++
	}
	if frame.kind != pingFrame || frame.flags&ackFlag == 0 {
		return
	}
	p.answeredCount = min(p.answeredCount+1, p.sentCount)
	var remaining []*backlog
	for _, b := range p.backlogs {
		if b.pingNumber <= p.answeredCount {
			if b.hasSecondPing || b.streamFrameCount == p.streamFrameCount {
				close(b.ended)
				continue
			}
			// The peer's socket may have been full. Its answer can then overtake the cancellations in its own queue.
			b.pingNumber, b.hasSecondPing = c.requestPingLocked(), true
		}
		remaining = append(remaining, b)
	}
	p.backlogs = remaining
}

// waitForBacklogs waits for the backlog of each silence of at least minSilence, or until deadline or the end of ctx.
// takeSilence is that of the connection's pacedconn.Monitor.
func (c *countedConn) waitForBacklogs(ctx context.Context, deadline time.Time, minSilence time.Duration,
	takeSilence func(time.Duration) time.Duration,
) {
	// An answer can itself follow a silence. On a slow path each does, so the threshold grows after the second wait.
	for waitCount := 0; ; waitCount++ {
		b := c.findBacklog(minSilence*time.Duration(max(waitCount, 1)), takeSilence)
		if b == nil {
			return
		}
		select {
		case <-b.ended:
		case <-ctx.Done():
			return
		case <-time.After(time.Until(deadline)):
			return
		}
	}
}

// findBacklog returns the latest backlog of a silence of at least minSilence, or nil if all those have ended.
func (c *countedConn) findBacklog(minSilence time.Duration, takeSilence func(time.Duration) time.Duration) *backlog {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := &c.pings
	if silence := takeSilence(minSilence); silence > 0 {
		if len(p.backlogs) < maxBacklogCount {
			p.backlogs = append(p.backlogs, &backlog{ended: make(chan struct{}), streamFrameCount: p.streamFrameCount})
		}
		last := p.backlogs[len(p.backlogs)-1]
		last.silence, last.pingNumber, last.hasSecondPing = max(last.silence, silence), c.requestPingLocked(), false
	}
	for _, b := range slices.Backward(p.backlogs) {
		if b.silence >= minSilence {
			return b
		}
	}
	return nil
}

// requestPingLocked returns the number of the next ping, and has Write insert it. gRPC has no method for that.
func (c *countedConn) requestPingLocked() int {
	if c.pings.requiredCount <= c.pings.sentCount {
		c.pings.requiredCount = c.pings.sentCount + 1
		go func() { _, _ = c.Write(nil) }() // gRPC's next read or write gets the error too.
	}
	return c.pings.requiredCount
}

// prepareOutput counts the frames of data. It returns data, or a copy with a requested ping at the first frame boundary.
func (c *countedConn) prepareOutput(data []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output, offset := data, 0
	for c.pings.sentCount < c.pings.requiredCount {
		switch {
		case c.sent.headerBytes+c.sent.skipBytes == 0 && !c.pings.isInHeaderBlock:
			c.pings.sentCount++
			output = slices.Concat(data[:offset], encodedPing[:], data[offset:])
		case offset == len(data):
			return data
		default:
			end := min(offset+max(c.sent.skipBytes, 1), len(data))
			c.sent.scanFrames(data[offset:end], c.countSentLocked)
			offset = end
		}
	}
	c.sent.scanFrames(data[offset:], c.countSentLocked)
	return output
}
