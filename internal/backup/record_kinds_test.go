package backup

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

func writeNamespace(t *testing.T, handle *namespace.Handle, write *wire.NamespaceWrite) {
	t.Helper()
	_, err := handle.Write(t.Context(), write)
	check(t, err)
}

func newNamespacePut(key string, value []byte, lease int64) *wire.NamespaceWrite {
	put := &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: []byte(key), Value: value, Lease: lease}}
	return &wire.NamespaceWrite{Transaction: &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{put}}}
}

func createNamespace(t *testing.T, store fanout.Requester, name string) *namespace.Handle {
	handle := namespace.NewHandle(store, name)
	writeNamespace(t, handle, &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 30, RetainedRevisionCount: 1}})
	writeNamespace(t, handle, &wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: 7, TtlSeconds: 3600}})
	return handle
}

func listNamespaceKeys(t *testing.T, handle *namespace.Handle) *wire.OperationResult {
	result := &wire.OperationResult{Remainder: &wire.NamespaceScan{Keys: &wire.KeyRange{End: []byte{0}}, Limit: math.MaxInt64}}
	check(t, handle.CompleteScans(t.Context(), result, func(int, int) error { return nil }))
	return result
}

func TestBackupReadsANamespaceThatIsCompactedBetweenAnyTwoPages(t *testing.T) {
	source := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: 1}).Client
	handle := createNamespace(t, source, "busy")
	writeNamespace(t, createNamespace(t, source, "idle"), newNamespacePut("other", nil, 0))
	for index := range 5 {
		writeNamespace(t, handle, newNamespacePut(fmt.Sprint(index), make([]byte, 600<<10), 7))
	}
	var expected *wire.OperationResult
	writeCount := 0
	file := createAndOpen(t, interceptor{source, func(request *api.Request) error {
		if request.Operation != api.Operation_OPERATION_NAMESPACE_READ || string(request.Key) != "{busy}" {
			return nil
		}
		for _, key := range []string{"!first", "last"} {
			writeCount++
			writeNamespace(t, handle, newNamespacePut(key, fmt.Append(nil, writeCount), 0))
		}
		if request.ListKind == api.ListKind_LIST_KIND_SNAPSHOT && request.AfterVersion == 0 {
			expected = listNamespaceKeys(t, handle)
		}
		return nil
	}})
	target := epochkvtest.Start(t).Client
	check(t, file.Restore(t.Context(), target, ids.GetVersionFloor(time.Now())))
	restored := namespace.NewHandle(target, "busy")
	leases, err := restored.ListLeases(t.Context(), nil)
	check(t, err)
	if keys := listNamespaceKeys(t, restored); !proto.Equal(keys, expected) || len(leases.Leases) != 1 || leases.Leases[0].TtlSeconds != 3600 {
		t.Errorf("%d keys and the leases %v, expected the %d at the snapshot's version, and one of 3600 s", keys.Count, leases.Leases, expected.GetCount())
	}
}

// Each field of api.Record and each api.ListKind must be saved, or be named here. The package kv has the other columns of this matrix.
func TestBackupHasEveryKindOfRecord(t *testing.T) {
	isCovered := map[string]bool{
		"lease_times": true, "actor": true, // They are not state.
		"session_key": true, "session_token": true, "permit_count": true, "holder_count": true, "is_session": true, "is_offered": true, // They end with the tokens.
		"LIST_KIND_LEASES": true, "LIST_KIND_SESSIONS": true, "LIST_KIND_ATTACHED": true, "LIST_KIND_SNAPSHOT": true, // They repeat LIST_KIND_KEYS.
	}
	source := epochkvtest.Start(t).Client
	send := func(request *api.Request) *api.Response {
		response, err := source.Do(t.Context(), request)
		check(t, err)
		return response
	}
	newAcquisition := func(key string) *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(key), Holder: []byte("holder"), TtlMs: 3_600_000}
	}
	opening, semaphore := newAcquisition("session"), newAcquisition("semaphore")
	opening.IsSession, semaphore.PermitCount = true, 2
	session := send(opening)
	send(semaphore)
	for _, request := range []*api.Request{newAcquisition("attached lease"), {Operation: api.Operation_OPERATION_PUT, Key: []byte("attached key")}} {
		request.SessionKey, request.SessionToken, request.SessionProof = []byte("session"), session.Token, session.SessionProof
		send(request)
	}
	send(&api.Request{Operation: api.Operation_OPERATION_LEASE_TRANSFER, Key: []byte("offer"), Token: send(newAcquisition("offer")).Token, Holder: []byte("next")})
	send(&api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("plain"), Value: []byte("value"), IdempotencyKey: []byte("once")})
	send(newCreation(&api.Record{Key: []byte("plain"), Fence: &api.Fence{LeaseKey: []byte("offer"), Token: 1}}))
	writeNamespace(t, createNamespace(t, source, "default"), newNamespacePut("key", nil, 7))

	// describeBackup returns the keys and the names of the set fields of each record.
	describeBackup := func(file *File) []string {
		descriptions := map[string]bool{}
		check(t, file.visitRecords(func(record *api.Record) error {
			fields := record.ProtoReflect().Descriptor().Fields()
			for index := range fields.Len() {
				if name := string(fields.Get(index).Name()); record.ProtoReflect().Has(fields.Get(index)) {
					descriptions[string(record.Key)+"/"+name], isCovered[name] = true, true
				}
			}
			return nil
		}))
		return slices.Sorted(maps.Keys(descriptions))
	}
	file := createAndOpen(t, interceptor{source, func(request *api.Request) error {
		isCovered[request.ListKind.String()] = true
		return nil
	}})
	saved, target := describeBackup(file), epochkvtest.Start(t).Client
	check(t, file.Restore(t.Context(), target, ids.GetVersionFloor(time.Now())))
	var keys []string
	for _, record := range listContent(t, target) {
		keys = append(keys, record.Key)
	}
	restored := describeBackup(createAndOpen(t, target))
	saved = slices.DeleteFunc(saved, func(description string) bool { return slices.Contains(restored, description) })
	if expected := []string{"attached lease", "offer", "plain", "session"}; !slices.Equal(keys, expected) || len(saved) > 0 {
		t.Errorf("the restore has the keys %q, and lacks %q, expected %q", keys, saved, expected)
	}
	names, fields := slices.Collect(maps.Keys(api.ListKind_value)), new(api.Record).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		names = append(names, string(fields.Get(index).Name()))
	}
	if missing := slices.DeleteFunc(names, func(name string) bool { return isCovered[name] }); len(missing) > 0 {
		t.Errorf("no backup has %q", missing)
	}
}
