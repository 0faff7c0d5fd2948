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
	// WaitForBacklog returns at once unless the input has just ended a silence of at least minSilence. TCP may then
	// have retransmitted it, so WaitForBacklog waits until the reader has taken what the peer has queued behind it.
	// isSequential is for a protocol like HTTP/1.1, whose reader stops during a request, and which cancels only by a
	// close. It is then enough that the socket has received the backlog.
	WaitForBacklog(ctx context.Context, minSilence time.Duration, isSequential bool)
	// TakeSilence replaces WaitForBacklog for a protocol that can detect the end of a backlog. It returns the longest time
	// between two reads, and resets it. If that is less than minSilence, it returns 0 and resets nothing.
	TakeSilence(minSilence time.Duration) time.Duration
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

func (nullMonitor) GetArrivalTime() time.Time                           { return time.Now() }
func (nullMonitor) WaitForBacklog(context.Context, time.Duration, bool) {}
func (nullMonitor) TakeSilence(time.Duration) time.Duration             { return 0 }
func (nullMonitor) HasHungUp() bool                                     { return false }
