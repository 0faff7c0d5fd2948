package backup

import (
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestResumedRestoreRaisesTheRecordsOfTheEarlierAttempt(t *testing.T) {
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	execute(t, source, client.OpPut("key", []byte("value")), client.OpAcquire("lease", "holder", time.Hour, []byte("value")))
	file := createAndOpen(t, source)
	execute(t, target, client.OpPut(markerKey, hex.AppendEncode(nil, file.checksum[:])))
	check(t, file.writeRecords(t.Context(), target))

	file.AboveVersion = 1 << 50
	check(t, file.Restore(t.Context(), target, file.AboveVersion))
	list, err := target.List(t.Context(), "", client.ListOptions{})
	check(t, err)
	for _, record := range list.Records {
		if record.Version <= file.AboveVersion || record.Token != 0 && record.Token <= file.AboveVersion {
			t.Errorf("record %+v, expected its version and token above %d", record, file.AboveVersion)
		}
	}
	if restored, expected := listContent(t, target), listContent(t, source); !reflect.DeepEqual(restored, expected) {
		t.Errorf("restored records %v, expected %v", restored, expected)
	}
}
