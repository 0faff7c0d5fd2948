package kv

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestListWithHoldersReturnsEachLeaseOnceInKeyOrder(t *testing.T) {
	owner := newTestOwner(t)
	var leases []*api.Record
	// Keys 1 and 4 have more waiters than one page scans, and key 2 has more holders.
	for index, counts := range []struct{ permits, callers int }{{3, 2}, {0, 600}, {900, 700}, {0, 1}, {2, 600}, {0, 1}, {0, 1}, {4, 4}} {
		for _, prefix := range []string{"a/", "b/", "c/"} {
			for caller := range counts.callers {
				key, holder := fmt.Append(nil, prefix, index), fmt.Append(nil, "holder-", (index+caller)%2)
				token := owner.call(&api.Request{Operation: opEnqueue, Key: key, Holder: holder, PermitCount: uint32(counts.permits)}, statusOK).Token
				if token != 0 && caller == 3 {
					owner.call(&api.Request{Operation: opRevoke, Key: key, Token: token}, statusOK)
				} else if token != 0 && prefix == "b/" {
					leases = append(leases, &api.Record{Key: key, Token: token, Holder: holder})
				}
			}
		}
	}
	describe := func(records []*api.Record, holder string) (descriptions []string) {
		for _, record := range records {
			if holder == "" || holder == string(record.Holder) {
				descriptions = append(descriptions, fmt.Sprintf("%s:%d", record.Key, record.Token))
			}
		}
		return descriptions
	}
	for _, holder := range []string{"", "holder-0", "holder-1"} {
		for _, limit := range []uint32{1, 2, 7, 10_000} {
			list := &api.Request{
				Operation: opList, Key: []byte("b/"), ListKind: api.ListKind_LIST_KIND_LEASES, Holder: []byte(holder), WithHolders: true, KeysOnly: true, Limit: limit,
			}
			var listed []*api.Record
			for hasMore := true; hasMore; {
				page := owner.call(list, statusOK)
				listed, hasMore, list.StartAfter, list.StartToken = append(listed, page.Records...), page.HasMore, page.NextStartAfter, page.NextStartToken
			}
			if actual, expected := describe(listed, ""), describe(leases, holder); !slices.Equal(actual, expected) {
				t.Errorf("holder %q, limit %d: listed %v, expected %v", holder, limit, actual, expected)
			}
		}
	}
}
