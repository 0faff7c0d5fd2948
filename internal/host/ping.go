package host

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/api"
)

// PingAnswerer is a Process whose pings the host answers as it reads them, ahead of every queue.
type PingAnswerer interface {
	// AnswerPing returns the encoded response to payload, for which IsPing holds, or nil to have it queued like any
	// request. It is safe for concurrent use, also during other calls. now is on the clock of Host.Now.
	AnswerPing(payload []byte, now time.Duration) []byte
}

// maxPingBytes bounds the work of a reader for one ping.
const maxPingBytes = 64

// IsPing reports whether payload is an encoded PING whose fields are in order.
func IsPing(payload []byte) bool {
	return len(payload) <= maxPingBytes && PeekOperation(payload) == api.Operation_OPERATION_PING
}

// PeekOperation returns the operation of an encoded request whose fields are in order, and otherwise UNSPECIFIED.
func PeekOperation(payload []byte) api.Operation {
	const callIDTag, operationTag = 1 << 3, 2 << 3
	if len(payload) > 0 && payload[0] == callIDTag {
		_, length := protowire.ConsumeVarint(payload[1:])
		payload = payload[1+max(length, 0):]
	}
	if len(payload) < 2 || payload[0] != operationTag {
		return api.Operation_OPERATION_UNSPECIFIED
	}
	return api.Operation(payload[1])
}
