package gatewaydriver

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

const (
	// maxGRPCCallCount bounds one client's streams.
	maxGRPCCallCount = 1024
	// grpcBufferBytes replaces the default of 32 KiB, because a process has thousands of connections.
	grpcBufferBytes = 4 << 10
)

// NewGRPC returns a Driver that makes unary gRPC calls.
func NewGRPC(config Config) loadgen.Driver {
	return newDriver(config, maxGRPCCallCount, func(address string) connection { return newGRPCConnection(config, address) })
}

func newGRPCConnection(config Config, address string) grpcConnection {
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithReadBufferSize(grpcBufferBytes), grpc.WithWriteBufferSize(grpcBufferBytes),
	}
	return grpcConnection{sync.OnceValues(func() (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///"+address, options...)
	})}
}

type grpcConnection struct {
	getChannel func() (*grpc.ClientConn, error)
}

func (c grpcConnection) send(ctx context.Context, request attempt) (*api.Entry, error) {
	channel, err := c.getChannel()
	if err != nil {
		return nil, err
	}
	var trailer metadata.MD
	call, entry := newCall(request), &api.Entry{}
	err = channel.Invoke(ctx, call.grpcMethod, call.message, entry, grpc.Trailer(&trailer))
	if err == nil {
		return entry, nil
	}
	failure := api.FindFailure(err)
	milliseconds, _ := strconv.Atoi(strings.Join(trailer.Get("grpc-retry-pushback-ms"), "")) // It is 0 if absent.
	if failure == nil && milliseconds == 0 {
		return nil, err
	}
	return nil, &rejection{failure, time.Duration(milliseconds) * time.Millisecond}
}

func (c grpcConnection) close() {
	if channel, err := c.getChannel(); err == nil {
		channel.Close()
	}
}
