package pacedconn

import (
	"context"
	"net"
	"time"
)

// Monitor reports what the kernel shows about the age of a connection's input. It is safe for concurrent use.
type Monitor interface {
	// GetArrivalTime returns the earliest time at which the input of the last Read can have reached the socket.
	GetArrivalTime() time.Time
	// GetRoundTrip returns a low estimate of the round-trip time. It is 0 until the peer has acknowledged output,
	// because the handshake's sample can include a network cut.
	GetRoundTrip() time.Duration
	// PollRetransmissionTimeout reports whether TCP is recovering from a timeout. Since Linux 6.7, it also reports
	// a recovery that has begun and ended since the previous call.
	// Output that has had no acknowledgement for about half a second counts as a timeout too.
	PollRetransmissionTimeout() bool
	// LimitBackoff sets whether TCP retransmits at least every 2 s, which needs Linux 6.15. If a send has failed on the
	// host itself, LimitBackoff(true) retries it once instead. The caller must repeat that call until it removes the limit.
	LimitBackoff(isLimited bool)
	// GetHandshakeTime returns a time that precedes the peer's first send.
	GetHandshakeTime() time.Time
	// GetAcknowledgedTime returns the send time of the latest output that the peer is known to have acknowledged.
	// The peer's socket was still open then, because a closed one answers with a reset.
	GetAcknowledgedTime() time.Time
	// WaitForAcknowledgement returns once the peer has acknowledged all output or has hung up, or ctx has ended.
	WaitForAcknowledgement(ctx context.Context)
	// HasHungUp reports whether the peer has closed the connection, even if Read has not yet reached the end.
	HasHungUp() bool
}

// FindMonitor returns the Monitor of connection, which may be nil. Without a Poller, all input counts as new.
func FindMonitor(connection net.Conn) Monitor {
	if monitor, exists := FindLayer[Monitor](connection); exists {
		return monitor
	}
	return nullMonitor{}
}

// FindLayer returns the first Layer among connection and the connections below its NetConn methods.
func FindLayer[Layer any](connection net.Conn) (Layer, bool) {
	layer, isLayer := connection.(Layer)
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper && !isLayer {
		return FindLayer[Layer](wrapper.NetConn())
	}
	return layer, isLayer
}

type nullMonitor struct{}

func (nullMonitor) GetArrivalTime() time.Time              { return time.Now() }
func (nullMonitor) GetRoundTrip() time.Duration            { return 0 }
func (nullMonitor) GetHandshakeTime() time.Time            { return time.Now() }
func (nullMonitor) GetAcknowledgedTime() time.Time         { return time.Now() }
func (nullMonitor) WaitForAcknowledgement(context.Context) {}
func (nullMonitor) LimitBackoff(bool)                      {}
func (nullMonitor) PollRetransmissionTimeout() bool        { return false }
func (nullMonitor) HasHungUp() bool                        { return false }
