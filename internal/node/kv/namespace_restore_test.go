package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// newLockedNamespace returns a namespace whose key "lock" has the revision 2 and the lease 1, with a TTL of an hour.
func newLockedNamespace(t *testing.T) namespaceOwner {
	o := newNamespaceOwner(t)
	o.write(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: 1, TtlSeconds: 3600}}, failureNone)
	o.write(newPutWrite("lock", "", 1), failureNone)
	return o
}

func newGuardedWrite(target wire.NamespaceComparison_Target, number int64) *wire.NamespaceWrite {
	write := newPutWrite("guarded", "", 0)
	write.Transaction.Comparisons = []*wire.NamespaceComparison{{Keys: &wire.KeyRange{Key: []byte("lock")}, Target: target, Number: number}}
	return write
}

func TestLeaseFromBeforeMissingWritesOnlyKeepsItsKeys(t *testing.T) {
	const failureNoLease = wire.NamespaceFailure_NAMESPACE_FAILURE_NO_LEASE
	restored := namespaceOwner{newTestOwner(t)}
	restored.call(&api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 100, LeaseDelayMs: new(uint64(0))}, statusOK)
	restored.write(&wire.NamespaceWrite{Restore: &wire.NamespaceRestore{
		Settings: &wire.NamespaceSettings{QuotaBytes: 1 << 30}, KeyCount: 1, Leases: []*wire.NamespaceLease{{Id: 1, TtlSeconds: 3600}},
		Keys: []*wire.KeyVersion{{Key: []byte("lock"), Version: 1, Sequence: 1, CreateRevision: 2, ModRevision: 2, Lease: 1}},
	}}, failureNone)
	survivor := newLockedNamespace(t).acceptLoss(time.Second).startLeaseDelay()
	survivor.advanceClock(time.Minute)
	for name, test := range map[string]struct {
		owner    namespaceOwner
		expected wire.NamespaceFailure
	}{
		"no missing write": {newLockedNamespace(t), failureNone},
		"restore":          {namespaceOwner{restored.restart()}, failureNoLease},
		"accepted loss":    {namespaceOwner{survivor}, failureNoLease},
	} {
		o := test.owner
		keepAlive := o.submitCall(api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE, &wire.NamespaceLease{Id: 1})
		requireEqual(t, name+": the failure of a keep-alive", keepAlive.Failure, test.expected)
		o.write(newPutWrite("other", "", 1), test.expected)
		o.write(newGuardedWrite(wire.NamespaceComparison_CREATE_REVISION, 2), test.expected)
		acquisition := o.write(newGuardedWrite(wire.NamespaceComparison_CREATE_REVISION, 0), failureNone)
		requireEqual(t, name+": the success of an acquisition", acquisition.Transaction.HasSucceeded, false)
		o.write(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: 2, TtlSeconds: 3600}}, failureNone)
		for lease, expected := range map[int64]wire.NamespaceFailure{1: test.expected, 2: failureNone, 3: failureNone} {
			tryLock := newGuardedWrite(wire.NamespaceComparison_CREATE_REVISION, 0)
			tryLock.Transaction.Success = newPutWrite("lock", "", lease).Transaction.Success
			o.write(tryLock, expected)
			tryLock.Transaction.Success = []*wire.NamespaceOperation{{Transaction: newPutWrite("lock", "", lease).Transaction}}
			o.write(tryLock, expected)
		}
		swap := o.write(newGuardedWrite(wire.NamespaceComparison_MOD_REVISION, 2), failureNone)
		requireEqual(t, name+": the success of a swap", swap.Transaction.HasSucceeded, true)
	}
}
