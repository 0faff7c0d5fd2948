package gateway

import (
	"context"
	"slices"
	"time"
)

const (
	pingPayloadBytes = 8
	// minFullSocketBytes is less than the content of any full send buffer.
	minFullSocketBytes = 8 << 10
)

var encodedPing = [frameHeaderBytes + pingPayloadBytes]byte{2: pingPayloadBytes, 3: pingFrame}

type sentPing struct {
	sentAt time.Time
	// receivedBytes and lastAnsweredSentAt are those of pingState at sentAt.
	receivedBytes      int64
	lastAnsweredSentAt time.Time
}

// pingState follows the pings of gRPC and the inserted ones. A peer answers them in order, behind its earlier cancellations.
type pingState struct {
	// unanswered is in the order of the sends.
	unanswered []sentPing
	// isRequested is set while a ping waits for the output to reach a frame boundary.
	isRequested bool
	// isInHeaderBlock is set while HTTP/2 permits no other output than a CONTINUATION.
	isInHeaderBlock    bool
	receivedBytes      int64
	lastAnsweredSentAt time.Time
	confirmedAt        time.Time
	// timedOutAt is the time of the latest poll that has shown a retransmission timeout.
	timedOutAt       time.Time
	isBackoffLimited bool
	// answered is closed by the next answer. It is nil if no write has waited for that.
	answered chan struct{}
}

func (p *pingState) addPing() {
	p.unanswered = append(p.unanswered, sentPing{time.Now(), p.receivedBytes, p.lastAnsweredSentAt})
}

func (p *pingState) recordSent(frame frameHeader) {
	p.isInHeaderBlock = (frame.kind == headersFrame || frame.kind == continuationFrame) && frame.flags&endHeadersFlag == 0
	if frame.kind == pingFrame && frame.flags&ackFlag == 0 {
		p.addPing()
	}
}

// recordReceived requires that gRPC has handled all earlier frames.
func (p *pingState) recordReceived(frame frameHeader) {
	p.receivedBytes += frameHeaderBytes + int64(frame.length)
	if frame.kind != pingFrame || frame.flags&ackFlag == 0 || len(p.unanswered) == 0 {
		return
	}
	ping := p.unanswered[0]
	p.lastAnsweredSentAt, p.unanswered = ping.sentAt, p.unanswered[1:]
	// At a full socket, an answer can overtake the cancellations in the peer's own queue. They precede the answer
	// to a ping that is sent after its arrival.
	if p.receivedBytes-ping.receivedBytes < minFullSocketBytes {
		p.confirmedAt = ping.sentAt
	} else if ping.lastAnsweredSentAt.After(p.confirmedAt) {
		p.confirmedAt = ping.lastAnsweredSentAt
	}
	if p.answered != nil {
		close(p.answered)
		p.answered = nil
	}
}

// getConfirmedTime implements prober.
func (c *countedConn) getConfirmedTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pings.confirmedAt
}

// waitForAnswer implements prober.
func (c *countedConn) waitForAnswer(ctx context.Context, confirmedAt time.Time) error {
	c.mutex.Lock()
	if !c.pings.confirmedAt.Equal(confirmedAt) {
		c.mutex.Unlock()
		return nil
	}
	c.requestPingLocked(1)
	if c.pings.answered == nil {
		c.pings.answered = make(chan struct{})
	}
	answered := c.pings.answered
	c.mutex.Unlock()
	select {
	case <-answered:
	case <-ctx.Done():
	}
	return nil
}

// requestPingLocked has Write insert a ping, unless maxCount are unanswered. gRPC has no method for that.
func (c *countedConn) requestPingLocked(maxCount int) {
	if !c.pings.isRequested && len(c.pings.unanswered) < maxCount {
		c.pings.isRequested = true
		go func() { _, _ = c.Write(nil) }() // gRPC's next read or write gets the error too.
	}
}

// prepareOutput counts the frames of data. It returns data, or a copy with a requested ping at the first frame boundary.
func (c *countedConn) prepareOutput(data []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output, offset := data, 0
	for c.pings.isRequested {
		switch {
		case c.sent.headerBytes+c.sent.skipBytes == 0 && !c.pings.isInHeaderBlock:
			c.pings.isRequested = false
			c.pings.addPing()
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
