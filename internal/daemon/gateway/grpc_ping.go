package gateway

const pingPayloadBytes = 8

// pingState follows the pings of gRPC and of sendPingLocked, which a peer answers in order.
type pingState struct {
	sentCount, answeredCount int
	// isInHeaderBlock is set while HTTP/2 permits no other output than a CONTINUATION.
	isInHeaderBlock bool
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
			c.sendPingLocked()
		}
		return c.pings.answeredCount >= requiredCount
	}
}

// sendPingLocked inserts a ping, for which gRPC has no method. It does nothing unless the output is idle between two frames.
func (c *countedConn) sendPingLocked() {
	if c.sent.headerBytes+c.sent.skipBytes > 0 || c.pings.isInHeaderBlock || !c.writeMutex.TryLock() {
		return
	}
	c.pings.sentCount++
	go func() {
		defer c.writeMutex.Unlock()
		frame := [frameHeaderBytes + pingPayloadBytes]byte{2: pingPayloadBytes, 3: pingFrame}
		_, _ = c.Conn.Write(frame[:]) // gRPC's next read or write gets the error too.
	}()
}
