package backup

import (
	"context"
	"fmt"

	"github.com/epochkv/epochkv/api"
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

// exportNamespace returns no part for a namespace that has been deleted.
func exportNamespace(ctx context.Context, handle *namespace.Handle) (parts []*wire.NamespaceRestore, version uint64, err error) {
	for range maxReadCount {
		parts, version, err = handle.Export(ctx)
		if failure := namespace.GetFailure(err); failure == wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE {
			return nil, 0, nil
		} else if failure != wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED {
			break
		}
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
