package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// DelayAcknowledgements takes a new TCP connection, or a listener for its connections. Linux acknowledges each of a connection's
// first segments at once, although in a handshake the answer follows. It does nothing for another socket. See journal/cold-start.md.
func DelayAcknowledgements(socket any) {
	if plain, isSocket := socket.(syscall.Conn); isSocket {
		if raw, err := plain.SyscallConn(); err == nil {
			_ = setTCPOption(raw, unix.TCP_QUICKACK, 0)
		}
	}
}
