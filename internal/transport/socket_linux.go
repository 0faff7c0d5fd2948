package transport

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxLocalRoundTrip separates a local network from one on which BBR has a use.
const maxLocalRoundTrip = time.Millisecond

// ReplaceLocalBBR gives a connection within a local network Reno, which needs no privilege, if the system has chosen BBR.
// BBR delays small writes to pace them, and shrinks its window for 200 ms every 10 s. See journal/busy-node.md.
func ReplaceLocalBBR(connection net.Conn) {
	plain, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, _ := plain.SyscallConn() // It fails only for a nil connection.
	_ = raw.Control(func(descriptor uintptr) {
		name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if name == "bbr" && err == nil && time.Duration(info.Min_rtt)*time.Microsecond < maxLocalRoundTrip {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// newSocketControl returns a net.Dialer.Control function that sets TCP_USER_TIMEOUT, or nil if userTimeout is 0.
// It also leaves the choice of a bound socket's port to connect, since bind searches thousands of ports for a free one.
func newSocketControl(userTimeout time.Duration) func(network, address string, socket syscall.RawConn) error {
	if userTimeout <= 0 {
		return nil
	}
	return func(_, _ string, socket syscall.RawConn) error {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return setTCPOption(socket, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
	}
}

// setUserTimeout does nothing if the socket is closed, or is not TCP.
func (s *socket) setUserTimeout(userTimeout time.Duration) {
	milliseconds := int(userTimeout.Milliseconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDetached {
		_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, milliseconds)
	} else if plain, isTCP := s.Conn.(*net.TCPConn); isTCP {
		raw, _ := plain.SyscallConn() // It fails only for a nil connection.
		_ = setTCPOption(raw, unix.TCP_USER_TIMEOUT, milliseconds)
	}
}

// LimitSegmentSize is a net.ListenConfig.Control function. It limits the segments of both directions to those of an MTU of 9,000.
// With larger ones, the window of a reader that has stalled can reopen by less than a segment, and the sender then waits
// for its backed-off persist timer. See journal/independent-audit.md.
func LimitSegmentSize(_, _ string, socket syscall.RawConn) error {
	const maxSegmentBytes = 8960
	return setTCPOption(socket, unix.TCP_MAXSEG, maxSegmentBytes)
}

func setTCPOption(socket syscall.RawConn, option, value int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return errors.Join(err, optionErr)
}

// measurePath returns the zero pathState if the socket is closed, or is not TCP.
func (s *socket) measurePath() (path pathState) {
	measure := func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			path = pathState{time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond, int(info.Unacked), int(info.Snd_mss)}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDetached {
		measure(uintptr(s.descriptor))
	} else if s.attempt != nil {
		_ = s.attempt.raw.Control(measure)
	}
	return path
}
