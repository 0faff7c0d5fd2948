package recipes

import (
	"context"
	"errors"

	"github.com/epochkv/epochkv/client"
)

// JobQueue hands unowned jobs to idle workers, in first-come order.
type JobQueue struct {
	Store *client.Client
	// DispatchKey is the lock on which the idle workers wait. Only its holder looks for a job, so no two compete for one.
	DispatchKey string
	// Prefix covers the keys of all jobs and their leases.
	Prefix string
	// GetLeaseKey returns the key of the lease if key is that of an unfinished job, and otherwise "".
	GetLeaseKey func(key string) string
}

// ClaimAny waits until the caller holds the lease of some unfinished job. To finish the job, delete its key, and then
// release the lease.
func (q JobQueue) ClaimAny(ctx context.Context, options client.LeaseOptions) (*client.Lease, error) {
	dispatch, err := q.Store.Lock(ctx, q.DispatchKey, options)
	if err != nil {
		return nil, err
	}
	defer dispatch.Release(context.WithoutCancel(ctx)) //nolint:errcheck // It is released later, or expires.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(dispatch.Context(), func() { cancel(dispatch.Err()) })()
	for {
		list, err := q.Store.List(ctx, q.Prefix, client.ListOptions{KeysOnly: true})
		if err != nil {
			return nil, err
		}
		if lease, err := q.claimListed(ctx, list.Records, options); lease != nil || err != nil {
			return lease, err
		}
		if err := WaitForChange(ctx, q.Store, q.Prefix, list.Cursor); err != nil {
			return nil, err
		}
	}
}

// claimListed returns nil if every job in records has a holder or is finished.
func (q JobQueue) claimListed(ctx context.Context, records []client.Record, options client.LeaseOptions) (*client.Lease, error) {
	isHeld := map[string]bool{}
	for _, record := range records {
		isHeld[record.Key] = record.Token != 0
	}
	for _, record := range records {
		if key := q.GetLeaseKey(record.Key); key != "" && !isHeld[key] {
			if lease, err := q.claimJob(ctx, record.Key, key, options); lease != nil || err != nil {
				return lease, err
			}
		}
	}
	return nil, nil
}

// claimJob returns nil if the job has a holder or is finished. A list is no snapshot, so only a read under the lease
// shows that the previous holder has not finished the job.
func (q JobQueue) claimJob(ctx context.Context, jobKey, leaseKey string, options client.LeaseOptions) (*client.Lease, error) {
	lease, err := q.Store.TryLock(ctx, leaseKey, options)
	if err == nil {
		if _, err = q.Store.Get(ctx, jobKey); err == nil {
			return lease, nil
		}
		_ = lease.Release(context.WithoutCancel(ctx)) // After a failure it is released later, or expires.
	}
	if errors.Is(err, client.ErrLeaseHeld) || errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return nil, err
}

// WaitForChange returns once a key under prefix may have changed its value or its holder after cursor.
func WaitForChange(ctx context.Context, store *client.Client, prefix string, cursor client.Cursor) error {
	watcher, err := store.Watch(ctx, prefix, client.WatchOptions{Prefix: true, SkipRenewals: true, After: cursor})
	if err == nil {
		defer watcher.Close()
		_, err = watcher.Next(ctx)
	}
	if errors.Is(err, client.ErrHistoryLost) {
		return nil // The caller lists again.
	}
	return err
}
