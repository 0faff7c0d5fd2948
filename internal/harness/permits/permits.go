// Package permits repeats the HTTP and gRPC writes that a node rejects for their permits.
package permits

import (
	"context"
	"io"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochkv/epochkv/api"
)

const permitHeader = "Epochkv-Permit"

// InterceptUnary is a grpc.UnaryClientInterceptor. It stores each permit that a rejection offers in request.
func InterceptUnary(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	for {
		err := invoke(ctx, method, request, response, connection, options...)
		failure := api.FindFailure(err)
		if failure.GetReason() != api.Failure_PERMIT_REQUIRED || failure.Permit == "" {
			return err
		}
		message := request.(proto.Message).ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("permit"), protoreflect.ValueOfString(failure.Permit))
	}
}

// Transport is an http.RoundTripper for requests that have GetBody or no body.
type Transport struct{ *http.Transport }

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	for {
		response, err := t.Transport.RoundTrip(request)
		if err != nil || response.StatusCode != http.StatusPreconditionRequired || response.Header.Get(permitHeader) == "" {
			return response, err
		}
		_, _ = io.Copy(io.Discard, response.Body) // A failure only prevents the reuse of the connection.
		response.Body.Close()
		request = request.Clone(request.Context())
		request.Header.Set(permitHeader, response.Header.Get(permitHeader))
		if request.GetBody != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}
