package backup

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestResumedRestoreRaisesTheRecordsOfTheEarlierAttempt(t *testing.T) {
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	execute(t, source, client.OpPut("key", []byte("value")), client.OpAcquire("lease", "holder", time.Hour, []byte("value")))
	file := createAndOpen(t, source)
	execute(t, target, client.OpPut(markerKey, hex.AppendEncode(nil, file.checksum[:])))
	check(t, file.writeRecords(t.Context(), target))

	file.aboveVersion = 1 << 50
	check(t, file.Restore(t.Context(), target, file.aboveVersion))
	list, err := target.List(t.Context(), "", client.ListOptions{})
	check(t, err)
	for _, record := range list.Records {
		if record.Version <= file.aboveVersion || record.Token != 0 && record.Token <= file.aboveVersion {
			t.Errorf("record %+v, expected its version and token above %d", record, file.aboveVersion)
		}
	}
	if restored, expected := listContent(t, target), listContent(t, source); !reflect.DeepEqual(restored, expected) {
		t.Errorf("restored records %v, expected %v", restored, expected)
	}
}

func TestResumedRestoreRaisesALeaseThatEndsMeanwhile(t *testing.T) {
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	execute(t, source, client.OpAcquire("lease", "holder", time.Hour, []byte("value")))
	file := createAndOpen(t, source)
	for _, operation := range []api.Operation{api.Operation_OPERATION_GET, api.Operation_OPERATION_LEASE_REVOKE} {
		check(t, file.writeRecords(t.Context(), target))
		file.aboveVersion += 1 << 50
		check(t, raiseVersions(t.Context(), target, file.aboveVersion, 0))
		check(t, file.writeRecords(t.Context(), interceptor{target, func(request *api.Request) error {
			if request.Operation != operation {
				return nil
			}
			return target.Batch(t.Context(), client.OpRevoke("lease", client.Immediately()))[0].Err
		}}))
		if lease, err := target.Get(t.Context(), "lease"); err != nil || lease.Token <= file.aboveVersion {
			t.Errorf("end before %v: lease %+v, error %v, expected a token above %d", operation, lease, err, file.aboveVersion)
		}
	}
}

func TestRestoreIsIncompleteIfAnIdempotencyKeyIsRejected(t *testing.T) {
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	execute(t, source, client.OpPut("key", nil, client.WithIdempotencyKey("once")))
	rejecter := interceptor{target, func(request *api.Request) error {
		if request.Operation == api.Operation_OPERATION_IDEMPOTENCY_RESTORE {
			return client.ErrInvalid
		}
		return nil
	}}
	if err := createAndOpen(t, source).writeRecords(t.Context(), rejecter); !errors.Is(err, ErrIncomplete) {
		t.Errorf("error %v, expected %v", err, ErrIncomplete)
	}
}
