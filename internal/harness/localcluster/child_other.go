//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a child in its parent's process group, because only Linux can signal a parent's death.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
