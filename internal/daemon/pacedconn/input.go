package pacedconn

import (
	"net"
	"time"
)

// Input reports what the kernel shows about a connection's input. It is safe for concurrent use.
type Input interface {
	// GetArrivalTime returns the earliest time at which the input of the last Read can have reached the socket.
	GetArrivalTime() time.Time
	// HasHungUp reports whether the peer has closed the connection, even if Read has not yet reached the end.
	HasHungUp() bool
}

// FindInput returns the Input of connection, which may be nil. Without a Poller, all input counts as new.
func FindInput(connection net.Conn) Input {
	if input, exists := FindLayer[Input](connection); exists {
		return input
	}
	return unpolledInput{}
}

// FindLayer returns the first Layer among connection and the connections below its NetConn methods.
func FindLayer[Layer any](connection net.Conn) (Layer, bool) {
	layer, isLayer := connection.(Layer)
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper && !isLayer {
		return FindLayer[Layer](wrapper.NetConn())
	}
	return layer, isLayer
}

type unpolledInput struct{}

func (unpolledInput) GetArrivalTime() time.Time { return time.Now() }
func (unpolledInput) HasHungUp() bool           { return false }
