//go:build linux

package main

import (
	"encoding/binary"
	"log"
	"math/rand/v2"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	datagramBatchLength = 32
	fullPacketBytes     = 1400
	segmentCount        = 4
)

type datagramSocket struct {
	descriptor int
	address    unix.RawSockaddrInet4
}

func openDatagramSocket() *datagramSocket {
	s := &datagramSocket{descriptor: must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0))}
	check(unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<20))
	check(unix.Bind(s.descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound := must(unix.Getsockname(s.descriptor)).(*unix.SockaddrInet4)
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, uint16(bound.Port)))
	s.address = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: bound.Addr}
	return s
}

// messageBatch is the argument of sendmmsg and recvmmsg.
type messageBatch [datagramBatchLength]struct {
	unix.Msghdr
	byteCount uint32
}

func newMessageBatch(messageBytes int) *messageBatch {
	batch := &messageBatch{}
	for index := range batch {
		vector := &unix.Iovec{Base: &make([]byte, messageBytes)[0]}
		vector.SetLen(messageBytes)
		batch[index].Iov, batch[index].Iovlen = vector, 1
	}
	return batch
}

func (b *messageBatch) setAddress(index int, address *unix.RawSockaddrInet4) {
	b[index].Name, b[index].Namelen = (*byte)(unsafe.Pointer(address)), unix.SizeofSockaddrInet4
}

// transfer calls sendmmsg or recvmmsg, and fails unless that handles count messages.
func (b *messageBatch) transfer(call uintptr, descriptor, count int) {
	actualCount, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(b)), uintptr(count), 0, 0, 0)
	if int(actualCount) != count {
		log.Fatalf("system call %d handled %d messages, expected %d: %v", call, int(actualCount), count, errno)
	}
}

// measureDatagrams exchanges packets with random ones of clientCount sockets, which epoll watches.
// On loopback a sender also pays for the delivery to the receiver's socket.
func measureDatagrams(remote *remoteCore, clientCount int) {
	server, clients, clientPoller := openDatagramSocket(), make([]*datagramSocket, clientCount), newPoller()
	for index := range clients {
		clients[index] = openDatagramSocket()
		check(unix.SetsockoptInt(clients[index].descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1))
		clientPoller.add(clients[index].descriptor)
	}
	buffer := make([]byte, 64<<10)
	measureSends := func(name string, messageBytes, packetCount, batchLength int) {
		batch := newMessageBatch(messageBytes)
		printCost(name, datagramBatchLength*packetCount, func() {
			remote.run(func() {
				for _, event := range clientPoller.wait(0) {
					for transfer(unix.SYS_RECVFROM, int(event.Fd), buffer) > 0 {
						continue
					}
				}
			})
		}, func() {
			for range datagramBatchLength / batchLength {
				for index := range batchLength {
					batch.setAddress(index, &clients[rand.IntN(clientCount)].address)
				}
				batch.transfer(unix.SYS_SENDMMSG, server.descriptor, batchLength)
			}
		})
	}
	measureSends("datagram out, 300 bytes, a system call each", responseBytes, 1, 1)
	measureSends("datagram out, 300 bytes, 32 in a call", responseBytes, 1, datagramBatchLength)
	measureSends("datagram out, 1,400 bytes", fullPacketBytes, 1, datagramBatchLength)
	check(unix.SetsockoptInt(server.descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT, fullPacketBytes))
	measureSends("datagram out, 1,400 bytes, 4 segments with GSO and GRO", segmentCount*fullPacketBytes, segmentCount, datagramBatchLength)

	request, received := newMessageBatch(requestBytes), newMessageBatch(fullPacketBytes)
	request.setAddress(0, &server.address)
	for index := range received {
		received.setAddress(index, &unix.RawSockaddrInet4{})
	}
	sendRequests := func() {
		for range datagramBatchLength {
			request.transfer(unix.SYS_SENDMMSG, clients[rand.IntN(clientCount)].descriptor, 1)
		}
	}
	printCost("datagram in, 130 bytes, 32 in a call", datagramBatchLength, func() { remote.run(sendRequests) }, func() {
		received.transfer(unix.SYS_RECVMMSG, server.descriptor, datagramBatchLength)
	})
	drainServer := func() {
		for transfer(unix.SYS_RECVFROM, server.descriptor, buffer) > 0 {
			continue
		}
	}
	printCost("datagram out of a client's own socket", datagramBatchLength, func() { remote.run(drainServer) }, sendRequests)
}
