package lockexec

import (
	"fmt"
	"slices"
)

// Containment selects how the kernel kills the command's descendants when the supervisor exits, however it does.
// journal/lock-containment.md compares the mechanisms. *Containment is a flag value.
type Containment string

const (
	// ContainmentAuto selects the first of the next three that the system permits.
	ContainmentAuto Containment = "auto"
	// ContainmentSeccomp makes each new process wait until the supervisor has added it to its exitGuard.
	// It is the only mechanism that leaves the command's signals, system calls and PIDs unchanged.
	ContainmentSeccomp Containment = "seccomp"
	// ContainmentTrace makes the supervisor the tracer of all descendants, with PTRACE_O_EXITKILL.
	ContainmentTrace Containment = "trace"
	// ContainmentNamespace makes the supervisor PID 1 of a new PID namespace.
	ContainmentNamespace Containment = "namespace"
	// ContainmentNone relies on the signals of the supervisor and its caller. It permits an unprivileged sudo, but a
	// descendant can outlive the lease, so it is only for resources that check the token.
	ContainmentNone Containment = "none"
)

// deniedError is the reason for which the system does not permit a mechanism. The command has not started.
type deniedError string

func (e deniedError) Error() string { return string(e) }

func newContainmentError(reason string) error {
	return fmt.Errorf("cannot ensure that the command's descendants end with the lease (%s): permit seccomp, ptrace or PID namespaces, "+
		"or use --containment none if the protected resource checks the token", reason)
}

func (c Containment) String() string { return string(c) }

// Type names the value in the help text.
func (Containment) Type() string { return "mode" }

// Set parses text.
func (c *Containment) Set(text string) error {
	values := []Containment{ContainmentAuto, ContainmentSeccomp, ContainmentTrace, ContainmentNamespace, ContainmentNone}
	if !slices.Contains(values, Containment(text)) {
		return fmt.Errorf("expected one of %v", values)
	}
	*c = Containment(text)
	return nil
}

// CheckPlatform fails if this operating system lacks the mechanisms of c.
func (c Containment) CheckPlatform() error {
	if c == ContainmentNone || errUnsupportedPlatform == nil {
		return nil
	}
	return newContainmentError(errUnsupportedPlatform.Error())
}

// listMechanisms returns the mechanisms to try, in order.
func (c Containment) listMechanisms() []Containment {
	if c != "" && c != ContainmentAuto {
		return []Containment{c}
	}
	return []Containment{ContainmentSeccomp, ContainmentTrace, ContainmentNamespace}
}

// fallbackEffects describes how each later mechanism of ContainmentAuto changes the command.
var fallbackEffects = map[Containment]string{
	ContainmentTrace:     "ptrace, under which an ignored signal can interrupt a system call of the command",
	ContainmentNamespace: "a PID namespace, in which the command sees no other process",
}
