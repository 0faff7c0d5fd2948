package reactor

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
)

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
