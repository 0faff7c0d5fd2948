package vfs

import "syscall"

// ErrNoSpace reports a full file system.
const ErrNoSpace = syscall.ENOSPC
