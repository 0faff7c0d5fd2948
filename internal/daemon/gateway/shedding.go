package gateway

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/node/admission"
)

// journal/gateway-connections.md has the measurements behind these values.
const (
	// probationDuration is the time for which a connection must have been served, without any rejection by the node,
	// until it is established.
	probationDuration = time.Second
	// probationDelayFactor sheds the calls of the other connections earlier than those of established ones.
	probationDelayFactor = 2
	// maxConnectionPause bounds the pause of a connection that has many calls rejected at once.
	maxConnectionPause = 10 * time.Second
)

// Shedder rejects calls by the delay of a pacedconn.Queue. It is safe for concurrent use.
type Shedder struct {
	queue     *pacedconn.Queue
	createdAt time.Time
	// rejectedAt is the time of the last rejection, from createdAt.
	rejectedAt atomic.Int64

	mutex          sync.Mutex
	policy         admission.ProportionalShedder
	rejectionCount uint64
}

// NewShedder returns the Shedder for the connections of queue.
func NewShedder(queue *pacedconn.Queue) *Shedder {
	return &Shedder{queue: queue, createdAt: time.Now()}
}

// GetRejectionCount counts the calls that were not forwarded.
func (s *Shedder) GetRejectionCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rejectionCount
}

// admitRequest returns an error if request is shed. It also classifies connection, whose next call is unknown until it
// is read: a lease holder's connection has priority until one of its calls is shed.
func (s *Shedder) admitRequest(request *api.Request, connection *pacedconn.Classifier) error {
	now, class := time.Since(s.createdAt), connection.GetClass()
	rejection := s.checkDelay(request, now, s.getDelay(class))
	switch {
	case rejection.Reason != admission.ReasonNone:
		result := toFailure(newOverloadedError(errors.New(rejection.Reason.GetMessage())))
		result.retryAfter = recordRejection(connection, now, rejection.RetryAfter)
		return result
	case request.StartsTTL():
		connection.SetClass(pacedconn.ClassPriority, now)
	case class == pacedconn.ClassNew:
		connection.SetClass(pacedconn.ClassProbation, now)
	case class == pacedconn.ClassProbation:
		if now-max(connection.GetClassTime(), time.Duration(s.rejectedAt.Load())) >= probationDuration {
			connection.SetClass(pacedconn.ClassEstablished, now)
		}
	}
	return nil
}

// recordRejection classifies connection, and returns the pause that its client is asked for. The pauses of a connection
// that is not established add up, so its class time is the end of the last one.
func recordRejection(connection *pacedconn.Classifier, now, pause time.Duration) time.Duration {
	if isEstablished(connection.GetClass()) {
		connection.SetClass(pacedconn.ClassEstablished, now)
		return pause
	}
	pause = min(max(connection.GetClassTime()-now, 0)+pause, maxConnectionPause)
	connection.SetClass(pacedconn.ClassProbation, now+pause)
	return pause
}

func isEstablished(class pacedconn.Class) bool {
	return class == pacedconn.ClassEstablished || class == pacedconn.ClassPriority
}

// getDelay returns the queue delay by which the calls of class are shed. A flood of newer connections does not raise it
// for those that the node was already serving.
func (s *Shedder) getDelay(class pacedconn.Class) time.Duration {
	if !isEstablished(class) {
		return probationDelayFactor * s.queue.GetDelay()
	}
	return max(s.queue.GetClassDelay(pacedconn.ClassEstablished), s.queue.GetClassDelay(pacedconn.ClassPriority))
}

func (s *Shedder) checkDelay(request *api.Request, now, delay time.Duration) admission.Rejection {
	if delay <= admission.MinSheddingDelay {
		return admission.Rejection{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rejection := s.policy.CheckDelay(request, now, delay)
	if rejection.Reason != admission.ReasonNone {
		s.rejectionCount++
		s.rejectedAt.Store(int64(now))
	}
	return rejection
}
