package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestLongestTTLIncludesTheHoldersOfSharedKeys(t *testing.T) {
	source := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: 1}).Client
	shortPages := interceptor{source, func(request *api.Request) error {
		if request.WithHolders {
			request.Limit = 2
		}
		return nil
	}}
	expectLongestTTL := func(expected time.Duration, expectedVersion byte) *File {
		t.Helper()
		file := createAndOpen(t, shortPages)
		if file.LongestTTL != expected {
			t.Errorf("LongestTTL is %v, expected %v", file.LongestTTL, expected)
		}
		expectFormatVersion(t, file, expectedVersion)
		return file
	}
	for index := range 15 {
		execute(t, source, client.OpAcquire(fmt.Sprint(index%3, "/", index), "exclusive", time.Hour, nil),
			client.OpAcquire(fmt.Sprint(index%3), "shared", time.Hour, nil, client.WithPermits(9)))
	}
	expectLongestTTL(time.Hour, fencelessFormatVersion)
	var file *File
	for index := range 3 {
		ttl := time.Duration(2+index) * time.Hour
		execute(t, source, client.OpAcquire(fmt.Sprint(index), "shared", ttl, nil, client.WithPermits(9)))
		file = expectLongestTTL(ttl, formatVersion)
	}
	expectRestoredContent(t, file, epochkvtest.Start(t).Client,
		slices.DeleteFunc(listContent(t, source), func(record client.Record) bool { return record.Holder == "" }))
}
