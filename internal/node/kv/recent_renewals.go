package kv

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// At a quota, the outcomes of a lease's renewals with idempotency keys share one hidden record of bounded size.
// Its token is the lease's. Its value lists the latest renewals, newest first: the hash of the idempotency key,
// the request's fingerprint and the version written. Its ticket is the highest version of a renewal that a list of the key has
// dropped. See journal/renewals-at-the-quota.md.
const (
	recentRenewalCount = 4
	recentRenewalBytes = 3 * 8
	// maxRenewalsPerTTL is twice the rate of the project's clients.
	maxRenewalsPerTTL = 8
	// eventDropRenewal marks the removal of an outcome that a holder's list has dropped. The list and the key set stop its
	// late attempts, so it leaves the retention floor, which applies to all keys. It needs ids.ClusterVersion5.
	eventDropRenewal = api.EventType_EVENT_TYPE_DELETE
)

// getRecentRenewalsKey uses a number that no ticket reaches. In records.SpaceIdempotency, clients choose the numbers.
func getRecentRenewalsKey(name []byte) records.Key {
	return records.Key{Space: records.SpaceLink, Name: name, Number: math.MaxUint64}
}

// getHolderRenewalsKey is getRecentRenewalsKey for the holder with token of a shared key.
func getHolderRenewalsKey(name []byte, token uint64) records.Key {
	return getLinkKey(name, holderNumberBase|token)
}

// addRecentRenewal stores the success of the renewal request of an exclusive lease.
func (e *Evaluator) addRecentRenewal(request *api.Request, keyHash, fingerprint uint64) {
	e.listRenewal(getRecentRenewalsKey(request.Key), request, keyHash, fingerprint)
}

// listRenewal adds request to the list in the record of listKey, and returns the items that it drops.
func (e *Evaluator) listRenewal(listKey records.Key, request *api.Request, keyHash, fingerprint uint64) (dropped []byte) {
	value := make([]byte, 0, recentRenewalCount*recentRenewalBytes)
	for _, field := range [...]uint64{keyHash, fingerprint, uint64(e.getNextVersion())} {
		value = binary.LittleEndian.AppendUint64(value, field)
	}
	var stored tailRecord
	e.lookUp(listKey, &stored)
	if stored.Token == request.Token {
		keptBytes := min(len(stored.Value), cap(value)-len(value))
		value, dropped = append(value, stored.Value[:keptBytes]...), stored.Value[keptBytes:]
	} else {
		dropped = stored.Value // Those of an earlier lease.
	}
	e.writeRetained(&records.Record{Key: listKey, Value: value, Token: request.Token, Ticket: max(stored.Ticket, getNewestVersion(dropped))})
	if !isPlainRenewal(request) {
		e.addToRenewalKeySet(request.Key, keyHash)
	}
	return dropped
}

// getNewestVersion returns the version of the first of items, or 0.
func getNewestVersion(items []byte) uint64 {
	if len(items) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(items[recentRenewalBytes-8:])
}

// addHolderRenewal is addRecentRenewal for a holder of a shared key. A RESOLVE has no token by which to find the holder's
// list. So each listed renewal also has the record of its idempotency key, until the list drops it.
func (e *Evaluator) addHolderRenewal(request *api.Request, key records.Key, fingerprint uint64) {
	encodeOutcome := func(version uint64) []byte {
		return marshalResponse(&api.Response{Version: version, Token: request.Token})
	}
	var stored tailRecord
	dropped := e.listRenewal(getHolderRenewalsKey(request.Key, request.Token), request, key.Number, fingerprint)
	droppedVersion := getNewestVersion(dropped)
	if len(dropped) > 0 {
		droppedKey := key
		droppedKey.Number = binary.LittleEndian.Uint64(dropped)
		// That record can have expired, and another request can have used its idempotency key since.
		if e.lookUp(droppedKey, &stored); bytes.Equal(stored.Value, encodeOutcome(droppedVersion)) {
			e.write(&records.Record{Key: droppedKey, IsRemoved: true}, eventDropRenewal)
		}
	}
	e.writeRetained(&records.Record{Key: key, Value: encodeOutcome(uint64(e.getNextVersion())), Token: fingerprint})
	if !isPlainRenewal(request) || droppedVersion != 0 {
		// loadRecentRenewal searches the key set only while this record exists.
		e.lookUp(getRecentRenewalsKey(request.Key), &stored)
		stored.Ticket = max(stored.Ticket, droppedVersion)
		e.writeRetained(&stored.Record)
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

// getRecentRenewalFloor returns a version above that of each renewal of the lease with name and token that listRenewal has dropped.
func (e *Evaluator) getRecentRenewalFloor(name []byte, token uint64) (floor ids.Version) {
	for _, listKey := range [...]records.Key{getRecentRenewalsKey(name), getHolderRenewalsKey(name, token)} {
		var stored tailRecord
		if e.lookUp(listKey, &stored); len(stored.Value) == recentRenewalCount*recentRenewalBytes {
			floor = max(floor, ids.Version(binary.LittleEndian.Uint64(stored.Value[len(stored.Value)-8:])))
		}
	}
	return floor
}

// mayResolveDroppedRenewal reports whether the RESOLVE request, whose idempotency key has no outcome, may name a plain
// renewal that listRenewal has dropped. Such a renewal is in no key set.
func (e *Evaluator) mayResolveDroppedRenewal(request *api.Request) bool {
	var stored tailRecord
	e.lookUp(getRecentRenewalsKey(request.Key), &stored)
	return request.SeenVersion < stored.Ticket
}
