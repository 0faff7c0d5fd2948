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

// storeCodec extends gRPC's protobuf codec by *checkedRequest, and by a mem.Buffer as an encoded response.
type storeCodec struct{ encoding.CodecV2 }

// checkedRequest is a message that is decoded only if api.CheckEncoding accepts it. The codec leaves a rejection in
// err, because gRPC would report its return value as INTERNAL.
type checkedRequest struct {
	message proto.Message
	err     error
}

func (c storeCodec) Unmarshal(data mem.BufferSlice, target any) error {
	request, isChecked := target.(*checkedRequest)
	if !isChecked {
		return c.CodecV2.Unmarshal(data, target)
	}
	encoded := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer encoded.Free()
	request.err = api.CheckEncoding(request.message.ProtoReflect().Descriptor(), encoded.ReadOnlyData())
	if request.err == nil {
		request.err = proto.Unmarshal(encoded.ReadOnlyData(), request.message)
	}
	return nil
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
