package kv

import (
	"encoding/binary"
	"math"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// At a quota, the outcomes of a lease's renewals with idempotency keys share one hidden record of bounded size.
// Its token is the lease's. Its value lists the latest renewals, newest first: the hash of the idempotency key,
// the request's fingerprint and the version written. See journal/renewals-at-the-quota.md.
const (
	recentRenewalCount = 4
	recentRenewalBytes = 3 * 8
	// maxRenewalsPerTTL is twice the rate of the project's clients.
	maxRenewalsPerTTL = 8
)

// getRecentRenewalsKey uses a number that no ticket reaches. In records.SpaceIdempotency, clients choose the numbers.
func getRecentRenewalsKey(name []byte) records.Key {
	return records.Key{Space: records.SpaceLink, Name: name, Number: math.MaxUint64}
}

// addRecentRenewal stores the success of the renewal request, and drops the oldest beyond recentRenewalCount.
func (e *Evaluator) addRecentRenewal(request *api.Request, keyHash, fingerprint uint64) {
	value := make([]byte, 0, recentRenewalCount*recentRenewalBytes)
	for _, field := range [...]uint64{keyHash, fingerprint, uint64(e.getNextVersion())} {
		value = binary.LittleEndian.AppendUint64(value, field)
	}
	var stored tailRecord
	e.lookUp(getRecentRenewalsKey(request.Key), &stored)
	if stored.Token == request.Token {
		value = append(value, stored.Value[:min(len(stored.Value), cap(value)-len(value))]...)
	}
	e.writeRetained(&records.Record{Key: stored.Key, Value: value, Token: request.Token})
	if !isPlainRenewal(request) {
		e.addToRenewalKeySet(request.Key, keyHash)
	}
}

// mustDeferRenewal reports whether request would add a key to its lease's key set although the reserve is nearly used
// up, and although the lease does not need it yet. The key set then follows the TTL, and not the rate of renewals.
func (e *Evaluator) mustDeferRenewal(request *api.Request) bool {
	if e.mayGrow || request.Operation != api.Operation_OPERATION_LEASE_RENEW || isPlainRenewal(request) ||
		e.store.getRemainingReserve() >= minReserveBytes/2 {
		return false
	}
	var lease tailRecord
	e.lookUpLease(request.Key, request.Token, &lease)
	return lease.isLease() && lease.Token == request.Token && !isAttached(&lease.Record) && !isUnrenewedGrant(&lease.Record) &&
		request.TtlMs <= lease.TTLMs && lease.getTTL()-e.getRemainingTTL(&lease) < lease.getTTL()/maxRenewalsPerTTL
}

// isPlainRenewal reports whether request is a renewal that leaves the same value and TTL if it is applied again.
func isPlainRenewal(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_LEASE_RENEW && !request.HasValue && request.IfVersion == 0
}

// loadRecentRenewal is loadKeyedOutcome for the renewals of the key name that addRecentRenewal has stored.
func (e *Evaluator) loadRecentRenewal(name []byte, keyHash uint64, response *api.Response) (fingerprint uint64, isFound bool) {
	var stored tailRecord
	e.lookUp(getRecentRenewalsKey(name), &stored)
	for reader := codec.NewReader(stored.Value); reader.HasMore(); {
		storedHash, storedFingerprint, version := reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()
		if storedHash == keyHash {
			response.Version, response.Token = version, stored.Token
			return storedFingerprint, true
		}
	}
	if stored.exists() && e.isInRenewalKeySet(name, keyHash) {
		response.Status = api.Status_STATUS_OUTCOME_EXPIRED
		response.Message = "a renewal at the quota has used this idempotency key, and its outcome is no longer stored"
		return 0, true
	}
	return 0, false
}

// getRecentRenewalFloor returns a version above that of each renewal of the key name that addRecentRenewal has dropped.
func (e *Evaluator) getRecentRenewalFloor(name []byte) ids.Version {
	var stored tailRecord
	if e.lookUp(getRecentRenewalsKey(name), &stored); len(stored.Value) < recentRenewalCount*recentRenewalBytes {
		return 0
	}
	return ids.Version(binary.LittleEndian.Uint64(stored.Value[len(stored.Value)-8:]))
}
