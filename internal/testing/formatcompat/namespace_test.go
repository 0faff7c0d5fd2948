package formatcompat

import (
	"math"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// namespaceName is not in delayedPartition, whose version jumps would compact it.
	namespaceName = "patroni"
	// deletedNamespaceName is in a partition without a jump, so only its deletion mark raises its next first revision.
	deletedNamespaceName = "removed"
)

func (c *cluster) writeToNamespace(name string, write *wire.NamespaceWrite) *namespace.Result {
	c.t.Helper()
	result, err := namespace.NewHandle(c.client, name).Write(c.ctx, write)
	check(c.t, err)
	return result
}

func (c *cluster) createNamespace(name string) *wire.NamespaceHead {
	return c.writeToNamespace(name, &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 20, RetainedRevisionCount: 1000}}).Head
}

func (c *cluster) commitToNamespace(operations ...*wire.NamespaceOperation) (revision int64) {
	return c.writeToNamespace(namespaceName, &wire.NamespaceWrite{Transaction: &wire.NamespaceTransaction{Success: operations}}).Revision
}

func newNamespacePut(key, value string, lease int64) *wire.NamespaceOperation {
	return &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: []byte(key), Value: []byte(value), Lease: lease}}
}

// createNamespaces leaves a deletion mark, and a namespace that has been compacted and swept.
func (c *cluster) createNamespaces() {
	id := c.createNamespace(deletedNamespaceName).Id
	c.writeToNamespace(deletedNamespaceName, &wire.NamespaceWrite{IsDeletion: true})
	check(c.t, namespace.NewHandle(c.client, deletedNamespaceName).WaitForRemoval(c.ctx, id))

	c.createNamespace(namespaceName)
	c.commitToNamespace(newNamespacePut("compacted", "old", 0))
	revision := c.commitToNamespace(newNamespacePut("compacted", "new", 0))
	c.writeToNamespace(namespaceName, &wire.NamespaceWrite{CompactRevision: &revision})
	check(c.t, namespace.NewHandle(c.client, namespaceName).WaitForSweep(c.ctx, revision))
}

// writeNamespace stores a lease with a key, a key with two versions, and a tombstone.
func (c *cluster) writeNamespace(generation string) {
	lease := &wire.NamespaceLease{Id: int64(len(generation)), TtlSeconds: int64(api.MaxTTL.Seconds())}
	c.writeToNamespace(namespaceName, &wire.NamespaceWrite{Grant: lease})
	c.commitToNamespace(newNamespacePut(generation+"/leader", "a", lease.Id),
		newNamespacePut(generation+"/config", "old", 0), newNamespacePut(generation+"/deleted", "", 0))
	c.commitToNamespace(newNamespacePut(generation+"/config", "new", 0),
		&wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{Keys: &wire.KeyRange{Key: []byte(generation + "/deleted")}}})
}

type namespaceState struct {
	Head   *wire.NamespaceHead
	Leases []*wire.NamespaceLease
	// Revisions holds the keys at each revision from the compacted one on, and Events the changes between them.
	Revisions [][]*wire.KeyVersion
	Events    []*wire.NamespaceEvent
}

func readNamespace(t *testing.T, store *client.Client) (state namespaceState) {
	handle, allKeys := namespace.NewHandle(store, namespaceName), &wire.KeyRange{End: []byte{0}}
	result, err := handle.ReadHead(t.Context())
	check(t, err)
	state.Head = result.Head
	for revision := state.Head.CompactRevision; revision <= state.Head.Revision; revision++ {
		page, err := handle.Scan(t.Context(), &wire.NamespaceScan{Keys: allKeys, Revision: revision, Limit: math.MaxInt64})
		check(t, err)
		state.Revisions = append(state.Revisions, page.Keys)
	}
	result, err = handle.Watch(t.Context(), &wire.NamespaceWatch{Keys: allKeys, FirstRevision: state.Head.CompactRevision + 1}, 0)
	check(t, err)
	state.Events = result.Events
	result, err = handle.ListLeases(t.Context(), nil)
	check(t, err)
	for _, listed := range result.Leases {
		described, err := handle.Read(t.Context(), &wire.NamespaceRead{Lease: &listed.Id, WithLeaseKeys: true})
		check(t, err)
		described.Leases[0].RemainingSeconds = 0
		state.Leases = append(state.Leases, described.Leases[0])
	}
	return state
}

func (c *cluster) checkDeletedNamespace() {
	if head := c.createNamespace(deletedNamespaceName); head.Revision <= 1 {
		c.t.Errorf("namespace %q starts again at revision %d, expected one above 1", deletedNamespaceName, head.Revision)
	}
}

// checkRestoredNamespace compares store with the last revision of the fixture in directory.
func checkRestoredNamespace(t *testing.T, store *client.Client, directory string) {
	restored, expected := readNamespace(t, store), readStoredState(t, directory).Namespace
	keys, expectedKeys := restored.Revisions[0], expected.Revisions[len(expected.Revisions)-1]
	for _, key := range append(keys, expectedKeys...) {
		key.Sequence = 0 // A backup renumbers the changes.
	}
	expectSameJSON(t, "restored keys", keys, expectedKeys)
	expectSameJSON(t, "restored leases", restored.Leases, expected.Leases)
	expectSameJSON(t, "restored settings", restored.Head.Settings, expected.Head.Settings)
	if restored.Head.CompactRevision <= expected.Head.Revision {
		t.Errorf("restored compact revision %d, expected one above %d", restored.Head.CompactRevision, expected.Head.Revision)
	}
}
