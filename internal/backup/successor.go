package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/wire"
)

// restoreRequester marks each request as part of an awaited restore.
type restoreRequester struct{ store fanout.Requester }

func (r restoreRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	request.IsRestore = true
	return r.store.Do(ctx, request)
}

// ReplaceCluster writes the backup's records into a cluster that awaits its restore, and so has no other writer. That cluster
// then serves clients, those of the backup's cluster, of its predecessors and of otherPredecessors included. It raises the
// fields of recovery to the highest that any command has stated. After an error, a further call continues.
func (f *File) ReplaceCluster(ctx context.Context, store fanout.Requester, call RestoreCaller, recovery *wire.Recovery,
	otherPredecessors []uint64,
) (versionFloor uint64, _ error) {
	predecessors := slices.Concat([]uint64{f.ClusterID}, otherPredecessors, f.predecessors)
	predecessors = predecessors[:min(len(predecessors), max(api.MaxPredecessorCount, 1+len(otherPredecessors)))]
	reply, err := call(&wire.RestoreRequest{
		BackupChecksum: f.checksum[:], HighestVersion: f.HighestVersion, Recovery: recovery, PredecessorClusterIds: predecessors,
	})
	if err != nil {
		return 0, err
	}
	state := reply.GetStatus().GetRestore()
	recovery.LeaseDelayMs, recovery.AboveVersion = state.GetLeaseDelayMs(), state.GetAboveVersion()
	f.aboveVersion, store = recovery.AboveVersion, restoreRequester{store}
	if err := raiseVersions(ctx, store, reply.VersionFloor, recovery.LeaseDelayMs); err != nil {
		return 0, err
	}
	if err := f.writeRecords(ctx, store); err != nil {
		return 0, err
	}
	if _, err := call(&wire.RestoreRequest{BackupChecksum: f.checksum[:], IsWritten: true, Recovery: recovery}); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return reply.VersionFloor, nil
}
