package guarded

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// passTerminal makes the group of command the foreground group of its terminal, if this process's group is that now.
// Otherwise the command would be stopped when it reads the terminal. It returns a function that takes the terminal back.
func passTerminal(command *exec.Cmd) (restore func()) {
	input, isFile := command.Stdin.(*os.File)
	if !isFile {
		return func() {}
	}
	terminal, ownGroup := int(input.Fd()), syscall.Getpgrp()
	if foreground, err := unix.IoctlGetInt(terminal, unix.TIOCGPGRP); err != nil || foreground != ownGroup {
		return func() {}
	}
	command.SysProcAttr.Foreground, command.SysProcAttr.Ctty = true, terminal
	return func() {
		signal.Ignore(syscall.SIGTTOU) // A background process gets it for the following call.
		defer signal.Reset(syscall.SIGTTOU)
		_ = unix.IoctlSetPointerInt(terminal, unix.TIOCSPGRP, ownGroup) // The terminal may have been closed.
	}
}
