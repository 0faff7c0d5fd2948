package kubernetes_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/kubernetes"
)

func TestTermNeedsOnlyThePartitionOfItsKey(t *testing.T) {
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
			source.offset = takeoverDelay
			// A failover can have taken nearly all of the timeout of ctx.
			updateCtx, cancelUpdate := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancelUpdate()
			if err := lock.Update(updateCtx, newLeaderRecord()); err != nil {
				t.Errorf("no term starts on %s, whose partition serves: %v", lock.Describe(), err)
			}
		})
	}
	group.Wait()
}

// sharesFencePartition also checks that the fence's key is valid, and needs no further permission.
func sharesFencePartition(t *testing.T, electionKey string) bool {
	fenceKey := kubernetes.GetDurationKey(electionKey)
	if !strings.HasPrefix(fenceKey, electionKey+"/") || len(fenceKey) > api.MaxKeyBytes {
		t.Errorf("the fence of %.40q is %.80q with %d bytes, expected a valid key below it", electionKey, fenceKey, len(fenceKey))
	}
	return routing.HashKey([]byte(fenceKey)) == routing.HashKey([]byte(electionKey))
}

func TestFenceIsInThePartitionOfItsKey(t *testing.T) {
	for _, electionKey := range []string{"elections/scheduler", "{scheduler}/leader", strings.Repeat("k", 2039)} {
		if !sharesFencePartition(t, electionKey) {
			t.Errorf("the fence of %.40q has another hash, expected the same", electionKey)
		}
	}
}

func TestFenceIsInThePartitionOfAKeyThatCannotBeATag(t *testing.T) {
	issue := xfail.Mark(t)
	for _, electionKey := range []string{"a{", "a}", "a{}", strings.Repeat("k", 2040)} {
		if !sharesFencePartition(t, electionKey) {
			issue.Errorf("the fence of %.40q has another hash, expected the same", electionKey)
		}
	}
}
