package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

// readNamespaces returns the records for the namespaces of a partition, and a version that no revision in them exceeds.
func readNamespaces(ctx context.Context, store fanout.Requester, send fanout.Sender) (records []*api.Record, highestVersion uint64, _ error) {
	descriptions, err := namespace.ListPartition(send)
	if err != nil {
		return nil, 0, err
	}
	for _, description := range descriptions {
		parts, version, err := exportNamespace(ctx, namespace.NewHandle(store, description.Name))
		if err != nil {
			return nil, 0, fmt.Errorf("read namespace %q: %w", description.Name, err)
		}
		highestVersion = max(highestVersion, version)
		for _, part := range parts {
			record := &api.Record{Key: []byte(description.Name)}
			for _, lease := range part.Leases {
				record.TtlMs = max(record.TtlMs, uint32(lease.TtlSeconds*1000))
			}
			if record.NamespacePart, err = part.MarshalVT(); err != nil {
				return nil, 0, err
			}
			records = append(records, record)
		}
	}
	return records, highestVersion, nil
}

// exportNamespace returns no part for a namespace that has been deleted. If a compaction overtakes the pages, it reads a
// snapshot, which also has the history, and takes space in the owner.
func exportNamespace(ctx context.Context, handle *namespace.Handle) (parts []*wire.NamespaceRestore, version uint64, err error) {
	for range maxReadCount {
		parts, version, err = handle.Export(ctx)
		if namespace.GetFailure(err) != wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED {
			break
		}
		// An owner of release 0.4.0 rejects this request.
		if snapshot, readErr := handle.ReadSnapshot(ctx); readErr == nil {
			parts, version, err = snapshot.Export(ctx)
			break
		} else if !errors.Is(readErr, client.ErrHistoryLost) && !errors.Is(readErr, client.ErrInvalid) {
			return nil, 0, readErr
		}
	}
	if namespace.GetFailure(err) == wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE {
		return nil, 0, nil
	}
	return parts, version, err
}

func restoreNamespacePart(ctx context.Context, store fanout.Requester, record *api.Record) error {
	part := new(wire.NamespaceRestore)
	if err := part.UnmarshalVTUnsafe(record.NamespacePart); err != nil {
		return fmt.Errorf("%w: namespace %.100q: %w", ErrDamaged, record.Key, err)
	}
	_, err := namespace.NewHandle(store, string(record.Key)).Write(ctx, &wire.NamespaceWrite{Restore: part})
	return err
}

// checkNoNamespace returns ErrNotEmpty if store's cluster has a namespace.
func checkNoNamespace(ctx context.Context, store fanout.Requester) error {
	descriptions, err := namespace.List(ctx, store)
	if err == nil && len(descriptions) > 0 {
		err = fmt.Errorf("%w: it has the namespace %q; restore into a new cluster", ErrNotEmpty, descriptions[0].Name)
	}
	return err
}
