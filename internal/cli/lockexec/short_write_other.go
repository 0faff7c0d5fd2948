//go:build !linux || !amd64

package lockexec

import "syscall"

// shortWrites stays empty, because only amd64 has an implementation.
type shortWrites map[int]struct{}

func (shortWrites) continueWrite(int, syscall.WaitStatus) bool { return false }
