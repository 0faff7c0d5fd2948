package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestRenewalsWithIdempotencyKeysStayWithinTheReserveAboveAQuota(t *testing.T) {
	const renewalCount, maxGrowthBytes = 300_000, 1 << 20
	if testing.Short() {
		t.Skip("has 300,000 renewals")
	}
	issue := xfail.Mark(t)
	owner, key := newTestOwner(t), []byte("lease")
	token := owner.call(&api.Request{Operation: opAcquire, Key: key, TtlMs: uint32(time.Hour.Milliseconds())}, statusOK).Token
	owner.isAtQuota = true
	earlierBytes := owner.store.LiveBytes()
	for index := range renewalCount {
		// A rejection keeps the bound too.
		owner.submit(&api.Request{Operation: opRenew, Key: key, Token: token, HasValue: true, IdempotencyKey: fmt.Append(nil, index)})
		owner.commit()
	}
	if growth := owner.store.LiveBytes() - earlierBytes; growth > maxGrowthBytes {
		issue.Errorf("%d renewals added %d bytes above the quota, expected at most %d", renewalCount, growth, maxGrowthBytes)
	}
}
