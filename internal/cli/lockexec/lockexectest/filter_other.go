//go:build !linux

package lockexectest

// CanFilter reports false, because only Linux has seccomp.
func CanFilter() bool { return false }
