//go:build !unix

package client

// writeWithoutBlocking writes nothing on this platform, which leaves every write to the writer goroutine.
func writeWithoutBlocking(uintptr, []byte) int { return 0 }
