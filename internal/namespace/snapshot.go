package namespace

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// ReadSnapshot returns a Handle for reads of a copy of the namespace in memory, which no compaction affects.
// It fails with client.ErrHistoryLost if the owner drops its snapshot meanwhile.
func (h *Handle) ReadSnapshot(ctx context.Context) (*Handle, error) {
	copied := new(snapshot)
	for page := (&api.Response{HasMore: true}); page.HasMore; {
		var err error
		page, err = h.store.Do(ctx, &api.Request{
			Operation: api.Operation_OPERATION_NAMESPACE_READ, Key: h.tag, Scope: h.scope,
			ListKind: api.ListKind_LIST_KIND_SNAPSHOT, AfterVersion: page.Version, StartAfter: page.NextStartAfter,
		})
		if err != nil {
			return nil, err
		}
		copied.stored, copied.version = append(copied.stored, page.Records...), page.Version
	}
	slices.SortFunc(copied.stored, func(a, b *api.Record) int { return getStoredKey(a).Compare(getStoredKey(b)) })
	return NewHandle(copied, h.name), nil
}

// snapshot evaluates NAMESPACE_READ on the stored records of one namespace, in key order.
type snapshot struct {
	// Table is nil. A read of keys or of the list of leases calls only Get and Ascend.
	mvcc.Table
	stored  []*api.Record
	version uint64
}

func getStoredKey(record *api.Record) records.Key {
	return records.Key{Space: records.SpaceNamespace, Name: record.Key, Number: record.Token}
}

func (s *snapshot) Do(_ context.Context, request *api.Request) (*api.Response, error) {
	partition := &mvcc.Partition{Table: s, CommitVersion: ids.Version(s.version)}
	return &api.Response{Value: bytes.Clone(mvcc.Read(partition, request.Key, request.Value)), CommitVersion: s.version}, nil
}

func (s *snapshot) findIndex(key records.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.stored, key, func(record *api.Record, key records.Key) int { return getStoredKey(record).Compare(key) })
}

func (s *snapshot) Get(key records.Key) ([]byte, ids.Version) {
	if index, isFound := s.findIndex(key); isFound {
		return s.stored[index].Value, ids.Version(s.stored[index].Version)
	}
	return nil, 0
}

func (s *snapshot) Ascend(first records.Key, endName []byte) iter.Seq2[records.Key, []byte] {
	return func(yield func(records.Key, []byte) bool) {
		index, _ := s.findIndex(first)
		for _, record := range s.stored[index:] {
			if bytes.Compare(record.Key, endName) >= 0 || !yield(getStoredKey(record), record.Value) {
				return
			}
		}
	}
}
