package gateway

import "slices"

const pingPayloadBytes = 8

var encodedPing = [frameHeaderBytes + pingPayloadBytes]byte{2: pingPayloadBytes, 3: pingFrame}

// pingState follows the pings of gRPC and the inserted ones, which a peer answers in order.
type pingState struct {
	sentCount, answeredCount int
	// isInHeaderBlock is set while HTTP/2 permits no other output than a CONTINUATION.
	isInHeaderBlock bool
	// requiredCount exceeds sentCount while a probe waits for the output to reach a frame boundary.
	requiredCount int
}

func (p *pingState) recordSent(frame frameHeader) {
	p.isInHeaderBlock = (frame.kind == headersFrame || frame.kind == continuationFrame) && frame.flags&endHeadersFlag == 0
	if frame.kind == pingFrame && frame.flags&ackFlag == 0 {
		p.sentCount++
	}
}

func (p *pingState) recordReceived(frame frameHeader) {
	if frame.kind == pingFrame && frame.flags&ackFlag != 0 {
		p.answeredCount = min(p.answeredCount+1, p.sentCount)
	}
}

// newPeerProbe returns a probePeer for pacedconn.Monitor, or nil if c is nil. It ignores the pings before its first call,
// whose answers can be part of the backlog.
func (c *countedConn) newPeerProbe() func() bool {
	if c == nil {
		return nil
	}
	requiredCount := 0
	return func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if requiredCount == 0 {
			requiredCount = c.pings.sentCount + 1
		}
		if c.pings.sentCount < requiredCount && c.pings.answeredCount == c.pings.sentCount {
			c.pings.requiredCount = requiredCount
			c.sendPingLocked()
		}
		return c.pings.answeredCount >= requiredCount
	}
}

// sendPingLocked inserts a ping, for which gRPC has no method. It does nothing unless the output is idle between two frames.
func (c *countedConn) sendPingLocked() {
	if !c.canInsertPingLocked() || !c.writeMutex.TryLock() {
		return
	}
	c.pings.sentCount++
	go func() {
		defer c.writeMutex.Unlock()
		_, _ = c.Conn.Write(encodedPing[:]) // gRPC's next read or write gets the error too.
	}()
}

func (c *countedConn) canInsertPingLocked() bool {
	return c.sent.headerBytes+c.sent.skipBytes == 0 && !c.pings.isInHeaderBlock
}

// prepareOutput counts the frames of data. It returns data, or a copy with the ping that sendPingLocked could not send.
func (c *countedConn) prepareOutput(data []byte) (output []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output, offset := data, 0
	for offset < len(data) && c.pings.sentCount < c.pings.requiredCount {
		if c.canInsertPingLocked() {
			c.pings.sentCount++
			output = slices.Concat(data[:offset], encodedPing[:], data[offset:])
			break
		}
		end := min(offset+max(c.sent.skipBytes, 1), len(data))
		c.sent.scanFrames(data[offset:end], c.countSentLocked)
		offset = end
	}
	c.sent.scanFrames(data[offset:], c.countSentLocked)
	return output
}
