package reactor

import (
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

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
