package datagram

import (
	"bytes"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// heartbeatPrefix has the kind 0, and the lane of renewals.
	heartbeatPrefix   = "\x00\x00\x00\xff"
	maxHeartbeatBytes = 128
)

// EncodeHeartbeat returns the packet that carries message from one node to another.
func EncodeHeartbeat(message frame.Message) []byte {
	packet := frame.AppendMessage(nil, message)
	copy(packet, heartbeatPrefix) // It replaces the length.
	return packet
}

// CutHeartbeat returns the encoded message in packet, if that is a heartbeat.
func CutHeartbeat(packet []byte) (payload []byte, isHeartbeat bool) {
	if len(packet) > maxHeartbeatBytes {
		return nil, false
	}
	return bytes.CutPrefix(packet, []byte(heartbeatPrefix))
}
