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

func newLeaderRecord() resourcelock.LeaderElectionRecord {
	return resourcelock.LeaderElectionRecord{HolderIdentity: "a", LeaseDurationSeconds: 3600}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A release without an answer may have applied.
func TestTermEndsBeforeItsReleaseIsSent(t *testing.T) {
	store := epochkvtest.Start(t).Client
	lock := kubernetes.NewLock(store, key, "a")
	check(t, lock.CreateWithoutDelay(t.Context(), newLeaderRecord()))
	termCtx := lock.LimitToTerm(t.Context())
	store.Close()
	_ = lock.Update(t.Context(), resourcelock.LeaderElectionRecord{})
	if cause := context.Cause(termCtx); !errors.Is(cause, client.ErrLeaseLost) {
		t.Errorf("cause %v, expected %v", cause, client.ErrLeaseLost)
	}
}

func TestLeaderWhoseWorkHasEndedDoesNotRenew(t *testing.T) {
	for name, stopLeading := range map[string]func(*kubernetes.Lock, context.CancelFunc){
		"context": func(_ *kubernetes.Lock, cancel context.CancelFunc) { cancel() },
		"event":   func(lock *kubernetes.Lock, _ context.CancelFunc) { lock.RecordEvent("stopped leading") },
	} {
		t.Run(name, func(t *testing.T) {
			lock, source := kubernetes.NewLock(epochkvtest.Start(t).Client, key, "a"), &clocktest.Source{}
			lock.SetClockSource(source)
			check(t, lock.CreateWithoutDelay(t.Context(), newLeaderRecord()))
			electorCtx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			termCtx, token := lock.LimitToTerm(electorCtx), lock.GetToken()
			source.SimulateSuspend(time.Hour)
			<-termCtx.Done()
			if lock.Update(t.Context(), newLeaderRecord()) == nil {
				t.Fatal("the renewal has succeeded after the end of the term's context, expected an error")
			}
			stopLeading(lock, cancel)
			check(t, lock.Update(t.Context(), newLeaderRecord()))
			if err := lock.LimitToTerm(t.Context()).Err(); err != nil || lock.GetToken() <= token {
				t.Errorf("next term: error %v and token %d, expected one above %d", err, lock.GetToken(), token)
			}
		})
	}
}
