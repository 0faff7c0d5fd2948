package reactor

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// backlogListener has a queue of remainingCount connections whose clients have left, and is closed after those.
type backlogListener struct {
	net.Listener
	remainingCount int
}

func (l *backlogListener) Accept() (net.Conn, error) {
	if l.remainingCount == 0 {
		return nil, net.ErrClosed
	}
	l.remainingCount--
	accepted, dialed := net.Pipe()
	return accepted, dialed.Close()
}

// After an outage of 5 s, the oldest lease has 9.8 s left. Its client needs half of that to dial again and to renew.
func TestBusyNodeAcceptsAReturningFleetInTime(t *testing.T) {
	const connectionCount, maxDuration = 8300, 4900 * time.Millisecond
	if !eventloop.CanPoll {
		t.Skip("only event loops pace the accepts")
	}
	poller, err := eventloop.NewPoller[*connection](eventloop.PollerConfig{LoopCount: 1}, nil)
	if err != nil {
		t.Fatal(err)
	}
	poller.Close() // Like a saturated loop, it ends no round within maxAcceptPause.
	synctest.Test(t, func(t *testing.T) {
		config := Config{Listener: &backlogListener{remainingCount: connectionCount}, Connections: &limiter.Pool{}}
		s := &Server{config: config, clientPoller: poller, stopped: t.Context(), closed: t.Context()}
		startedAt := time.Now()
		s.acceptConnections()
		if duration := time.Since(startedAt); duration == 0 || duration > maxDuration {
			t.Errorf("%d accepts took %v, expected pauses of at most %v in all", connectionCount, duration, maxDuration)
		}
		s.networkTasks.Wait()
	})
}
