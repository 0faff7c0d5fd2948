package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// storeCodec extends gRPC's protobuf codec by *checkedRequest and Decoder, and by a mem.Buffer as an encoded response.
type storeCodec struct{ encoding.CodecV2 }

// checkedRequest is a message that is decoded only if api.CheckEncoding accepts it. The codec leaves a rejection in
// err, because gRPC would report its return value as INTERNAL.
type checkedRequest struct {
	message proto.Message
	err     error
}

func (r *checkedRequest) decode(encoded []byte) error { //nolint:unparam // Decoder has the same method.
	if r.err = api.CheckEncoding(r.message.ProtoReflect().Descriptor(), encoded); r.err == nil {
		r.err = proto.Unmarshal(encoded, r.message)
	}
	return nil
}

// Decoder takes the place of a received message, and gets its encoding, which it must not keep.
type Decoder func(encoded []byte) error

func (d Decoder) decode(encoded []byte) error { return d(encoded) }

func (c storeCodec) Unmarshal(data mem.BufferSlice, target any) error {
	decoder, isDecoder := target.(interface{ decode(encoded []byte) error })
	if !isDecoder {
		return c.CodecV2.Unmarshal(data, target)
	}
	encoded := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer encoded.Free()
	return decoder.decode(encoded.ReadOnlyData())
}

func (c storeCodec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, isEncoded := message.(mem.Buffer); isEncoded {
		return mem.BufferSlice{encoded}, nil
	}
	return c.CodecV2.Marshal(message)
}

// receiveRequest fills message through receive, and rejects what the call would otherwise ignore.
func receiveRequest(ctx context.Context, receive func(any) error, message any) error {
	for _, name := range []string{"idempotency-key", "if-match", "if-none-match", "epochkv-permit"} {
		if metadata.ValueFromIncomingContext(ctx, name) != nil {
			return newInvalidError("the metadata %s applies only to HTTP: set the request's field", name)
		}
	}
	request := &checkedRequest{message: message.(proto.Message)}
	if err := receive(request); err != nil {
		return err
	}
	if request.err == nil {
		return checkRestrictions(request.message.ProtoReflect())
	}
	if _, isTooLarge := errors.AsType[*api.ElementCountError](request.err); isTooLarge {
		return fmt.Errorf("%w: %w", client.ErrTooLarge, request.err)
	}
	return newInvalidError("%w", request.err)
}

// newCheckedService returns the Store service with receiveRequest in its unary methods, whose interceptor runs only
// after the request is decoded.
func (g *Gateway) newCheckedService() *grpc.ServiceDesc {
	description := api.Store_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(server any, ctx context.Context, receive func(any) error,
			interceptor grpc.UnaryServerInterceptor,
		) (any, error) {
			return method.Handler(server, ctx, func(message any) error {
				return g.toStatusError(ctx, storeMethodPrefix+method.MethodName, receiveRequest(ctx, receive, message))
			}, interceptor)
		}
	}
	return &description
}
