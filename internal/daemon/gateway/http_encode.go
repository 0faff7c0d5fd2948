package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

// encodeJSON returns message as one line, without its end.
func encodeJSON(message proto.Message) []byte {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encoding %T as JSON: %v", message, err))
	}
	return RemoveJSONSpaces(encoded) // protojson varies its spaces on purpose.
}

// RemoveJSONSpaces compacts one line of valid JSON in place. json.Compact would validate each byte of a large value.
func RemoveJSONSpaces(encoded []byte) []byte {
	compact := encoded[:0]
	for len(encoded) > 0 {
		length := 1
		if encoded[0] == '"' {
			length = getStringLength(encoded)
		}
		if encoded[0] != ' ' {
			compact = append(compact, encoded[:length]...)
		}
		encoded = encoded[length:]
	}
	return compact
}

// getStringLength returns the length of the JSON string at the start of encoded, with its quotation marks.
// An unterminated string extends to the end of encoded.
func getStringLength(encoded []byte) int {
	for length := 1; ; {
		offset := bytes.IndexByte(encoded[length:], '"')
		if offset < 0 {
			return len(encoded)
		}
		length += offset + 1
		before := encoded[:length-1]
		if backslashCount := len(before) - len(bytes.TrimRight(before, `\`)); backslashCount%2 == 0 {
			return length
		}
	}
}

// movePermitToHeader leaves message, a whole response, readable for a strict JSON decoder with the schema of 0.3.0.
func movePermitToHeader(writer http.ResponseWriter, message any) {
	var permit string
	switch message := message.(type) {
	case *api.Entry:
		permit, message.Permit = message.Permit, ""
	case *api.CommitResponse:
		permit, message.Permit = message.Permit, ""
	case *api.Failure:
		if permit = message.Permit; message.Reason != api.Failure_PERMIT_REQUIRED {
			message.Permit = ""
		}
	}
	if permit != "" {
		writer.Header().Set(permitHeader, permit)
	}
}

func encodeFailure(result *failure) []byte {
	return fmt.Appendf(nil, `{"error":%s}`, encodeJSON(result.message))
}

func writeJSON(writer http.ResponseWriter, status int, line []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(line)+1))
	writer.WriteHeader(status)
	_, _ = writer.Write(append(line, '\n')) // It fails only if the caller has gone.
}
