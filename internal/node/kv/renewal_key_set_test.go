package kv

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestOldRenewalAtQuotaNeitherAppliesAgainNorFails(t *testing.T) {
	const period = api.DefaultTTL / 4
	const retainedCount = int(api.IdempotencyRetention / period)
	for _, hasValue := range []bool{true, false} {
		owner, key := newTestOwner(t), []byte("lease")
		lease := owner.call(&api.Request{Operation: opAcquire, Key: key, Value: []byte("init")}, statusOK)
		owner.advanceClock(time.Second)
		owner.isAtQuota = true
		var renewals []*api.Request
		version, initialBytes := lease.Version, owner.store.LiveBytes()
		var maxGrowthBytes int64
		for index := range 20 * retainedCount {
			owner.advanceClock(period)
			renewal := &api.Request{Operation: opRenew, Key: key, Token: lease.Token, IdempotencyKey: fmt.Append(nil, index)}
			if hasValue {
				renewal.HasValue, renewal.Value = true, fmt.Appendf(nil, "%04d", index)
			} else {
				renewal.IfVersion = version
			}
			renewals, version = append(renewals, renewal), owner.call(renewal, statusOK).Version
			if index >= recentRenewalCount {
				owner.call(renewals[index+1-recentRenewalCount], statusOK)
				requireEqual(t, "replayed version", owner.call(renewal, statusOK).Version, version)
				owner.call(renewals[index-recentRenewalCount], api.Status_STATUS_OUTCOME_EXPIRED)
				owner.call(renewals[max(index+1-retainedCount, 0)], api.Status_STATUS_OUTCOME_EXPIRED)
			}
			requireEqual(t, "version", owner.get("lease", statusOK).Version, version)
			maxGrowthBytes = max(maxGrowthBytes, owner.store.LiveBytes()-initialBytes)
		}
		t.Logf("%d renewals added at most %d bytes", len(renewals), maxGrowthBytes)
		requireEqual(t, "growth is within 2 KiB", maxGrowthBytes <= 2048, true)
	}
}

func TestFullBlocksOfABusyLeaseExpire(t *testing.T) {
	const blockHashCount = keySetBlockBytes / keySetHashBytes
	owner, name := newTestOwner(t), []byte("lease")
	// Hashes with equal high bits share one path, which they fill as 200 renewals a second fill all paths.
	add := func(keyHash uint64) {
		owner.evaluator.beginCall(owner.now)
		owner.evaluator.addToRenewalKeySet(name, keyHash)
		owner.log = append(owner.log, bytes.Clone(owner.evaluator.finishEntry()))
		owner.commit()
	}
	const filledHashCount = 13 * blockHashCount
	for keyHash := range uint64(filledHashCount) {
		add(keyHash)
	}
	owner.advanceClock(api.IdempotencyRetention / 2)
	add(filledHashCount)
	requireEqual(t, "has a recent hash", owner.evaluator.isInRenewalKeySet(name, filledHashCount-1), true)
	owner.advanceClock(api.IdempotencyRetention / 2)
	owner.advanceClock(api.IdempotencyGracePeriod)
	requireEqual(t, "has an expired hash", owner.evaluator.isInRenewalKeySet(name, filledHashCount-1), false)
	requireEqual(t, "has the latest hash", owner.evaluator.isInRenewalKeySet(name, filledHashCount), true)
}

func TestKeyedRenewalsOfManyLeasesStayWithinTheReserve(t *testing.T) {
	const leaseCount, period = 4000, api.DefaultTTL / 4
	knownIssue := xfail.Mark(t)
	owner := newTestOwner(t)
	var renewals []*api.Request
	for index := range leaseCount {
		key := fmt.Append(nil, "lease/", index)
		lease := owner.call(&api.Request{Operation: opAcquire, Key: key, Value: []byte("v")}, statusOK)
		renewals = append(renewals, &api.Request{Operation: opRenew, Key: key, Token: lease.Token, HasValue: true, Value: []byte("v")})
	}
	owner.isAtQuota = true
	initialBytes := owner.store.LiveBytes()
	for round := range int(api.IdempotencyRetention / period) {
		owner.advanceClock(period)
		for _, renewal := range renewals {
			keyed := renewal.CloneVT()
			keyed.IdempotencyKey = fmt.Append(nil, round)
			owner.call(keyed, statusOK)
		}
		if growthBytes := owner.store.LiveBytes() - initialBytes; growthBytes > minReserveBytes {
			knownIssue.Errorf("renewals have added %d bytes above the quota, expected at most the reserve of %d", growthBytes, minReserveBytes)
			return
		}
	}
}
