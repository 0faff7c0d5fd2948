package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/client"
)

// minTokenCheckInterval limits the reads of each holder of a shared key whose holders change often.
const minTokenCheckInterval = 100 * time.Millisecond

// watchForRevocation calls handleLoss when the key no longer has the token of lease. If the watch fails, the next renewal
// still shows that, up to a quarter of the TTL later.
func watchForRevocation(ctx context.Context, store *client.Client, lease *client.Lease, handleLoss func(cause error)) {
	waitForLoss := waitForExclusiveLoss
	if lease.IsShared() {
		waitForLoss = waitForSharedLoss
	}
	if waitForLoss(ctx, store, lease) {
		handleLoss(fmt.Errorf("%w: token %d has been revoked or released", client.ErrLeaseLost, lease.Token()))
	}
}

func waitForExclusiveLoss(ctx context.Context, store *client.Client, lease *client.Lease) (isLost bool) {
	for holder, err := range store.NewElection(lease.Key()).Observe(ctx) {
		if err == nil && holder.Token != lease.Token() {
			return true
		}
	}
	return false
}

// waitForSharedLoss starts a new watch after each failure, until ctx ends.
func waitForSharedLoss(ctx context.Context, store *client.Client, lease *client.Lease) (isLost bool) {
	for !errors.Is(checkTokenAfterEvents(ctx, store, lease), client.ErrLeaseLost) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(minTokenCheckInterval):
		}
	}
	return true
}

// checkTokenAfterEvents returns the first error of a check or of the watch. The events of a shared key name no token.
func checkTokenAfterEvents(ctx context.Context, store *client.Client, lease *client.Lease) error {
	watcher, err := store.Watch(ctx, lease.Key(), client.WatchOptions{SkipRenewals: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		if _, err := store.Commit(ctx, client.NewTransaction().IfToken(lease.Key(), lease.Token()).Get(lease.Key())); err != nil {
			return err
		}
		time.Sleep(minTokenCheckInterval)
		if _, err := watcher.Next(ctx); err != nil {
			return err
		}
	}
}
