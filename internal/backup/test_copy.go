package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// markerKey exists while a test copy is incomplete. Its value is the backup's checksum.
	markerKey  = "epochkv/restore-in-progress"
	lockPrefix = "epochkv/restore-lock/"
)

// MakeTestCopy is Restore above the version floor that the controller chooses.
func (f *File) MakeTestCopy(ctx context.Context, store *client.Client, call RestoreCaller, recovery *wire.Recovery) (versionFloor uint64, _ error) {
	reply, err := call(&wire.RestoreRequest{IsTestCopy: true, HighestVersion: f.HighestVersion, Recovery: recovery})
	if err != nil {
		return 0, err
	}
	f.aboveVersion = recovery.AboveVersion
	return reply.VersionFloor, f.Restore(ctx, store, reply.VersionFloor)
}

// Restore writes the backup's records into store's empty cluster, all of whose later versions exceed versionFloor.
// A lease gets a new token and a full TTL. After an error, a further call continues the restore.
func (f *File) Restore(ctx context.Context, store *client.Client, versionFloor uint64) error {
	if _, err := checkTarget(ctx, store, hex.EncodeToString(f.checksum[:])); err != nil {
		return err
	}
	if err := raiseVersions(ctx, store, versionFloor, 0); err != nil {
		return err
	}
	// Without the lock, a paused restore could bring back a key that a client has deleted after another has completed.
	lockKey := getLockKey(hex.EncodeToString(f.checksum[:]))
	lease, err := store.Lock(ctx, lockKey, client.LeaseOptions{})
	if err != nil {
		return fmt.Errorf("%w: lock %q: %w", ErrIncomplete, lockKey, err)
	}
	defer func() { _ = lease.Release(context.WithoutCancel(ctx)) }() // It also expires.
	return f.restoreUnderLease(ctx, store, leasedRequester{store, lease})
}

// getLockKey returns the key that the writing restore holds. No backup contains its own checksum, and so that key.
func getLockKey(checksum string) string { return lockPrefix + checksum }

func (f *File) restoreUnderLease(ctx context.Context, store *client.Client, leased leasedRequester) error {
	checksum := hex.EncodeToString(f.checksum[:])
	isContinued, err := checkTarget(ctx, store, checksum)
	if err != nil {
		return err
	}
	if !isContinued {
		if _, err := leased.Do(ctx, newCreation(&api.Record{Key: []byte(markerKey), Value: []byte(checksum)})); err != nil {
			return fmt.Errorf("%w: create key %q: %w", ErrIncomplete, markerKey, err)
		}
	}
	if err := f.writeRecords(ctx, leased); err != nil {
		return err
	}
	if _, err := store.Delete(ctx, markerKey); err != nil && !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("%w: every record is restored, but key %q may remain: %w", ErrIncomplete, markerKey, err)
	}
	return nil
}

// leasedRequester sends no attempt of a request after the deadline that lease had at the request's start.
type leasedRequester struct {
	store fanout.Requester
	lease *client.Lease
}

func (r leasedRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	if err := r.lease.Err(); err != nil {
		return nil, fmt.Errorf("the restore's lock: %w", err)
	}
	ctx, cancel := context.WithDeadline(ctx, r.lease.Deadline())
	defer cancel()
	return r.store.Do(ctx, request)
}

// checkTarget succeeds if the cluster is empty, or holds an incomplete restore of the backup with checksum.
func checkTarget(ctx context.Context, store *client.Client, checksum string) (isContinued bool, _ error) {
	marker, err := store.Get(ctx, markerKey)
	switch {
	case err == nil && string(marker.Value) == checksum:
		return true, nil
	case err == nil:
		return false, fmt.Errorf("%w: it holds an incomplete restore of another backup, with checksum %.64q", ErrNotEmpty, marker.Value)
	case !errors.Is(err, client.ErrNotFound):
		return false, err
	}
	list, err := store.List(ctx, "", client.ListOptions{Limit: 2, KeysOnly: true})
	list.Records = slices.DeleteFunc(list.Records, func(record client.Record) bool { return record.Key == getLockKey(checksum) })
	if err == nil && len(list.Records) > 0 {
		err = fmt.Errorf("%w: it has the key %.100q; restore into a new cluster", ErrNotEmpty, list.Records[0].Key)
	}
	if err == nil {
		err = checkNoNamespace(ctx, store)
	}
	return false, err
}
