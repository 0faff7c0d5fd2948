package etcdapi

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/limiter"
)

const (
	// maxEncodingCount bounds a namespace's large responses on streams that are being encoded, and so are not yet counted.
	maxEncodingCount = 4
	bufferRetryDelay = 50 * time.Millisecond
)

// encodeStreamResponse calls encode, which counts message toward the node's buffers, or fails if those have no room.
// A large message waits for its turn, and then up to requestTimeout for room.
func (c *caller) encodeStreamResponse(ctx context.Context, message proto.Message, encode func() error) error {
	if c.afterEncoding != nil {
		defer c.afterEncoding()
	}
	if proto.Size(message) > limiter.UncountedBytes {
		if c.encodings.Acquire(ctx, 1) != nil {
			return rpctypes.ErrGRPCTimeout
		}
		defer c.encodings.Release(1)
	}
	for waited := time.Duration(0); encode() != nil; waited += bufferRetryDelay {
		if waited >= requestTimeout || ctx.Err() != nil {
			return rpctypes.ErrGRPCTimeout // The client resumes its stream after this error.
		}
		time.Sleep(bufferRetryDelay)
	}
	return nil
}
