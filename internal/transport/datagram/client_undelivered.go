package datagram

import "time"

// minRedialDelay spaces the dials of a node that answers packets and accepts no connection. Twice the time that the
// failed dial has taken is added, so that few requests wait for one that times out.
const minRedialDelay = 2 * time.Second

// dialFailure is the last failure of a dial beside a working session. Until retryAt, a request that needs a connection
// fails in the same way without a dial, and the others keep using the session.
type dialFailure struct {
	cause   error
	retryAt time.Duration
	// callIDs holds the requests that the next Tick reports.
	callIDs []uint64
}

// keepsSession reports whether the end of connection s says nothing about the session of p.
func (p *Path) keepsSession(s connectionState, now time.Duration) bool {
	isAnswering := p.session != nil && (p.silentSince == 0 || now-p.silentSince < minBlockTimeout)
	return isAnswering && !s.isGreeted && !s.isProbe()
}

// rejectRequest reports whether the request with callID, which needs a connection, fails without one.
func (c *Client) rejectRequest(p *Path, callID uint64, now time.Duration) bool {
	if now >= p.dialFailure.retryAt || p.connection.exists || p.session == nil {
		return false
	}
	p.dialFailure.callIDs = append(p.dialFailure.callIDs, callID)
	c.isDue(now+1, now)
	return true
}

func (c *Client) reportRejectedRequests(p *Path, now time.Duration) {
	if callIDs := p.dialFailure.callIDs; len(callIDs) > 0 {
		p.dialFailure.callIDs = nil
		c.host.ReportUndelivered(p, callIDs, false, p.dialFailure.cause, p.dialFailure.retryAt-now)
	}
}
