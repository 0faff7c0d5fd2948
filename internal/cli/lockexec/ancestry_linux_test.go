package lockexec

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startUnrelatedProcess starts an orphan that echoes its input. It returns its PID, and a function that requires an echo.
func startUnrelatedProcess(t *testing.T) (pid int, requireEcho func()) {
	t.Helper()
	// An earlier call of Run has made this process a subreaper, which would adopt the orphan.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	_ = syscall.SetNonblock(sockets[0], true) // SetDeadline reports a failure.
	local, remote := os.NewFile(uintptr(sockets[0]), "local"), os.NewFile(uintptr(sockets[1]), "remote")
	t.Cleanup(func() { local.Close() })
	defer remote.Close()
	shell := exec.Command("sh", "-c", "cat <&3 >&3 2>&3 & echo $!")
	shell.ExtraFiles = []*os.File{remote}
	output, err := shell.Output()
	if err != nil {
		t.Fatal(err)
	}
	if pid, err = strconv.Atoi(strings.TrimSpace(string(output))); err != nil {
		t.Fatal(err)
	}
	return pid, func() {
		t.Helper()
		if err := local.SetDeadline(time.Now().Add(20 * time.Second)); err != nil {
			t.Fatal(err)
		}
		_, _ = local.WriteString("x") // The read reports a failure.
		if _, err := io.ReadFull(local, make([]byte, 1)); err != nil {
			t.Errorf("reading from the unrelated process %d: %v, expected an echo", pid, err)
		}
	}
}

// newStaleLister lists pid as a child of this process, as if pid had been reused after the listing.
func newStaleLister(pid int) func(int) []int {
	return func(parentPID int) []int { return map[int][]int{os.Getpid(): {pid}}[parentPID] }
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	pid, requireEcho := startUnrelatedProcess(t)
	tree := &processTree{newChildLister: func() func(int) []int { return newStaleLister(pid) }}
	tree.signalAll(syscall.SIGTERM, allDescendants)
	tree.signalAll(syscall.SIGKILL, allDescendants)
	requireEcho()
}

func TestReusedPIDIsNotGuarded(t *testing.T) {
	pid, requireEcho := startUnrelatedProcess(t)
	guard, child := startGuardedChild(t)
	guard.scanDescendants(newStaleLister(pid))
	guard.addVerifiedProcess(pid, ancestryCache{}.isDescendant) // The PID is reused between the check and F_SETOWN.
	guard.killAll()
	if err := child.Wait(); fmt.Sprint(err) != "signal: killed" {
		t.Errorf("the child ended with %v, expected SIGKILL", err)
	}
	requireEcho()
}

func TestGrandchildIsVerifiedThroughItsParent(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		t.Skip("the kernel lists no children")
	}
	unrelatedPID, _ := startUnrelatedProcess(t)
	shell := exec.Command("sh", "-c", "exec 3<&0; cat <&3 & echo $!; wait")
	input, inputErr := shell.StdinPipe()
	output, outputErr := shell.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, shell.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = errors.Join(input.Close(), shell.Wait()) }() // The end of the input ends both processes.
	var grandchildPID int
	if _, err := fmt.Fscanln(output, &grandchildPID); err != nil {
		t.Fatal(err)
	}
	for pid, expected := range map[int]bool{grandchildPID: true, unrelatedPID: false} {
		if actual := (ancestryCache{}).hasVerifiedParent(pid); actual != expected {
			t.Errorf("hasVerifiedParent(%d) is %t, expected %t", pid, actual, expected)
		}
	}
}
