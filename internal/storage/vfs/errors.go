package vfs

import (
	"errors"
	"syscall"
)

// ErrNoSpace reports a full file system.
const ErrNoSpace = syscall.ENOSPC

// IsNoSpace reports whether err is from a full file system, or from the exhausted quota of a user, project or volume.
func IsNoSpace(err error) bool {
	return errors.Is(err, ErrNoSpace) || errors.Is(err, syscall.EDQUOT)
}
