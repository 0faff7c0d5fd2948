package backup

import (
	"context"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/wire"
)

// RestoreCaller sends request to the controller of a cluster that was bootstrapped with --await-restore.
type RestoreCaller func(request *wire.RestoreRequest) error

// restoreRequester marks each request as part of an awaited restore.
type restoreRequester struct{ store fanout.Requester }

func (r restoreRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	request.IsRestore = true
	return r.store.Do(ctx, request)
}

// WriteAwaited writes the backup's records into a cluster that awaits its restore, and so has no other writer.
// All its later versions exceed versionFloor. After an error, a further call continues.
func (f *File) WriteAwaited(ctx context.Context, store fanout.Requester, call RestoreCaller, versionFloor uint64) error {
	if err := call(&wire.RestoreRequest{BackupChecksum: f.checksum[:]}); err != nil {
		return err
	}
	store = restoreRequester{store}
	if err := f.raiseVersions(ctx, store, versionFloor); err != nil {
		return err
	}
	return f.writeRecords(ctx, store)
}

// DeclareSuccessor follows WriteAwaited. The cluster then serves clients, those of the backup's cluster, of its
// predecessors and of otherPredecessors included, and grants leases after leaseDelayMs.
func (f *File) DeclareSuccessor(call RestoreCaller, otherPredecessors []uint64, leaseDelayMs uint64) error {
	predecessors := slices.Concat([]uint64{f.ClusterID}, otherPredecessors, f.predecessors)
	predecessors = predecessors[:min(len(predecessors), max(api.MaxPredecessorCount, 1+len(otherPredecessors)))]
	return call(&wire.RestoreRequest{
		BackupChecksum: f.checksum[:], IsWritten: true, LeaseDelayMs: leaseDelayMs,
		PredecessorClusterIds: predecessors,
	})
}
