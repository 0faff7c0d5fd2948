package datagram

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// A heartbeat is a header in the lane of renewals, a frame, and the start of the HMAC of both.
// The header names the key in place of a session. Without TLS, the key's ID, the sequence number and the HMAC are zeros.
const (
	maxHeartbeatBytes = 160
	// HeartbeatKeyBytes is the size of the material of a HeartbeatKey: its ID and its secret.
	HeartbeatKeyBytes = 8 + sha256.Size
)

// HeartbeatKey authenticates the heartbeats from one end of a link to the other. It is safe for concurrent use.
// A nil HeartbeatKey is that of a cluster without TLS, and accepts every heartbeat.
type HeartbeatKey struct {
	ID uint64

	mutex  sync.Mutex
	digest hash.Hash
	// A sender uses sequence, and a receiver window.
	sequence uint32
	window   replayWindow
}

// NewHeartbeatKey takes HeartbeatKeyBytes that only the two ends know, and that serve one direction.
func NewHeartbeatKey(material []byte) *HeartbeatKey {
	return &HeartbeatKey{ID: binary.BigEndian.Uint64(material), digest: hmac.New(sha256.New, material[8:])}
}

func (k *HeartbeatKey) computeTagLocked(content []byte) []byte {
	k.digest.Reset()
	k.digest.Write(content)
	return k.digest.Sum(nil)[:tagBytes]
}

// Seal returns the packet that carries message.
func (k *HeartbeatKey) Seal(message frame.Message) []byte {
	if k == nil {
		return append(frame.AppendMessage(make([]byte, headerBytes), message), make([]byte, tagBytes)...)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sequence++
	packet := frame.AppendMessage(appendHeader(nil, kindHeartbeat, laneRenewals, sessionID(k.ID), k.sequence), message)
	return append(packet, k.computeTagLocked(packet)...)
}

// ParseHeartbeat returns the ID of the key that packet names, if that has the form of a heartbeat.
func ParseHeartbeat(packet []byte) (keyID uint64, isHeartbeat bool) {
	if len(packet) < overheadBytes+frame.HeaderBytes || len(packet) > maxHeartbeatBytes || kind(packet[0]) != kindHeartbeat {
		return 0, false
	}
	return uint64(getSessionID(packet)), true
}

// Open returns the encoded message in a packet that ParseHeartbeat has accepted. It rejects a forgery and a replay.
func (k *HeartbeatKey) Open(packet []byte) (payload []byte, isValid bool) {
	content, tag := packet[:len(packet)-tagBytes], packet[len(packet)-tagBytes:]
	if k != nil {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if !hmac.Equal(tag, k.computeTagLocked(content)) || !k.window.markSeen(binary.BigEndian.Uint32(packet[sequenceOffset:])) {
			return nil, false
		}
	}
	return content[headerBytes+frame.HeaderBytes:], true
}
