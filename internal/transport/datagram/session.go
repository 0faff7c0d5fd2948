package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	keyBytes, ivBytes = 16, 12
	// maxSequence keeps the counters of a key within the usage limit of AES-GCM: that many packets of MaxPacketBytes, and
	// twice as many of minPacketBytes, are the 2^24.5 full records of RFC 8446, section 5.5. A client joins again at rekeySequence.
	maxSequence   = 1 << 25
	rekeySequence = 1 << 24
)

// session protects the packets between one client and one node. Each side has one. It is not safe for concurrent use.
type session struct {
	aead cipher.AEAD
	id   sessionID
	// sent holds the last sequence number of each lane, and windows those received.
	sent      [requestLaneCount]uint32
	iv, nonce [ivBytes]byte
	// packetBytes bounds the packets that this side sends, and their headers have sizeField.
	packetBytes, sizeField int32
	windows                [requestLaneCount]replayWindow
}

// deriveSession derives the key from the ticket's secret and the clear part of an accept, which has both sides' nonces.
// They are not yet authenticated, so they must not be the salt (RFC 5869, section 3.4).
func deriveSession(secret, accept []byte, packetBytes int) session {
	info := binary.BigEndian.AppendUint16([]byte("epochkv session"), uint16(packetBytes))
	info = append(info, accept[headerBytes:acceptClearBytes]...)
	material, err := hkdf.Key(sha256.New, secret, nil, string(info), keyBytes+ivBytes)
	if err != nil {
		panic(err) // The sizes are constant.
	}
	block, _ := aes.NewCipher(material[:keyBytes]) // It fails only for another key size.
	aead, _ := cipher.NewGCM(block)
	return session{aead: aead, id: getSessionID(accept), iv: [ivBytes]byte(material[keyBytes:]), packetBytes: int32(packetBytes)}
}

// getNonce combines the IV with the kind, which differs between the directions, the lane and the sequence number.
func (s *session) getNonce(header []byte) []byte {
	s.nonce = s.iv
	s.nonce[0] ^= header[0]
	s.nonce[1] ^= header[laneOffset]
	binary.BigEndian.PutUint32(s.nonce[8:], binary.BigEndian.Uint32(s.iv[8:])^binary.BigEndian.Uint32(header[sequenceOffset:]))
	return s.nonce[:]
}

// seal appends payload to the clear part buffer[start:], pads the packet to paddedBytes unless that is 0, and encrypts it.
func (s *session) seal(buffer []byte, start int, payload []byte, paddedBytes int) []byte {
	clearEnd := len(buffer)
	buffer = append(slices.Grow(buffer, max(len(payload)+tagBytes, paddedBytes)), payload...)
	if paddedBytes > 0 {
		buffer = append(buffer, make([]byte, start+paddedBytes-tagBytes-len(buffer))...)
	}
	return s.aead.Seal(buffer[:clearEnd], s.getNonce(buffer[start:]), buffer[clearEnd:], buffer[start:clearEnd])
}

// appendPacket appends nothing once the key is exhausted.
func (s *session) appendPacket(buffer []byte, packetKind kind, packetLane lane, payload []byte, paddedBytes int) []byte {
	if s.sent[packetLane] >= maxSequence {
		return buffer
	}
	s.sent[packetLane]++
	start := len(buffer)
	buffer = appendHeader(buffer, packetKind, packetLane, s.id, s.sent[packetLane])
	setSizeField(buffer[start:], int(s.sizeField))
	return s.seal(buffer, start, payload, paddedBytes)
}

// appendFrames appends the packets of one Run. A frame that fits no packet starts one, and goes on in continuations.
func (s *session) appendFrames(buffer []byte, packetKind kind, packetLane lane, frames []byte) []byte {
	for capacity := int(s.packetBytes) - overheadBytes; len(frames) > 0; {
		end := len(frames)
		if end > capacity {
			end = measureFrames(frames[:capacity])
		}
		if end == 0 {
			end = frame.HeaderBytes + int(binary.BigEndian.Uint32(frames))
		}
		for start, partKind := 0, packetKind; start < end; start, partKind = start+capacity, kindContinuation {
			partEnd, paddedBytes := min(start+capacity, end), 0
			if partEnd < len(frames) {
				paddedBytes = int(s.packetBytes)
			}
			buffer = s.appendPacket(buffer, partKind, packetLane, frames[start:partEnd], paddedBytes)
		}
		frames = frames[end:]
	}
	return buffer
}

// appendSplitFrames is appendFrames for responses, but fills each packet. Only a client that states a packet limit accepts that.
func (s *session) appendSplitFrames(buffer, frames []byte) []byte {
	for start, frameEnd, capacity := 0, 0, int(s.packetBytes)-overheadBytes; start < len(frames); start += capacity {
		for frameEnd < start {
			frameEnd += frame.HeaderBytes + int(binary.BigEndian.Uint32(frames[frameEnd:]))
		}
		end, packetKind := min(start+capacity, len(frames)), kindResponses
		if s.sizeField = int32(frameEnd - start); frameEnd >= end {
			packetKind, s.sizeField = kindContinuation, 0
		}
		buffer = s.appendPacket(buffer, packetKind, laneResponses, frames[start:end], 0)
	}
	s.sizeField = 0
	return buffer
}

// open authenticates packet, whose first clearBytes are not encrypted, and decrypts it in place. It rejects a replay.
func (s *session) open(packet []byte, clearBytes int) (payload []byte, isValid bool) {
	if len(packet) < clearBytes+tagBytes || len(packet) > MaxPacketBytes || packet[laneOffset] >= requestLaneCount {
		return nil, false
	}
	payload, err := s.aead.Open(packet[clearBytes:clearBytes], s.getNonce(packet), packet[clearBytes:], packet[:clearBytes])
	if err != nil {
		return nil, false
	}
	return payload, s.windows[packet[laneOffset]].markSeen(binary.BigEndian.Uint32(packet[sequenceOffset:]))
}

// clientSession is a client's side of a session.
type clientSession struct {
	session
	ticket     *heldTicket
	reassembly reassembly
	mtu        mtuSearch
}

func (s *clientSession) needsNewKey() bool {
	return max(s.sent[laneRenewals], s.sent[laneCalls], s.windows[laneResponses].highest) >= rekeySequence
}

// openResponses returns the frames that packet has or completes.
func (s *clientSession) openResponses(packet []byte) (frames []byte, isValid bool) {
	payload, isValid := s.open(packet, headerBytes)
	if !isValid {
		return nil, false
	}
	sequence, headBytes := binary.BigEndian.Uint32(packet[sequenceOffset:]), len(payload)
	if kind(packet[0]) == kindResponses {
		headBytes = min(getSizeField(packet), headBytes)
	}
	s.reassembly.dropOldFragments(s.windows[laneResponses].highest)
	head, rest := payload[:headBytes], payload[headBytes:]
	wholeBytes := measureFrames(rest)
	frames = rest[:wholeBytes:wholeBytes]
	// The tail is added first, so that it separates head from the next packet's.
	if tail := rest[wholeBytes:]; len(tail) > 0 && !isPadding(tail) {
		frames = append(frames, s.reassembly.addFragment(fragment{sequence, true, slices.Clone(tail)})...)
	}
	if len(head) > 0 {
		frames = append(s.reassembly.addFragment(fragment{sequence, false, slices.Clone(head)}), frames...)
	}
	return frames, true
}

// isPadding reports whether data starts with an empty frame.
func isPadding(data []byte) bool {
	return len(data) >= frame.HeaderBytes && binary.BigEndian.Uint32(data) == 0
}
