package reactor

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/api"
)

const (
	// maxUncheckedBytes is the size up to which a request is cheap to decode, however many elements it has.
	maxUncheckedBytes = 2 << 10
	callIDField       = 1
)

var requestDescriptor = (&api.Request{}).ProtoReflect().Descriptor()

var backlogRejection = rejection{api.Status_STATUS_OVERLOADED, errors.New("the client has too many unread responses")}

// checkLastFrame checks a request before the process decodes it.
func (in *input) checkLastFrame() {
	payload := in.frames[len(in.frames)-1].payload
	err := api.CheckEncoding(requestDescriptor, payload)
	if _, isTooLarge := errors.AsType[*api.ElementCountError](err); isTooLarge {
		in.rejectLastFrame(rejection{api.Status_STATUS_TOO_LARGE, err})
	} else if err != nil {
		in.rejectLastFrame(newInvalidFrameRejection(payload, err))
	}
}

func newInvalidFrameRejection(payload []byte, cause error) rejection {
	return rejection{api.Status_STATUS_INVALID, fmt.Errorf("invalid frame of %d bytes: %w", len(payload), cause)}
}

// rejectLastFrame keeps a request from the process. Its payload can be incomplete.
func (in *input) rejectLastFrame(reason rejection) { in.frames[len(in.frames)-1].rejection = &reason }

// findCallID returns the call_id of an encoded request, or 0.
func findCallID(payload []byte) uint64 {
	for {
		number, wireType, fieldBytes := protowire.ConsumeField(payload)
		if fieldBytes < 0 {
			return 0
		}
		if number == callIDField && wireType == protowire.VarintType {
			_, _, tagBytes := protowire.ConsumeTag(payload)
			callID, _ := protowire.ConsumeVarint(payload[tagBytes:])
			return callID
		}
		payload = payload[fieldBytes:]
	}
}

// encodeRejection counts the rejection of f, and returns its response without decoding f. That is nil if f has no call_id.
func (s *Server) encodeRejection(f *inputFrame) []byte {
	s.updateStats(func(stats *Stats) {
		stats.RejectedRequestCount++
		if f.rejection.status == api.Status_STATUS_OVERLOADED {
			stats.BufferRejectionCount++
		}
	})
	response := api.Response{CallId: findCallID(f.payload), Status: f.rejection.status, Message: f.rejection.Error()}
	encoded, err := response.MarshalVT()
	if err != nil || response.CallId == 0 {
		return nil
	}
	return encoded
}
