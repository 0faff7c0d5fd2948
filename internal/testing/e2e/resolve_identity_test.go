package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
)

// putUntilUnknown returns the ID of a put that has applied, although its context has ended first.
func putUntilUnknown(ctx context.Context, t *testing.T, store *client.Client) client.WriteID {
	for index := 0; ; index++ {
		key := fmt.Sprint("jobs/{7}/", index)
		shortCtx, cancel := context.WithTimeout(ctx, time.Duration(1+index%100)*20*time.Microsecond)
		_, err := store.Put(shortCtx, key, nil)
		cancel()
		_, readErr := store.Get(ctx, key)
		if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown && readErr == nil {
			return unknown.Write
		}
		check(t, ctx.Err())
	}
}

func TestResolveUnderAnotherIdentityIsUnknown(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	worker := cluster.issue("worker", "--role", "client", "--write", "jobs/")
	write := putUntilUnknown(cluster.ctx, t, worker.client)
	if _, err := cluster.issue("scheduler", "--role", "admin").client.Resolve(cluster.ctx, write); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNeverApplied) {
		t.Errorf("Resolve under another name: error %v, expected only ErrUnknown", err)
	}
	sameName := cluster.issue("worker", "--role", "client", "--write", "jobs/").client
	_, err := sameName.Resolve(cluster.ctx, write)
	check(t, err)
	write.Sequence += 1 << 40
	if _, err := sameName.Resolve(cluster.ctx, write); !errors.Is(err, client.ErrNeverApplied) {
		t.Errorf("Resolve of an unsent write under the writer's name: error %v, expected ErrNeverApplied", err)
	}
}
