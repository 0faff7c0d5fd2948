package lockexec

import (
	"encoding/gob"
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// startGuardedChild returns a guard without scans, and its only process, which otherwise exits after 20 s.
func startGuardedChild(t *testing.T) (*exitGuard, *exec.Cmd) {
	t.Helper()
	child := exec.Command("sleep", "20")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	guard, err := newExitGuard(false, newWarningQueue())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(guard.close)
	guard.addProcess(child.Process.Pid)
	return guard, child
}

func TestKillDoesNotWaitForTheMutexOfTheGuard(t *testing.T) {
	guard, child := startGuardedChild(t)
	guard.mutex.Lock() // A scan holds it while it waits for the CPU.
	defer guard.mutex.Unlock()
	go guard.killAll()
	if err := child.Wait(); fmt.Sprint(err) != "signal: killed" {
		t.Errorf("the child ended with %v, expected SIGKILL", err)
	}
}

// A slot's reader must stay open, because closing it would kill the other processes.
func TestReuseOfSlotsSparesOtherProcesses(t *testing.T) {
	guard, child := startGuardedChild(t)
	for range 3 * slotsPerBlock {
		other := exec.Command("true")
		if err := other.Start(); err != nil {
			t.Fatal(err)
		}
		guard.addProcess(other.Process.Pid)
		if err := other.Wait(); err != nil {
			t.Error(err)
		}
		guard.removeExited()
	}
	_ = child.Process.Signal(syscall.SIGTERM) // The result shows its effect.
	if err := child.Wait(); fmt.Sprint(err) != "signal: terminated" || len(guard.descendants.blocks) != 1 {
		t.Errorf("the child ended with %v, and %d blocks exist; expected SIGTERM and 1", err, len(guard.descendants.blocks))
	}
}

// stallingWriter delays its first write.
type stallingWriter struct{ delay time.Duration }

func (w *stallingWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	w.delay = 0
	return len(data), nil
}

func TestSchedulingDelayAdvancesTheKill(t *testing.T) {
	const ttl, delay = 10 * time.Second, 1200 * time.Millisecond
	s := &supervisor{
		machine: clock.System, tree: &processTree{newChildLister: newChildLister}, warnings: newWarningQueue(),
		encoder: gob.NewEncoder(&stallingWriter{delay}),
	}
	s.TTL, s.Deadline = ttl, clock.System.ReadInstant().Add(ttl/terminateFraction+delay)
	s.warnings.add(privilegeWarning, "its report stalls the supervisor")
	s.waitForCommand(nil)
	if remaining := clock.System.GetTimeUntil(s.Deadline); remaining <= ttl/killFraction+delay/4 {
		t.Errorf("the kill was due %v before the deadline, expected over %v", remaining, ttl/killFraction+delay/4)
	}
}

func TestWarningDoesNotHideOneOfAnotherKind(t *testing.T) {
	queue := newWarningQueue()
	queue.add(privilegeWarning, "first")
	queue.add(privilegeWarning, "second")
	queue.add(unguardedWarning, "third")
	if len(queue.texts) != 2 || <-queue.texts != "first" || <-queue.texts != "third" {
		t.Error("expected the first warning of each kind")
	}
}
