package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/tap"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

// maxWriteDelay bounds the time from a write's arrival to its start, whatever its timeout.
// It is far below api.IdempotencyRetention, so that the outcome of a repetition that has overtaken it still exists.
const maxWriteDelay = time.Minute

var (
	errCallExpired = errors.New("the call's timeout had passed before the node could start it")
	errCallerGone  = errors.New("the caller has cancelled the call, or closed its connection")
)

// arrival describes when and where a request has reached the node.
type arrival struct {
	// earliestTime precedes the request's arrival at the socket.
	earliestTime time.Time
	input        pacedconn.Input
}

// newArrival describes the request that has just been read from input.
func newArrival(input pacedconn.Input) arrival { return arrival{input.GetArrivalTime(), input} }

// checkWrite returns an error if the node can see that the caller of a write no longer waits for it.
func (a arrival) checkWrite(ctx context.Context) error {
	deadline, hasDeadline := ctx.Deadline()
	switch {
	// After a pause, the timer of ctx may not have fired yet.
	case hasDeadline && time.Until(deadline) <= 0, time.Since(a.earliestTime) >= maxWriteDelay:
		return errCallExpired
	case a.input.HasHungUp() || ctx.Err() != nil:
		return errCallerGone
	default:
		return nil
	}
}

// getDefaultTimeout returns the timeout of a call in pool whose sender has set none. 0 means no limit.
func (g *Gateway) getDefaultTimeout(pool *callPool) time.Duration {
	if pool == g.pools.waiting {
		return 0
	}
	return client.DefaultRequestTimeout
}

// withCallTimeout returns a context that ends timeout after the arrival of the call of ctx. 0 means no limit.
func withCallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, getSender(ctx).arrival.earliestTime.Add(timeout))
}

// streamStart describes the headers of a gRPC call. gRPC counts the call's deadline from readAt.
type streamStart struct {
	arrival arrival
	readAt  time.Time
}

type streamStartKey struct{}

// recordArrival is a tap.ServerInHandle. Unlike an interceptor, it runs before the connection is read again.
func recordArrival(ctx context.Context, _ *tap.Info) (context.Context, error) {
	arrival := newArrival(getConnectionInfo(ctx).input)
	return context.WithValue(ctx, streamStartKey{}, streamStart{arrival, time.Now()}), nil
}

func getStreamStart(ctx context.Context) streamStart {
	return ctx.Value(streamStartKey{}).(streamStart)
}
