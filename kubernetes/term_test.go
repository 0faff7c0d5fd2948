package kubernetes_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/clock/clocktest"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/kubernetes"
)

func TestSuspendEndsTerm(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	lock, source := kubernetes.NewLock(epochkvtest.Start(t).Client, key, "a"), &clocktest.Source{}
	lock.SetClockSource(source)
	if err := lock.CreateWithoutDelay(ctx, resourcelock.LeaderElectionRecord{HolderIdentity: "a", LeaseDurationSeconds: 3600}); err != nil {
		t.Fatal(err)
	}
	termCtx := lock.LimitToTerm(ctx)
	if termCtx.Err() != nil {
		t.Fatalf("the term has ended before the suspend: %v", context.Cause(termCtx))
	}
	source.SimulateSuspend(time.Hour)
	<-termCtx.Done()
	if cause := context.Cause(termCtx); !errors.Is(cause, client.ErrLeaseUnconfirmed) {
		t.Errorf("cause %v, expected %v", cause, client.ErrLeaseUnconfirmed)
	}
}

func TestTermLastsForTheFractionOfItsLeaseDuration(t *testing.T) {
	issue := xfail.Mark(t)
	const duration, elapsed = 10900 * time.Millisecond, 10 * time.Second
	lock, source := kubernetes.NewLock(epochkvtest.Start(t).Client, key, "a"), &manualSource{}
	lock.SetClockSource(source)
	check(t, lock.CreateWithoutDelay(t.Context(), resourcelock.LeaderElectionRecord{HolderIdentity: "a", LeaseDurationSeconds: int(duration / time.Second)}))
	source.elapsed = elapsed
	if cause := context.Cause(lock.LimitToTerm(t.Context())); errors.Is(cause, client.ErrLeaseUnconfirmed) {
		issue.Errorf("the term has ended after %v of its LeaseDuration of %v", elapsed, duration)
	} else {
		check(t, cause)
	}
}
