package gateway

import (
	"context"
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
)

// NewCountedGRPCServer returns a server for another front end's services, with the transport of NewGRPCServer. buffers
// bounds its partly received requests, and the responses that pass through EncodeCountedResponse.
func NewCountedGRPCServer(buffers *limiter.Buffers, options ...grpc.ServerOption) *grpc.Server {
	adoptStream := func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		return context.WithValue(ctx, countedStreamKey{}, getConnectionInfo(ctx).counted.adoptStream(false, nil)), nil
	}
	shared := append(listTransportOptions(buffers, defaultHeartbeatInterval), grpc.InTapHandle(adoptStream))
	return grpc.NewServer(append(shared, options...)...)
}

// EncodeCountedResponse returns what the call with ctx must send for message. Only a read can be rejected for its size.
func EncodeCountedResponse(ctx context.Context, message proto.Message, isRead bool) (mem.Buffer, error) {
	return getCountedStream(ctx).encodeResponse(message, isRead)
}

// GetGRPCConnection describes the connection of the gRPC call with ctx. The state is nil for plaintext.
func GetGRPCConnection(ctx context.Context) (*tls.ConnectionState, *pacedconn.Flow) {
	connection := getConnectionInfo(ctx)
	return connection.state, connection.flow
}

// GetHTTPFlow returns that of the connection of an HTTP request with ctx.
func GetHTTPFlow(ctx context.Context) *pacedconn.Flow {
	return pacedconn.FindFlow(getHTTPConnection(ctx))
}
