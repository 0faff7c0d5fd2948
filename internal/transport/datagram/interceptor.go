package datagram

import (
	"bytes"
	"slices"
)

// Interceptor lets a fault-injecting proxy change the frames of one session in a cluster without TLS, whose secret is
// public. It numbers the packets of both directions anew. It is not safe for concurrent use.
type Interceptor struct {
	towardNode   *clientSession
	towardClient session
}

// Intercept returns the Interceptor for the session that packet opens, or nil if that is no accept.
func Intercept(packet []byte) *Interceptor {
	if len(packet) == 0 || kind(packet[0]) != kindAccept {
		return nil
	}
	opened, _ := openAccept(bytes.Clone(packet), GetPlaintextSecret())
	if opened == nil {
		return nil
	}
	return &Interceptor{towardNode: opened, towardClient: deriveSession(GetPlaintextSecret(), packet, len(packet))}
}

// GetSessionID returns the number that the packets of one session share, or 0 for a packet that belongs to none.
func GetSessionID(packet []byte) uint64 {
	if len(packet) < overheadBytes || IsJoin(packet) {
		return 0
	}
	return uint64(getSessionID(packet))
}

// FilterRequests returns a client's packet with what filter makes of its frames, or nil if it is invalid or a probe.
func (i *Interceptor) FilterRequests(packet []byte, filter func(frames []byte) []byte) []byte {
	payload, isValid := i.towardClient.open(packet, headerBytes)
	if !isValid || kind(packet[0]) == kindProbe {
		return nil
	}
	return i.towardNode.appendPacket(nil, kind(packet[0]), lane(packet[laneOffset]), filter(payload[:measureFrames(payload)]), 0)
}

// OpenResponses returns the frames that a node's packet has or completes.
func (i *Interceptor) OpenResponses(packet []byte) []byte {
	frames, _ := i.towardNode.openResponses(packet)
	return frames
}

// SealResponses returns the packets that carry frames to the client.
func (i *Interceptor) SealResponses(frames []byte) [][]byte {
	return slices.Collect(slices.Chunk(i.towardClient.appendFrames(nil, kindResponses, laneResponses, frames), int(i.towardClient.packetBytes)))
}
