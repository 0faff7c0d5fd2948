package host

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/api"
)

// priorityRequestCount is the number of requests for which a renewal gives its connection priority.
const priorityRequestCount = 64

// ConnectionPriority tells whether a host reads a client's connection before others. A request is unknown until it is
// read, so the connections that have recently carried a renewal stand for the next ones.
type ConnectionPriority struct{ remainingCount uint8 }

// IsHigh reports whether the connection has priority.
func (p *ConnectionPriority) IsHigh() bool { return p.remainingCount > 0 }

// ObserveHello takes the first frame of a connection.
func (p *ConnectionPriority) ObserveHello(hello *api.Hello) {
	if hello.HasRenewals {
		p.remainingCount = priorityRequestCount
	}
}

// ObserveRequest takes an encoded request whose fields are in order.
func (p *ConnectionPriority) ObserveRequest(payload []byte) {
	switch operation := peekOperation(payload); {
	case operation == api.Operation_OPERATION_LEASE_RENEW, operation == api.Operation_OPERATION_LOCK_REFRESH:
		p.remainingCount = priorityRequestCount
	case p.remainingCount > 0:
		p.remainingCount--
	}
}

func peekOperation(payload []byte) api.Operation {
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
