package datagram

import (
	"context"
	"errors"
	"math/bits"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// IsSupported reports whether Listen works on this system.
const IsSupported = true

// socketBufferBytes is the requested size of a socket's buffers, which net.core.rmem_max and wmem_max limit.
const socketBufferBytes = 8 << 20

// Socket is an unconnected UDP socket. Its methods are safe for concurrent use, and ignore the errors of single packets,
// which count as losses.
type Socket struct {
	// mutex is held for reading during each system call, so that none can reach another file that reuses descriptor.
	mutex      sync.RWMutex
	descriptor int
	// canSegment is set while the kernel accepts several packets as one (generic segmentation offload).
	canSegment atomic.Bool
	// hasErrors is set when a call has failed, which is how the kernel announces an entry in its queue of errors.
	hasErrors        atomic.Bool
	handleClosedPort func(quoted []byte)
	// receivers lends buffers of the size that the socket's messages can have.
	receivers *sync.Pool
	// conn and raw are nil for a detached socket.
	conn *net.UDPConn
	raw  syscall.RawConn
}

// Listen opens a socket.
func Listen(config SocketConfig) (*Socket, error) {
	return listen(config, net.ListenConfig{})
}

// ListenGroup opens LaneCount detached sockets with one address for each of tableCount tables. The index of the socket at
// which a packet arrives is its lane times tableCount, plus the remainder of its session index by tableCount.
func ListenGroup(address string, tableCount int) (sockets []*Socket, err error) {
	sharePort := func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) // Otherwise a later step fails.
		})
	}
	for len(sockets) < LaneCount*tableCount && err == nil {
		var s *Socket
		s, err = listen(SocketConfig{Network: "udp", Address: address, IsDetached: true}, net.ListenConfig{Control: sharePort})
		if err == nil {
			sockets = append(sockets, s)
		}
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: laneOffset},
		{Code: unix.BPF_ALU | unix.BPF_MUL | unix.BPF_K, K: uint32(tableCount)},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sessionOffset},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(tableCount)},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	if err == nil {
		err = unix.SetsockoptSockFprog(sockets[0].descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}
	if err == nil {
		return sockets, nil
	}
	for _, s := range sockets {
		_ = s.Close()
	}
	return nil, err
}

func listen(config SocketConfig, listener net.ListenConfig) (*Socket, error) {
	opened, err := listener.ListenPacket(context.Background(), config.Network, config.Address)
	if err != nil {
		return nil, err
	}
	conn := opened.(*net.UDPConn)
	s := &Socket{conn: conn, receivers: &packetReceivers}
	s.raw, _ = conn.SyscallConn() // It fails only for a nil connection.
	_ = s.raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) })
	s.setOptions(config)
	if !config.IsDetached {
		return s, nil
	}
	s.descriptor, err = unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	s.conn, s.raw = nil, nil
	err = errors.Join(err, conn.Close())
	if err != nil {
		return nil, err
	}
	return s, nil
}

// setOptions ignores errors: the socket works without each option, and those of IPv6 fail on a socket of IPv4.
func (s *Socket) setOptions(config SocketConfig) {
	_ = s.conn.SetReadBuffer(socketBufferBytes)
	_ = s.conn.SetWriteBuffer(socketBufferBytes)
	// Without fragmentation, a large probe fails on a path with a lower MTU.
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_DO)
	if s.handleClosedPort = config.HandleClosedPort; s.handleClosedPort != nil {
		_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IP, unix.IP_RECVERR, 1)
		_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
		_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		s.receivers = &coalescedReceivers
	} else if local := s.conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(); local == netip.IPv4Unspecified() {
		_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	} else if local == netip.IPv6Unspecified() { // It also reports the mapped addresses of IPv4.
		_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
	_, err := unix.GetsockoptInt(s.descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	s.canSegment.Store(err == nil)
}

// GetDescriptor returns the descriptor for an event loop. It must not be called during or after Close.
func (s *Socket) GetDescriptor() int { return s.descriptor }

// GetReceiveBufferBytes returns the memory that the kernel allows for unread packets, its own overhead included.
func (s *Socket) GetReceiveBufferBytes() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	byteCount, _ := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return byteCount
}

// Close closes the socket, and ends ReceiveUntilClosed.
func (s *Socket) Close() error {
	s.mutex.Lock()
	descriptor := s.descriptor
	s.descriptor = -1
	s.mutex.Unlock()
	if s.conn != nil {
		return s.conn.Close()
	}
	return unix.Close(descriptor)
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// transferMessages calls recvmmsg or sendmmsg, and returns the number of messages that it has handled. Like all calls
// on the socket it never blocks, and so bypasses the Go scheduler. It repeats a call that has only reported an ICMP error.
func (s *Socket) transferMessages(systemCall uintptr, headers []messageHeader) (int, syscall.Errno) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for attemptCount := 1; ; attemptCount++ {
		count, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor),
			uintptr(unsafe.Pointer(unsafe.SliceData(headers))), uintptr(len(headers)), 0, 0, 0)
		if errno == 0 {
			return int(count), 0
		}
		if errno == unix.EAGAIN || s.handleClosedPort == nil || attemptCount == 3 {
			return 0, errno
		}
		s.hasErrors.Store(true)
	}
}

// message holds what a messageHeader points to.
type message struct {
	vector unix.Iovec
	// control holds the size of each packet in a message of several, and the local address. A socket receives only one of them.
	control [2]controlMessage
	address socketAddress
}

// localIPv4Offset is that of ipi_spec_dst in struct in_pktinfo. struct in6_pktinfo starts with its address.
const localIPv4Offset = 4

// controlMessage has room for UDP_SEGMENT, UDP_GRO, IP_PKTINFO or IPV6_PKTINFO.
type controlMessage struct {
	unix.Cmsghdr
	data [24]byte
}

// addControl appends a control message with data to header, which is that of m.
func (m *message) addControl(header *messageHeader, level, option int32, data []byte) {
	added := (*controlMessage)(unsafe.Add(unsafe.Pointer(&m.control), header.Controllen))
	added.Level, added.Type = level, option
	added.SetLen(unix.CmsgLen(copy(added.data[:], data)))
	header.SetControllen(int(header.Controllen) + unix.CmsgSpace(len(data)))
}

// newHeader returns a header for data, with the whole address and the whole control buffer.
func (m *message) newHeader(data []byte) (header messageHeader) {
	m.vector.Base = unsafe.SliceData(data)
	m.vector.SetLen(len(data))
	header.Iov, header.Iovlen = &m.vector, 1
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&m.address)), unix.SizeofSockaddrInet6
	header.Control = (*byte)(unsafe.Pointer(&m.control))
	header.SetControllen(int(unsafe.Sizeof(m.control)))
	return header
}

// socketAddress has room for an address of either family. x/sys/unix would allocate for each conversion.
type socketAddress unix.RawSockaddrInet6

func (a *socketAddress) encode(address netip.AddrPort) (byteCount uint32) {
	*a = socketAddress{Family: unix.AF_INET6, Port: swapNetworkOrder(address.Port())}
	if address.Addr().Is4() {
		a.Family, (*unix.RawSockaddrInet4)(unsafe.Pointer(a)).Addr = unix.AF_INET, address.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	a.Addr = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (a *socketAddress) decode() netip.AddrPort {
	ip := netip.AddrFrom16(a.Addr)
	if a.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(a)).Addr)
	}
	return netip.AddrPortFrom(ip, swapNetworkOrder(a.Port))
}

func swapNetworkOrder(port uint16) uint16 {
	if cpu.IsBigEndian {
		return port
	}
	return bits.ReverseBytes16(port)
}
