package localcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals from a child, and kills it if its parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
