// Package lockexectest selects the containment for the tests of `epochkv lock`. It asks the kernel instead of package
// lockexec, so that a bug there fails those tests, and does not skip them.
package lockexectest

import (
	"os/exec"
	"path"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// tracedSubtestName marks the tests that RunWithTracing runs.
const tracedSubtestName = "traced"

// CanTrace reports whether this machine lets a process trace its children.
var CanTrace = sync.OnceValue(func() bool {
	child := exec.Command("true")
	child.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	if runtime.GOOS != "linux" || child.Start() != nil {
		return false
	}
	_ = child.Process.Kill() // It is stopped.
	_ = child.Wait()         // It reports the signal.
	return true
})

// GetContainment returns the containment for t. That is never a PID namespace, because tests signal the PIDs that their scripts print.
func GetContainment(t *testing.T) string {
	switch {
	case CanFilter() && !strings.Contains(t.Name(), "/"+tracedSubtestName+"/"):
		return "seccomp"
	case CanTrace():
		return "trace"
	default:
		return "none"
	}
}

// RunWithTracing repeats tests as subtests of t, for which GetContainment returns "trace".
func RunWithTracing(t *testing.T, tests ...func(*testing.T)) {
	if !CanTrace() {
		t.Skip("ptrace is denied")
	}
	for _, test := range tests {
		name := strings.TrimPrefix(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()), ".")
		t.Run(tracedSubtestName+"/"+name, test)
	}
}
