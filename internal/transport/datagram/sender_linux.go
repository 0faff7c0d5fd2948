package datagram

import (
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxMessageCount bounds the messages of one call of sendmmsg.
	maxMessageCount = 64
	// maxSegmentCount and maxMessageBytes keep a message of several packets within the kernel's limits.
	maxSegmentCount, maxMessageBytes = 32, 65000
)

// sender collects the messages of one call of sendmmsg.
type sender struct {
	headers  [maxMessageCount]messageHeader
	messages [maxMessageCount]message
	count    int
}

var senders = sync.Pool{New: func() any { return &sender{} }}

// SendBatch sends the packets of batch with few system calls, and empties it.
func (s *Socket) SendBatch(batch *Batch) {
	if len(batch.runs) == 0 {
		return
	}
	messages := senders.Get().(*sender)
	for run := range batch.TakeRuns() {
		s.addRun(messages, run)
	}
	s.sendMessages(messages)
	senders.Put(messages)
}

// SendRun sends the packets of run.
func (s *Socket) SendRun(run Run) {
	messages := senders.Get().(*sender)
	s.addRun(messages, run)
	s.sendMessages(messages)
	senders.Put(messages)
}

func (s *Socket) addRun(messages *sender, run Run) {
	messageBytes := run.PacketBytes
	if s.canSegment.Load() {
		messageBytes *= min(maxSegmentCount, maxMessageBytes/run.PacketBytes)
	}
	for data := range slices.Chunk(run.Packets, messageBytes) {
		if messages.count == maxMessageCount {
			s.sendMessages(messages)
		}
		messages.addMessage(data, run)
	}
}

func (b *sender) addMessage(data []byte, run Run) {
	header, m := &b.headers[b.count], &b.messages[b.count]
	b.count++
	*header = m.newHeader(data)
	header.Namelen, header.Controllen = m.address.encode(run.Destination), 0
	var option [unix.SizeofInet6Pktinfo]byte
	switch ip := run.LocalIP.As16(); { // The interface's index stays 0.
	case run.LocalIP.Is4():
		copy(option[localIPv4Offset:], ip[12:])
		m.addControl(header, unix.IPPROTO_IP, unix.IP_PKTINFO, option[:unix.SizeofInet4Pktinfo])
	case run.LocalIP.Is6():
		copy(option[:], ip[:])
		m.addControl(header, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, option[:])
	}
	if len(data) > run.PacketBytes {
		m.addControl(header, unix.SOL_UDP, unix.UDP_SEGMENT, binary.NativeEndian.AppendUint16(option[:0], uint16(run.PacketBytes)))
	}
}

// sendMessages empties batch. It skips each message that the kernel rejects.
func (s *Socket) sendMessages(batch *sender) {
	for headers := batch.headers[:batch.count]; len(headers) > 0; {
		sentCount, errno := s.transferMessages(unix.SYS_SENDMMSG, headers)
		if errno == unix.EIO { // The device computes no checksums, or the route uses IPsec.
			s.canSegment.Store(false)
		}
		headers = headers[max(sentCount, 1):]
	}
	batch.count = 0
}
