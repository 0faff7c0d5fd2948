package host

import (
	"time"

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
	return len(payload) <= maxPingBytes && peekOperation(payload) == api.Operation_OPERATION_PING
}
