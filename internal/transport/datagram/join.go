package datagram

import (
	"encoding/binary"
	"fmt"
)

// A join is: kind, lane, the ticket's size in 2 bytes, the client's nonce, the ticket, and zeros.
// An accept has the same size: a header, whose size field is not 0 if the node answers probes,
// both nonces, and the encryption of a greeting and zeros.
// A refusal is: kind, the reason, 2 zeros, and the client's nonce. A reset is the header of a packet, with its own kind.
const (
	joinNonceOffset  = 4
	joinNonceBytes   = 16
	joinHeaderBytes  = joinNonceOffset + joinNonceBytes
	acceptClearBytes = headerBytes + 2*joinNonceBytes
	// MaxTicketBytes is the size of the largest ticket that fits in a join.
	MaxTicketBytes = minPacketBytes - joinHeaderBytes
)

type joinNonce [joinNonceBytes]byte

// GetPlaintextSecret returns the secret of the empty ticket, which is the only one in a cluster without TLS.
func GetPlaintextSecret() []byte { return make([]byte, 32) }

// Refusal is the reason for which a node refuses a join.
type Refusal byte

const (
	// RefusalNone accepts the join.
	RefusalNone Refusal = iota
	// RefusalUnavailable comes from a node that is starting or stopping. It is like a refused connection.
	RefusalUnavailable
	// RefusalTicket asks for a new ticket.
	RefusalTicket
	// RefusalLimit leaves the client to TCP, because the node or the tenant has too many sessions.
	RefusalLimit
)

func appendJoin(buffer []byte, nonce joinNonce, ticket []byte) []byte {
	if len(ticket) > MaxTicketBytes {
		panic(fmt.Sprintf("a ticket of %d bytes exceeds the limit of %d", len(ticket), MaxTicketBytes))
	}
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(kindJoin), byte(laneJoins)), uint16(len(ticket)))
	buffer = append(append(buffer, nonce[:]...), ticket...)
	return append(buffer, make([]byte, minPacketBytes-joinHeaderBytes-len(ticket))...)
}

// IsJoin reports whether packet has the kind of a join.
func IsJoin(packet []byte) bool { return len(packet) > 0 && kind(packet[0]) == kindJoin }

// parseJoin returns the ticket of a packet with kindJoin.
func parseJoin(packet []byte) (ticket []byte, isValid bool) {
	if len(packet) < minPacketBytes || len(packet) > maxJoinBytes {
		return nil, false
	}
	ticketBytes := int(binary.BigEndian.Uint16(packet[2:]))
	if ticketBytes > MaxTicketBytes {
		return nil, false
	}
	return packet[joinHeaderBytes : joinHeaderBytes+ticketBytes], true
}

func appendRefusal(buffer, join []byte, reason Refusal) []byte {
	return append(append(buffer, byte(kindRefusal), byte(reason), 0, 0), join[joinNonceOffset:joinHeaderBytes]...)
}

func appendReset(buffer, packet []byte) []byte {
	return append(append(buffer, byte(kindReset)), packet[1:headerBytes]...)
}

// Reject returns what a node without sessions or keys answers to a client's packet, or nil.
func Reject(packet []byte) []byte {
	if len(packet) < overheadBytes {
		return nil
	}
	switch kind(packet[0]) {
	case kindJoin:
		return appendRefusal(nil, packet, RefusalUnavailable)
	case kindRequests, kindProbe:
		return appendReset(nil, packet)
	default:
		return nil
	}
}

// openAccept returns the client's side of the session that an accept opens, and its greeting. It may overwrite packet.
func openAccept(packet, secret []byte) (opened *clientSession, frames []byte) {
	if len(packet) < minPacketBytes || len(packet) > maxJoinBytes {
		return nil, nil
	}
	opened = &clientSession{session: deriveSession(secret, packet, len(packet))}
	payload, isValid := opened.open(packet, acceptClearBytes)
	if !isValid {
		return nil, nil
	}
	if getSizeField(packet) != 0 {
		opened.mtu.packetBytes = len(packet)
	}
	return opened, payload[:measureFrames(payload)]
}
