package node

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// replyAddress identifies the connection on which a request arrived.
type replyAddress struct {
	connection uint64
	// via, if set, is the node that holds the connection. Connection numbers are unique only within viaIncarnation.
	via            ids.Node
	viaIncarnation ids.Incarnation
}

// responder sends responses to clients, directly or through the node that relayed the request.
type responder struct {
	*environment
	peers *outboxSet
	// rejection and the buffers are reused from one response to the next.
	rejection                     api.Response
	replyBuffer, announcingBuffer []byte
}

// rejectRequest answers request, of which nothing was applied.
func (r *responder) rejectRequest(source replyAddress, request *api.Request, status api.Status, message string) {
	r.rejection = api.Response{CallId: request.CallId, Status: status, Message: message}
	r.sendResponse(source, &r.rejection)
}

func (r *responder) sendResponse(destination replyAddress, response *api.Response) {
	r.sendPayload(destination, r.encodeReply(response))
}

// encodeReply counts response, and returns its encoding, which is valid until the next call.
func (r *responder) encodeReply(response *api.Response) []byte {
	r.counters.countResponse(response.Status)
	size := response.SizeVT()
	r.replyBuffer = slices.Grow(r.replyBuffer[:0], size)[:size]
	encodeResponse(response, r.replyBuffer)
	return r.replyBuffer
}

func encodeResponse(response *api.Response, buffer []byte) {
	if _, err := response.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("encode response to call %d: %v", response.CallId, err))
	}
}

// sendPayload sends an encoded response, which is valid only during the call.
func (r *responder) sendPayload(destination replyAddress, payload []byte) {
	if r.announcement.suffix != nil {
		payload = r.addAnnouncement(payload)
	}
	if destination.via == 0 {
		r.host.Reply(host.Connection(destination.connection), payload)
	} else if r.peers.GetIncarnation(destination.via) == destination.viaIncarnation {
		outbox := r.peers.reserveOutbox(destination.via, len(payload))
		relay := &wire.Relay{Connection: destination.connection, Payload: bytes.Clone(payload)}
		outbox.RelayedResponses = append(outbox.RelayedResponses, relay)
	}
}
