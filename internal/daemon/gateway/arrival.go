package gateway

import (
	"cmp"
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
	// answerMargin is the time that the answer to a probe may take beyond its path's. Linux delays an acknowledgement by 40 ms.
	answerMargin = 50 * time.Millisecond
	// maxUnseenCancellationAge is the further age of a confirmation that suffices before the caller's timeout can have passed.
	maxUnseenCancellationAge = time.Second
	// assumedTimeout, plus a round trip, replaces the timeout of a caller that states none. It is TCP's shortest retransmission timeout.
	assumedTimeout = 200 * time.Millisecond
	// maxRoundTrip bounds the measured round-trip time, whose samples can include a network cut.
	maxRoundTrip = 400 * time.Millisecond
)

var (
	errCallExpired = errors.New("the call's timeout had passed before the node could start it")
	errCallerGone  = errors.New("the caller has cancelled the call, or closed its connection")
)

// prober finds out whether the peer of a connection has cancelled a call. See journal/abandoned-writes.md.
type prober interface {
	// getConfirmedTime returns a time such that the node has seen every cancellation that precedes it.
	getConfirmedTime() time.Time
	// waitForAnswer sends a probe if none is pending, and waits for the next answer or the end of ctx.
	// It returns at once if getConfirmedTime no longer returns confirmedAt.
	waitForAnswer(ctx context.Context, confirmedAt time.Time) error
	// scheduleProbes lets later writes with timeout start without a wait, if the protocol permits that.
	scheduleProbes(timeout, roundTrip time.Duration)
}

// arrival describes when and where a request has reached the node.
type arrival struct {
	// earliestTime precedes the request's arrival at the socket, and sentAfter its send.
	earliestTime, sentAfter time.Time
	// timeout is the one that the caller has stated, or 0.
	timeout time.Duration
	monitor pacedconn.Monitor
	prober  prober
}

// newArrival describes the request that has just been read from the connection of monitor.
func newArrival(monitor pacedconn.Monitor, peer prober) arrival {
	return arrival{earliestTime: monitor.GetArrivalTime(), sentAfter: peer.getConfirmedTime(), monitor: monitor, prober: peer}
}

// getAge is time.Since, except that it includes a suspend, which only the wall clock counts.
func getAge(past time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(past), now.Round(0).Sub(past))
}

func (a arrival) getRoundTrip() time.Duration { return min(a.monitor.GetRoundTrip(), maxRoundTrip) }

// getAnswerTimeout returns the time within which a probe is answered if nothing is lost or queued.
func getAnswerTimeout(roundTrip time.Duration) time.Duration { return roundTrip*3/2 + answerMargin }

// checkWrite returns an error if the sender of request may have given it up, and have written the key since.
func (a arrival) checkWrite(ctx context.Context, request *api.Request) (err error) {
	deadline := a.earliestTime.Add(min(cmp.Or(a.timeout, maxWriteDelay), maxWriteDelay))
	if callDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callDeadline.Before(deadline) {
		deadline = callDeadline
	}
	// A renewal without a value overwrites nothing.
	if request.Operation != api.Operation_OPERATION_LEASE_RENEW || request.HasValue {
		err = a.waitForConfirmation(ctx, deadline)
	}
	switch {
	case time.Until(deadline) <= 0: // After a pause, the timer of ctx may not have fired yet.
		return errCallExpired
	case a.monitor.HasHungUp() || ctx.Err() != nil:
		return errCallerGone
	default:
		return err
	}
}

// waitForConfirmation returns nil once only a very recent cancellation of the call can still be in transit.
func (a arrival) waitForConfirmation(ctx context.Context, deadline time.Time) error {
	startedAt, roundTrip := time.Now(), a.getRoundTrip()
	timeout := cmp.Or(a.timeout, assumedTimeout+roundTrip)
	a.prober.scheduleProbes(timeout, roundTrip)
	for hasWaited := false; ; hasWaited = true {
		// maxAge grows during the wait, so that the fourth answer suffices if all are equally slow.
		maxAge := getAnswerTimeout(roundTrip) + time.Since(startedAt)/4
		if getAge(a.sentAfter) < timeout {
			maxAge += maxUnseenCancellationAge
		}
		confirmedAt := a.prober.getConfirmedTime()
		if age := getAge(confirmedAt); age <= maxAge {
			// The request's way to the node has taken half a round trip of its caller's timeout.
			// roundTrip can stem from a queue that has emptied, and age bounds the current one.
			if hasWaited && time.Until(deadline) <= min(roundTrip, age)/2 {
				return errCallExpired
			}
			return nil
		}
		waitContext, cancel := context.WithDeadlineCause(ctx, deadline, errCallExpired)
		err := cmp.Or(a.prober.waitForAnswer(waitContext, confirmedAt), context.Cause(waitContext))
		cancel()
		if err != nil {
			return err
		}
		roundTrip = a.getRoundTrip() // The answer can be its first sample.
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
	arrival := newArrival(connection.counted.monitor, connection.counted)
	return context.WithValue(ctx, streamStartKey{}, streamStart{arrival, time.Now()}), nil
}

func getStreamStart(ctx context.Context) streamStart {
	return ctx.Value(streamStartKey{}).(streamStart)
}
