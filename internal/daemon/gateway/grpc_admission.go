package gateway

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

const (
	// headerOverheadBytes estimates the memory of one parsed header or metadata value beyond its text.
	headerOverheadBytes = 128
	// uncountedMetadataBytes is the part of a call's metadata that the limit on the number of calls covers.
	uncountedMetadataBytes = 4 << 10
	// maxAuxiliaryRequestBytes bounds a request of the health or the reflection service.
	maxAuxiliaryRequestBytes = 4 << 10
	reflectionMethodPrefix   = "/grpc.reflection."
)

type countedStreamKey struct{}

// admitStream is a tap.ServerInHandle. It reserves a call's metadata until the end of its stream.
func (g *Gateway) admitStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	connection := getConnectionInfo(ctx)
	calls := g.pools.getPool(strings.TrimPrefix(info.FullMethodName, storeMethodPrefix))
	pool, name := &calls.bytes, getCertificateName(connection.state)
	byteCount := int64(max(len(info.FullMethodName)+estimateHeaderBytes(info.Header)-uncountedMetadataBytes, 0))
	release := func() {}
	if byteCount > 0 {
		if err := pool.Acquire(name, byteCount); err != nil {
			return ctx, g.toStatusError(ctx, info.FullMethodName, newOverloadedError(fmt.Errorf("metadata: %w", err)))
		}
		release = func() { pool.Release(name, byteCount) }
	}
	stream := connection.counted.adoptStream(strings.HasPrefix(info.FullMethodName, reflectionMethodPrefix), release)
	if calls != g.pools.renewals {
		if err := stream.admitRequest(); err != nil {
			return ctx, g.toStatusError(ctx, info.FullMethodName, newOverloadedError(err))
		}
	}
	if strings.TrimPrefix(info.FullMethodName, "/") == api.Store_Pipeline_FullMethodName[1:] { // gRPC can accept a path without the slash.
		stream.recordMessageArrivals(connection.input)
	}
	return recordArrival(context.WithValue(ctx, countedStreamKey{}, stream), info)
}

// getCountedStream requires the context of a gRPC call.
func getCountedStream(ctx context.Context) *countedStream {
	return ctx.Value(countedStreamKey{}).(*countedStream)
}

// estimateHeaderBytes returns the memory of parsed HTTP headers or gRPC metadata.
func estimateHeaderBytes(header map[string][]string) (byteCount int) {
	for name, values := range header {
		for _, value := range values {
			byteCount += len(name) + len(value) + headerOverheadBytes
		}
	}
	return byteCount
}

// checkAuxiliaryRequest limits a request of the health or the reflection service, whose handlers keep or echo it.
func checkAuxiliaryRequest(request any) error {
	if size := proto.Size(request.(proto.Message)); size > maxAuxiliaryRequestBytes {
		return status.Errorf(codes.InvalidArgument, "the request of %d bytes exceeds the limit of %d bytes", size, maxAuxiliaryRequestBytes)
	}
	return nil
}
