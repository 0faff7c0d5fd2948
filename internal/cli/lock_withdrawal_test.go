package cli_test

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestSecondSignalEndsTheWithdrawalOfALock(t *testing.T) {
	const withdrawalTimeout = 5 * time.Second
	s, stalled := newShell(t), &tunnel{}
	s.run(0, "", "lease", "acquire", "k", "--holder", "first-holder", "--ttl", "1h")
	s.useTunnel(stalled)
	waiter := exec.CommandContext(t.Context(), os.Args[0],
		"lock", "k", "--endpoints", s.environment["EPOCHKV_ENDPOINTS"], "--single-connection", "--", "true")
	if err := waiter.Start(); err != nil {
		t.Fatal(err)
	}
	for responses := []byte(nil); !bytes.Contains(responses, []byte("first-holder")); time.Sleep(100 * time.Millisecond) {
		responses = append(responses, stalled.takeResponses()...) // lock reads the key before it enqueues.
	}
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	startedAt := time.Now()
	go func() {
		for waiter.Process.Signal(syscall.SIGTERM) == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	_ = waiter.Wait() // The signal causes its status.
	if elapsed := time.Since(startedAt); elapsed >= withdrawalTimeout {
		t.Errorf("lock has exited %v after its first signal, expected less than %v", elapsed, withdrawalTimeout)
	}
}
