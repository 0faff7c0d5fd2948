//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// newSocketControl returns nil, because only Linux has TCP_USER_TIMEOUT.
func newSocketControl(time.Duration) func(network, address string, socket syscall.RawConn) error {
	return nil
}

// LimitSegmentSize does nothing, because the delay that it prevents is known only on Linux.
func LimitSegmentSize(_, _ string, _ syscall.RawConn) error { return nil }

// measurePath finds no queue, because only Linux has TCP_INFO.
func (*socket) measurePath() pathState { return pathState{} }

func ReplaceLocalBBR(net.Conn) {}

// setUserTimeout does nothing, because only Linux has TCP_USER_TIMEOUT.
func (*socket) setUserTimeout(time.Duration) {}

// DelayAcknowledgements does nothing, because only Linux has TCP_QUICKACK.
func DelayAcknowledgements(any) {}
