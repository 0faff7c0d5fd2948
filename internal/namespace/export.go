package namespace

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxPartLeaseCount bounds the leases in a part without keys.
const maxPartLeaseCount = 4096

// Export returns the parts that restore the namespace's keys as they were at one revision, and a version of its partition
// that is at least that revision. It fails with NAMESPACE_FAILURE_COMPACTED if that revision is compacted meanwhile.
func (h *Handle) Export(ctx context.Context) (parts []*wire.NamespaceRestore, version uint64, _ error) {
	start, err := h.ReadHead(ctx)
	if err != nil {
		return nil, 0, err
	}
	var keyCount uint64
	scan := &wire.NamespaceScan{Keys: &wire.KeyRange{End: []byte{0}}, Revision: start.Revision, Limit: math.MaxInt64}
	for scan != nil {
		page, err := h.Scan(ctx, scan)
		if err != nil {
			return nil, 0, err
		}
		for _, key := range page.Keys {
			keyCount++
			key.Sequence = keyCount
		}
		parts, scan = append(parts, &wire.NamespaceRestore{Keys: page.Keys}), page.Remainder
	}
	listed, err := h.ListLeases(ctx, nil)
	if err != nil {
		return nil, 0, err
	}
	addLeasesOfKeys(parts, listed.Leases)
	for leases := range slices.Chunk(listed.Leases, maxPartLeaseCount) {
		parts = append(parts, &wire.NamespaceRestore{Leases: leases})
	}
	for _, part := range parts {
		part.Settings, part.KeyCount = start.Head.Settings, keyCount
	}
	return parts, start.CommitVersion, nil
}

// addLeasesOfKeys gives each part the leases of its keys. One that has ended since the keys were read gets the lowest TTL.
func addLeasesOfKeys(parts []*wire.NamespaceRestore, leases []*wire.NamespaceLease) {
	ttlByID := map[int64]int64{}
	for _, lease := range leases {
		ttlByID[lease.Id] = lease.TtlSeconds
	}
	for _, part := range parts {
		isAdded := map[int64]bool{0: true}
		for _, key := range part.Keys {
			if !isAdded[key.Lease] {
				isAdded[key.Lease] = true
				part.Leases = append(part.Leases, &wire.NamespaceLease{Id: key.Lease, TtlSeconds: cmp.Or(ttlByID[key.Lease], mvcc.MinTTLSeconds)})
			}
		}
	}
}
