package etcdapi

import (
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestRangeByRevisionIsMarkedForTheLeaseDelay(t *testing.T) {
	for request, expected := range map[*etcdserverpb.RangeRequest]bool{
		{SortTarget: etcdserverpb.RangeRequest_CREATE}: true,
		{MaxCreateRevision: 5}:                         true,
		{MinCreateRevision: 5}:                         true,
		{SortTarget: etcdserverpb.RangeRequest_MOD}:    true,
		{MaxModRevision: 5}:                            true,
		{MinModRevision: 5}:                            true,
		{SortTarget: etcdserverpb.RangeRequest_VALUE}:  false,
		{Limit: 1}: false,
	} {
		request.Key = []byte("lock/")
		if scan, err := convertRange(request); err != nil || scan.IsByCreation != expected {
			t.Errorf("request {%v}: scan {%v} and error %v, expected is_by_creation %t", request, scan, err, expected)
		}
	}
}
