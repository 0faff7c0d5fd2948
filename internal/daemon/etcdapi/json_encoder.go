package etcdapi

import (
	"bytes"
	"io"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

// maxWholeMessageBytes is the size above which a message is encoded in parts. protojson allocates five times its output.
const maxWholeMessageBytes = 64 << 10

// jsonEncoder writes compact JSON. It does nothing after its first error.
type jsonEncoder struct {
	writer io.Writer
	err    error
}

// writeJSONLine writes message between prefix and suffix.
func writeJSONLine(writer io.Writer, prefix string, message proto.Message, suffix string) error {
	encoder := jsonEncoder{writer: writer}
	encoder.writeText(prefix)
	encoder.writeMessage(message.ProtoReflect())
	encoder.writeText(suffix)
	return encoder.err
}

// encodeJSONLine returns the output of writeJSONLine. It calls reserve with an estimate first, and then with the length.
func encodeJSONLine(prefix string, message proto.Message, suffix string, reserve func(byteCount int) error) ([]byte, error) {
	estimatedBytes := proto.Size(message)*7/5 + 256 // Base64 takes 4/3.
	if reserve(estimatedBytes) != nil {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	line := bytes.NewBuffer(make([]byte, 0, estimatedBytes))
	if err := writeJSONLine(line, prefix, message, suffix); err != nil {
		return nil, err
	}
	if reserve(line.Len()) != nil {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return line.Bytes(), nil
}

func (e *jsonEncoder) writeText(text string) {
	if e.err == nil {
		_, e.err = io.WriteString(e.writer, text)
	}
}

// writeWhole leaves out trimmedBytes at each end of the encoding of message.
func (e *jsonEncoder) writeWhole(message protoreflect.Message, trimmedBytes int) {
	var encoded []byte
	if e.err == nil {
		encoded, e.err = protojson.MarshalOptions{UseProtoNames: true}.Marshal(message.Interface())
	}
	if e.err == nil {
		encoded = gateway.RemoveJSONSpaces(encoded)
		_, e.err = e.writer.Write(encoded[trimmedBytes : len(encoded)-trimmedBytes])
	}
}

// writeMessage supports neither maps nor well-known types, which no response of etcd has.
func (e *jsonEncoder) writeMessage(message protoreflect.Message) {
	if e.err != nil || proto.Size(message.Interface()) <= maxWholeMessageBytes {
		e.writeWhole(message, 0)
		return
	}
	separator, fields := "{", message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); message.Has(field) {
			e.writeText(separator)
			e.writeField(message, field)
			separator = ","
		}
	}
	e.writeText("}")
}

func (e *jsonEncoder) writeField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	value := message.Get(field)
	if field.Message() == nil {
		single := message.New()
		single.Set(field, value)
		e.writeWhole(single, len("{"))
		return
	}
	e.writeText(`"` + field.TextName() + `":`)
	if !field.IsList() {
		e.writeMessage(value.Message())
		return
	}
	separator := "["
	for index := range value.List().Len() {
		e.writeText(separator)
		e.writeMessage(value.List().Get(index).Message())
		separator = ","
	}
	e.writeText("]")
}
