package kubernetes_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/kubernetes"
)

func TestTermNeedsOnlyThePartitionOfItsKey(t *testing.T) {
	issue := xfail.MarkIntermittent(t)
	cluster := epochkvtest.StartWithOptions(t, epochkvtest.Options{NodeCount: 5, PartitionCount: 16})
	cluster.KillNode("n1")
	cluster.KillNode("n2")
	var group sync.WaitGroup
	for index := range 32 {
		store := cluster.NewClient()
		group.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			lock, source := kubernetes.NewLock(store, fmt.Sprint("elections/", index), "a"), &offsetSource{}
			lock.SetClockSource(source)
			if !apierrors.IsConflict(lock.Create(ctx, newLeaderRecord())) {
				return // The key's own partition has no quorum.
			}
			source.offset = time.Hour
			if err := lock.Update(ctx, newLeaderRecord()); err != nil {
				issue.Errorf("no term starts on %s, whose partition serves: %v", lock.Describe(), err)
			}
		})
	}
	group.Wait()
}
