package datagram

import (
	"encoding/binary"
	"io"
	"iter"
	"net/netip"
	"slices"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// Every packet starts with a header in the clear:
//
//	0 kind   1 lane   2 size field   4 session index   8 session check   12 sequence number
//
// A client's size field is its packet limit, or 0. That of kindResponses counts the bytes that end the previous packet's frame.
const (
	laneOffset, sizeOffset, sessionOffset, sequenceOffset = 1, 2, 4, 12

	headerBytes   = 16
	tagBytes      = 16
	overheadBytes = headerBytes + tagBytes

	// minPacketBytes fits every path of IPv6. The size of its join, from that to maxJoinBytes, bounds a client's packets.
	// It also bounds the node's, unless the client states a packet limit, which is at most MaxPacketBytes.
	minPacketBytes = 1200
	maxJoinBytes   = 1400
	MaxPacketBytes = 8800
	// maxRequestBytes and maxResponseBytes bound a frame. Only a response may span packets.
	maxRequestBytes  = minPacketBytes - overheadBytes
	maxResponseBytes = 16 << 10
)

// kind is the first byte of a packet.
type kind byte

const (
	kindHeartbeat kind = iota
	kindJoin
	kindAccept
	kindRefusal
	kindReset
	kindRequests
	kindClose
	kindResponses
	kindContinuation
	kindProbe
	kindProbeAnswer
)

// lane selects one of a node's sockets, so that a flood of one lane's packets does not displace the others.
type lane byte

const (
	laneRenewals lane = iota
	laneCalls
	laneJoins
	// LaneCount is the number of sockets for each of a node's event loops.
	LaneCount = 3
	// requestLaneCount covers the lanes of a session, each of which has its own sequence numbers.
	requestLaneCount = 2
	// A node's answers to probes have their own sequence numbers, so that their loss is no loss of responses.
	laneResponses, laneProbeAnswers lane = 0, 1
)

// sessionID has the session's index in its upper half, and a random check in its lower half.
type sessionID uint64

func (id sessionID) getIndex() uint32 { return uint32(id >> 32) }

func getSessionID(packet []byte) sessionID {
	return sessionID(binary.BigEndian.Uint64(packet[sessionOffset:]))
}

func getSizeField(packet []byte) int { return int(binary.BigEndian.Uint16(packet[sizeOffset:])) }

func setSizeField(packet []byte, byteCount int) {
	binary.BigEndian.PutUint16(packet[sizeOffset:], uint16(byteCount))
}

func appendHeader(buffer []byte, packetKind kind, packetLane lane, id sessionID, sequence uint32) []byte {
	buffer = append(buffer, byte(packetKind), byte(packetLane), 0, 0)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(id)), sequence)
}

// measureFrames returns the size of the whole frames at the start of data. An empty frame is padding, and ends them.
func measureFrames(data []byte) (byteCount int) {
	for whole := range frame.Split(data) {
		if len(whole) == frame.HeaderBytes {
			break
		}
		byteCount += len(whole)
	}
	return byteCount
}

func fillRandom(random io.Reader, data []byte) {
	if _, err := io.ReadFull(random, data); err != nil {
		panic(err) // Neither crypto/rand nor a seeded generator fails.
	}
}

// Batch collects packets for few system calls. The zero value is empty.
type Batch struct {
	// LocalIP is that of each Run that is added.
	LocalIP netip.Addr

	data []byte
	runs []batchRun
}

type batchRun struct {
	end, packetBytes int
	destination      netip.AddrPort
	localIP          netip.Addr
}

// Run holds packets for one destination. All but the last have PacketBytes, so that the kernel can handle them as one.
type Run struct {
	Packets     []byte
	PacketBytes int
	Destination netip.AddrPort
	// LocalIP, if valid, is the source address. Otherwise the route selects one, whose packets a client may not accept.
	LocalIP netip.Addr
}

// Split yields each packet.
func (r Run) Split() iter.Seq[[]byte] { return slices.Chunk(r.Packets, r.PacketBytes) }

// endRun makes a Run of what has been appended to b.data since the last call.
func (b *Batch) endRun(packetBytes int, destination netip.AddrPort) {
	b.runs = append(b.runs, batchRun{len(b.data), packetBytes, destination, b.LocalIP})
}

// IsFull reports whether the Batch should be sent now, while it is cached.
func (b *Batch) IsFull() bool { return len(b.data) >= 32<<10 }

// TakeRuns yields each Run, which is valid until the next packet is added, and empties the Batch.
func (b *Batch) TakeRuns() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		data, runs, start := b.data, b.runs, 0
		b.data, b.runs = data[:0], runs[:0]
		for _, run := range runs {
			if run.end > start && !yield(Run{data[start:run.end], run.packetBytes, run.destination, run.localIP}) {
				return
			}
			start = run.end
		}
	}
}
