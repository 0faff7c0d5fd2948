package pacedconn

import (
	"net"
	"sync/atomic"
	"time"
)

// Class decides where a connection's input waits in the Queue.
type Class uint32

// ClassPriority precedes the others, which share the turns of turnOrder.
const (
	// ClassNew is the class of a connection until SetClass is called.
	ClassNew Class = iota
	ClassProbation
	ClassEstablished
	ClassPriority
	// classClosing is for connections whose client has closed them. Thousands at once are no sign of overload.
	classClosing
	classCount
)

// Classifier holds the Class of one connection. It is safe for concurrent use.
type Classifier struct {
	class atomic.Uint32
	setAt atomic.Int64
}

// SetClass applies to the input that arrives afterwards. now is on any clock of the caller.
func (c *Classifier) SetClass(class Class, now time.Duration) {
	c.setAt.Store(int64(now))
	c.class.Store(uint32(class))
}

// GetClass returns the class of the last SetClass, or ClassNew.
func (c *Classifier) GetClass() Class { return Class(c.class.Load()) }

// GetClassTime returns the time of the last SetClass.
func (c *Classifier) GetClassTime() time.Duration { return time.Duration(c.setAt.Load()) }

func (c *Classifier) getClassifier() *Classifier { return c }

// FindClassifier returns the Classifier of connection, or of the connection below its NetConn methods.
// For a connection without a Poller it returns one that has no effect.
func FindClassifier(connection net.Conn) *Classifier {
	if layer, exists := FindLayer[interface{ getClassifier() *Classifier }](connection); exists {
		return layer.getClassifier()
	}
	return &Classifier{}
}
