package leases

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// measureRenewalAnswer returns the least time that the index needs for an answer, with readerCount handles of its key.
func measureRenewalAnswer(readerCount int) time.Duration {
	index, key, shortest := leaseIndex{}, []byte("k"), time.Hour
	for token := range readerCount {
		index.add(&Lease{key: key, token: uint64(token + 1), isShared: true})
	}
	request, response := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: key, Token: 1}, &api.Response{Token: 1}
	for range 20 {
		startedAt := time.Now()
		index.observeAnswer(request, response)
		shortest = min(shortest, time.Since(startedAt))
	}
	return max(shortest, 100*time.Nanosecond)
}

func TestRenewalOfAReadLockVisitsNoOtherReader(t *testing.T) {
	if few, many := measureRenewalAnswer(10), measureRenewalAnswer(50_000); many > 20*few {
		t.Errorf("an answer takes %v with 50,000 readers of its key and %v with 10, expected about the same", many, few)
	}
}
