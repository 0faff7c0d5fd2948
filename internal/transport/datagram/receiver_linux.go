package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// receiver holds the buffers of one call of recvmmsg. They are pooled, because a process can have thousands of sockets.
type receiver struct {
	headers  []messageHeader
	messages []message
	buffers  [][]byte
	// count is the number of messages that the last call has received.
	count int
}

var (
	packetReceivers    = sync.Pool{New: func() any { return newReceiver(128, maxJoinBytes) }}
	coalescedReceivers = sync.Pool{New: func() any { return newReceiver(3, 64<<10) }}
)

func newReceiver(messageCount, messageBytes int) *receiver {
	r := &receiver{messages: make([]message, messageCount)}
	r.buffers = slices.Collect(slices.Chunk(make([]byte, messageCount*messageBytes), messageBytes))
	for index, buffer := range r.buffers {
		r.headers = append(r.headers, r.messages[index].newHeader(buffer))
	}
	return r
}

// Receive passes a bounded number of waiting packets to handle, and reports whether more may wait.
// Before that, each of prefetchers in turn sees all messages.
func (s *Socket) Receive(handle Handler, prefetchers ...func(packet []byte)) (hasMoreInput bool) {
	r := s.receiveMessages()
	defer s.receiveErrors()
	if r == nil {
		return false
	}
	hasMoreInput = r.count == len(r.headers)
	for _, prefetch := range prefetchers {
		for index := range r.count {
			prefetch(r.buffers[index][:r.headers[index].byteCount])
		}
	}
	s.deliverPackets(r, handle)
	return hasMoreInput
}

// ReceiveUntilClosed passes all packets to handle, and returns after Close. The socket must not be detached.
func (s *Socket) ReceiveUntilClosed(handle Handler) {
	var r *receiver
	tryReceive := func(uintptr) bool {
		r = s.receiveMessages()
		return r != nil || s.hasErrors.Load()
	}
	for !errors.Is(s.raw.Read(tryReceive), net.ErrClosed) {
		if r != nil {
			s.deliverPackets(r, handle) // Within Read, a handler that calls Close would deadlock.
		}
		r = nil
		s.receiveErrors()
	}
}

// receiveErrors empties the kernel's queue of errors.
func (s *Socket) receiveErrors() {
	if !s.hasErrors.Load() {
		return
	}
	s.hasErrors.Store(false)
	quoted, control := make([]byte, joinHeaderBytes), make([]byte, 128)
	for {
		s.mutex.RLock()
		quotedBytes, controlBytes, _, _, err := unix.Recvmsg(s.descriptor, quoted, control, unix.MSG_ERRQUEUE)
		s.mutex.RUnlock()
		if err != nil {
			return
		}
		messages, _ := unix.ParseSocketControlMessage(control[:controlBytes])
		for _, m := range messages { // A struct sock_extended_err starts with the error's number.
			if len(m.Data) >= 4 && unix.Errno(binary.NativeEndian.Uint32(m.Data)) == unix.ECONNREFUSED {
				s.handleClosedPort(quoted[:quotedBytes])
			}
		}
	}
}

// receiveMessages returns nil if no packet waits.
func (s *Socket) receiveMessages() *receiver {
	r := s.receivers.Get().(*receiver)
	r.count, _ = s.transferMessages(unix.SYS_RECVMMSG, r.headers)
	if r.count == 0 {
		s.receivers.Put(r)
		return nil
	}
	return r
}

// deliverPackets splits the messages of r into packets for handle, and releases r.
func (s *Socket) deliverPackets(r *receiver, handle Handler) {
	for index := range r.count {
		header, m := &r.headers[index], &r.messages[index]
		packetBytes, localIP := header.byteCount, netip.Addr{}
		switch control := &m.control[0]; {
		case header.Controllen == 0:
		case control.Level == unix.SOL_UDP:
			packetBytes = binary.NativeEndian.Uint32(control.data[:])
		case control.Level == unix.IPPROTO_IP:
			localIP = netip.AddrFrom4([4]byte(control.data[localIPv4Offset:]))
		default:
			localIP = netip.AddrFrom16([16]byte(control.data[:]))
		}
		for packet := range slices.Chunk(r.buffers[index][:header.byteCount], max(int(packetBytes), 1)) {
			handle(packet, m.address.decode(), localIP)
		}
		*header = m.newHeader(r.buffers[index])
	}
	s.receivers.Put(r)
}
