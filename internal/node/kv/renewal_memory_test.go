package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestRenewalsWithIdempotencyKeysStayWithinTheReserveAboveAQuota(t *testing.T) {
	const renewalCount, maxGrowthBytes = 300_000, 1 << 20
	if testing.Short() {
		t.Skip("has 300,000 renewals")
	}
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
		t.Errorf("%d renewals added %d bytes above the quota, expected at most %d", renewalCount, growth, maxGrowthBytes)
	}
}

func TestOnlyEarlyRenewalsWithIdempotencyKeysAreRejectedWithoutAReserve(t *testing.T) {
	owner, key := newTestOwner(t), []byte("lease")
	lease, filler := owner.acquire(opAcquire, "lease"), owner.acquire(opAcquire, "filler")
	renew := func(idempotencyKey string, token uint64, expected api.Status) {
		t.Helper()
		owner.call(&api.Request{Operation: opRenew, Key: key, Token: token, HasValue: true, IdempotencyKey: []byte(idempotencyKey)}, expected)
	}
	owner.isAtQuota = true
	renew("first", lease.Token, statusOK)
	renew("within the reserve", lease.Token, statusOK)
	owner.call(&api.Request{
		Operation: opRenew, Key: []byte("filler"), Token: filler.Token, HasValue: true, Value: make([]byte, minReserveBytes),
	}, statusOK)

	renew("early", lease.Token, api.Status_STATUS_OVERLOADED)
	renew("within the reserve", lease.Token, statusOK)
	renew("with another token", filler.Token, statusLeaseLost)
	owner.advanceClock(time.Duration(lease.TtlMs) * time.Millisecond / maxRenewalsPerTTL)
	renew("early", lease.Token, statusOK)
}
