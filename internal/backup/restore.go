package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	maxBatchLength = 8192
	maxBatchBytes  = 8 << 20
)

// ErrNotEmpty reports a cluster that holds anything but an incomplete restore of the same backup.
var ErrNotEmpty = errors.New("the cluster is not empty")

// ErrIncomplete reports a restore that has failed after it may have changed the cluster.
var ErrIncomplete = errors.New("the restore is incomplete, and continues if repeated")

// RestoreCaller sends request to the controller.
type RestoreCaller func(request *wire.RestoreRequest) (*wire.AdminReply, error)

// CheckClock returns an error if the backup began after now. One of the two clocks is then wrong.
func (s Summary) CheckClock(now time.Time) error {
	if now.Add(ids.MaxCommandClockError).Before(s.StartedAt) {
		return fmt.Errorf("the backup began at %s, but this machine's clock shows %s: correct the clock, or pass --above-version "+
			"with a number above every version and fencing token issued so far", s.StartedAt.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

func raiseVersions(ctx context.Context, store fanout.Requester, versionFloor, leaseDelayMs uint64) error {
	_, err := fanout.VisitPartitions(ctx, store, 1, func(send fanout.Sender) error {
		_, err := send(&api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: versionFloor, LeaseDelayMs: &leaseDelayMs})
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
		if !isRestorable(record) { // The command of release 0.3.0 has saved such records.
			return nil
		}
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
	group, ctx := errgroup.WithContext(ctx)
	for _, record := range batch {
		group.Go(func() error {
			if record.NamespacePart != nil {
				return restoreNamespacePart(ctx, store, record)
			}
			request := newCreation(record)
			response, err := store.Do(ctx, request)
			if isConflict(err) && request.Transaction == nil && cmp.Or(response.GetToken(), response.GetVersion()) <= f.aboveVersion {
				err = rewriteRecord(ctx, store, request.Key)
				if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrLeaseLost) {
					_, err = store.Do(ctx, newCreation(record)) // The lease has ended meanwhile.
				}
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
