package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/tap"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

const (
	// maxWriteDelay bounds the time from a write's arrival to its start, whatever its timeout.
	// It is far below api.IdempotencyRetention, so that the outcome of a repetition that has overtaken it still exists.
	maxWriteDelay = time.Minute
	// maxUncheckedSilence bounds the silence of a connection after which a write starts without a wait for the backlog.
	maxUncheckedSilence = time.Second
)

var (
	errCallExpired = errors.New("the call's timeout had passed before the node could start it")
	errCallerGone  = errors.New("the caller has cancelled the call, or closed its connection")
)

// arrival describes when and where a request has reached the node.
type arrival struct {
	earliestTime time.Time
	monitor      pacedconn.Monitor
	// isSequential is set for HTTP/1.1, which reads no further request until this one ends.
	isSequential bool
	// counted is nil unless the protocol is gRPC.
	counted *countedConn
}

// newArrival describes the request that has just been read from the connection of monitor.
func newArrival(monitor pacedconn.Monitor) arrival {
	return arrival{earliestTime: monitor.GetArrivalTime(), monitor: monitor}
}

// checkWrite returns an error if the sender of request may have given it up, and have written the key since.
func (a arrival) checkWrite(ctx context.Context, request *api.Request) error {
	timeout := maxWriteDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, deadline.Sub(a.earliestTime))
	}
	// A renewal without a value overwrites nothing, and usually follows a silence.
	if request.Operation != api.Operation_OPERATION_LEASE_RENEW || request.HasValue {
		if minSilence := min(timeout, maxUncheckedSilence); a.counted != nil {
			a.counted.waitForBacklogs(ctx, a.earliestTime.Add(timeout), minSilence, a.monitor.TakeSilence)
		} else {
			a.monitor.WaitForBacklog(ctx, minSilence, a.isSequential)
		}
	}
	switch {
	case time.Since(a.earliestTime) >= timeout: // After a pause, the timer of ctx may not have fired yet.
		return errCallExpired
	case a.monitor.HasHungUp() || ctx.Err() != nil:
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
	connection := getConnectionInfo(ctx)
	arrival := newArrival(connection.monitor)
	arrival.counted = connection.counted
	return context.WithValue(ctx, streamStartKey{}, streamStart{arrival, time.Now()}), nil
}

func getStreamStart(ctx context.Context) streamStart {
	return ctx.Value(streamStartKey{}).(streamStart)
}
