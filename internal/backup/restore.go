package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/ids"
)

const (
	// markerKey exists while a restore is incomplete. Its value is the backup's checksum.
	markerKey  = "epochkv/restore-in-progress"
	lockPrefix = "epochkv/restore-lock/"
	// versionJump exceeds the number of versions that a partition can have issued after the backup.
	versionJump = 1 << 40
	// floorStep is the unit to which a floor rounds the backup's highest version up. It is small enough that
	// tokens stay below 2^53, and so exact as floating-point numbers, for many successive restores.
	floorStep = 1 << 48
	// floorOriginMicroseconds is the start of 2027, which precedes every release.
	floorOriginMicroseconds = 1_798_761_600_000_000

	maxBatchLength = 8192
	maxBatchBytes  = 8 << 20
)

// ErrNotEmpty reports a cluster that holds anything but an incomplete restore of the same backup.
var ErrNotEmpty = errors.New("the cluster is not empty")

// ErrIncomplete reports a restore that has failed after it may have changed the cluster.
var ErrIncomplete = errors.New("the restore is incomplete, and continues if repeated")

// GetVersionFloor returns a version that the backup's cluster has not reached at the time now. It grows by one each
// microsecond, and is the same for all backups of a cluster, so that it also stays ahead of each earlier restore of one.
func (s Summary) GetVersionFloor(now time.Time) uint64 {
	origin := min(floorOriginMicroseconds, s.StartedAt.UnixMicro())
	elapsed := max(now.UnixMicro(), s.StartedAt.UnixMicro()) - origin
	return (s.HighestVersion/floorStep+1)*floorStep + versionJump + uint64(elapsed)
}

// SetTargetVersion prepares a restore into a cluster at version. It fails if that cluster would reject the backup's fences.
func (f *File) SetTargetVersion(version ids.ClusterVersion) error {
	if f.hasFence && version < ids.ClusterVersion2 {
		return fmt.Errorf("the backup holds a fence, which needs cluster version %d: upgrade every server first", ids.ClusterVersion2)
	}
	f.mayOmitIdempotencyKeys = version < ids.ClusterVersion3
	return nil
}

// Restore writes the backup's records into store's empty cluster, all of whose later versions exceed versionFloor.
// A lease gets a new token and a full TTL. After an error, a further call continues the restore.
func (f *File) Restore(ctx context.Context, store *client.Client, versionFloor uint64) error {
	if err := f.CheckTarget(ctx, store); err != nil {
		return err
	}
	if err := f.raiseVersions(ctx, store, versionFloor); err != nil {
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

// CheckTarget returns the error with which Restore would reject store's cluster before it changes anything.
func (f *File) CheckTarget(ctx context.Context, store *client.Client) error {
	_, err := checkTarget(ctx, store, hex.EncodeToString(f.checksum[:]))
	return err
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
	return false, err
}

func (f *File) raiseVersions(ctx context.Context, store fanout.Requester, versionFloor uint64) error {
	_, err := fanout.VisitPartitions(ctx, store, 1, func(send fanout.Sender) error {
		_, err := send(&api.Request{
			Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: versionFloor, IsVersionFloorCommitted: f.IsVersionFloorCommitted,
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: raise versions above %d: %w", ErrIncomplete, versionFloor, err)
	}
	return nil
}

func (f *File) writeRecords(ctx context.Context, store fanout.Requester) error {
	var batch []*api.Record
	batchBytes := 0
	err := f.visitRecords(func(record *api.Record) error {
		batch, batchBytes = append(batch, record), batchBytes+record.SizeVT()
		if len(batch) < maxBatchLength && batchBytes < maxBatchBytes {
			return nil
		}
		err := f.writeBatch(ctx, store, batch)
		batch, batchBytes = batch[:0], 0
		return err
	})
	if err == nil {
		err = f.writeBatch(ctx, store, batch)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return nil
}

// newCreation returns a write of record that applies only if its key is absent, or its fence is not higher.
func newCreation(record *api.Record) *api.Request {
	if record.IdempotencyHash != nil {
		return &api.Request{Operation: api.Operation_OPERATION_IDEMPOTENCY_RESTORE, Key: record.Key, IdempotencyHash: *record.IdempotencyHash}
	}
	if record.Fence != nil {
		transaction := &api.Transaction{Conditions: []*api.Condition{{Key: record.Key, Fence: record.Fence}}}
		return &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: transaction}
	}
	if record.Token != 0 {
		return &api.Request{
			Operation: api.Operation_OPERATION_LEASE_ACQUIRE,
			Key:       record.Key, Value: record.Value, Holder: record.Holder, TtlMs: record.TtlMs,
		}
	}
	return &api.Request{Operation: api.Operation_OPERATION_PUT, Key: record.Key, Value: record.Value, IfAbsent: true}
}

// writeBatch accepts keys that exist, which an earlier attempt of the restore has written.
func (f *File) writeBatch(ctx context.Context, store fanout.Requester, batch []*api.Record) error {
	var omittedKeyCount atomic.Int64
	defer func() { f.OmittedKeyCount += omittedKeyCount.Load() }()
	group, ctx := errgroup.WithContext(ctx)
	for _, record := range batch {
		group.Go(func() error {
			request := newCreation(record)
			response, err := store.Do(ctx, request)
			if isConflict(err) && request.Transaction == nil && cmp.Or(response.GetToken(), response.GetVersion()) <= f.AboveVersion {
				err = rewriteRecord(ctx, store, request.Key)
				if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrLeaseLost) {
					_, err = store.Do(ctx, newCreation(record)) // The lease has ended meanwhile.
				}
			}
			if f.mayOmitIdempotencyKeys && request.Operation == api.Operation_OPERATION_IDEMPOTENCY_RESTORE && errors.Is(err, client.ErrInvalid) {
				omittedKeyCount.Add(1)
				return nil // The restore is the way back to an earlier release.
			}
			if err != nil && !isConflict(err) {
				return fmt.Errorf("key %.100q: %w", request.Key, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func isConflict(err error) bool {
	return errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrLeaseHeld)
}

// rewriteRecord gives the record of key a new version, and a new token if it is a lease.
func rewriteRecord(ctx context.Context, store fanout.Requester, key []byte) error {
	current, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key})
	if err != nil {
		return err
	}
	request := newCreation(&api.Record{Key: key, Value: current.Value, Token: current.Token, Holder: current.Holder, TtlMs: current.TtlMs})
	if current.Token == 0 {
		request.IfAbsent, request.IfVersion = false, current.Version
	} else if _, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: key, Token: current.Token, IsImmediate: true}); err != nil {
		return err
	}
	_, err = store.Do(ctx, request)
	return err
}
