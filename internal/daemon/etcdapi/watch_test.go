package etcdapi

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestCompactionAfterALargeDeletionLeavesACurrentWatchItsEvent(t *testing.T) {
	const keyCount, deletionRevision = 50, 52
	for _, compactRevision := range []int64{deletionRevision, deletionRevision + 1} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(feedRetryDelay) })
			l := newTestListener(t)
			_, deletion := l.storePrefix(keyCount)
			l.owner.largeReadGate = make(chan struct{})
			request := &etcdserverpb.WatchCreateRequest{Key: []byte("k0000"), PrevKv: true}
			current := l.watch(request)
			l.commit(deletion)
			l.commit(newPut("other", 1))
			l.write(&wire.NamespaceWrite{CompactRevision: &compactRevision})
			close(l.owner.largeReadGate)
			if response := current.receive(); len(response.Events) != 1 || len(response.Events[0].PrevKv.GetValue()) != largeValueBytes {
				t.Errorf("compaction at %d: %d events and compact_revision %d, expected 1 event with prev_kv",
					compactRevision, len(response.Events), response.CompactRevision)
			}
			request.StartRevision = compactRevision - 1
			if response := l.watch(request).receive(); response.CompactRevision != compactRevision {
				t.Errorf("a new watch has compact_revision %d, expected %d", response.CompactRevision, compactRevision)
			}
		})
	}
}
