//go:build unix

package client

import "syscall"

// writeWithoutBlocking returns the number of bytes of data that the non-blocking socket has accepted.
func writeWithoutBlocking(descriptor uintptr, data []byte) int {
	count, err := syscall.Write(int(descriptor), data)
	if err != nil {
		return 0
	}
	return count
}
