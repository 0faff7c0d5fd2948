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
