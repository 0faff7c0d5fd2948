package reactor

import (
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport"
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

func TestHelloWithRenewalsGivesTheFirstReadPriority(t *testing.T) {
	if !eventloop.CanPoll {
		t.Skip("only event loops order their reads")
	}
	for _, hasRenewals := range []bool{false, true} {
		priorities := make(chan bool, 1)
		var firstRead sync.Once
		poller, err := eventloop.NewPoller(eventloop.PollerConfig{LoopCount: 1}, func(batch *eventloop.Batch[*connection]) {
			firstRead.Do(func() { priorities <- batch.Streams[0].HasPriority })
			batch.Release()
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(poller.Close)
		listener, err := net.Listen("tcp", anyPort)
		if err != nil {
			t.Fatal(err)
		}
		dialClient(t, transport.Dialer{HasRenewals: hasRenewals}, listener.Addr().String())
		socket, err := listener.Accept()
		listener.Close()
		if err != nil {
			t.Fatal(err)
		}
		s := &Server{
			config:       Config{Connections: &limiter.Pool{}, HelloTimeout: testTimeout},
			clientPoller: poller, closed: t.Context(), connections: map[host.Connection]*connection{},
		}
		s.serveConnection(socket, func() {})
		expectValue(t, priorities, hasRenewals)
	}
}

// countBlockedAdmissions counts the goroutines that wait for any mutex in admit, and those that wait for Server.mutex.
func countBlockedAdmissions() (blockedCount, serverMutexCount int) {
	stacks := make([]byte, 8<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "(*Server).admit(") {
			blockedCount++
			serverMutexCount += strings.Count(stack, "(*RWMutex).Lock(")
		}
	}
	return blockedCount, serverMutexCount
}

func TestOnlyOneNewClientWaitsForTheServerMutex(t *testing.T) {
	const clientCount = 20
	s := &Server{}
	s.isStopped.Store(true) // admit then returns as soon as it holds the mutex.
	var admissions sync.WaitGroup
	defer admissions.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range clientCount {
		admissions.Go(func() { _ = s.admit(&connection{}, transport.Dialer{}.NewHello(), nil) })
	}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if blockedCount, serverMutexCount := countBlockedAdmissions(); blockedCount == clientCount {
			if serverMutexCount != 1 {
				t.Errorf("%d of %d new clients wait for the server's mutex, expected 1", serverMutexCount, clientCount)
			}
			return
		}
	}
	t.Fatalf("the %d admissions have not blocked after %v", clientCount, testTimeout)
}
