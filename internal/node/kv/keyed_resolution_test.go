package kv

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// resolveCall ends the attempts of write. With clientID 0 it ends those of all later calls too.
func (o *testOwner) resolveCall(write *api.Request, clientID uint64) {
	o.call(&api.Request{
		Operation: opResolve, Key: write.Key, IdempotencyKey: write.IdempotencyKey, SeenVersion: write.SeenVersion,
		ClientId: clientID, Sequence: 1,
	}, api.Status_STATUS_NEVER_APPLIED)
}

func newOwnerAtVersion(t *testing.T, version ids.ClusterVersion) *testOwner {
	owner := newTestOwner(t)
	owner.evaluator.SetClusterVersion(version)
	owner.put("other", "")
	return owner
}

func TestResolutionOfAKeyedCallLeavesItsKeyToARepetition(t *testing.T) {
	owner := newOwnerAtVersion(t, ids.ClusterVersion4)
	first := owner.newKeyedPut("once")
	owner.resolveCall(first, 1)
	second := owner.newKeyedPut("once")
	owner.resolveCall(first, 1) // A retry of the resolution does not end the second call.
	requireEqual(t, "seen version after the retry", owner.newKeyedPut("once").SeenVersion, second.SeenVersion)
	owner.resolveCall(second, 1)
	for _, late := range []*api.Request{first, second} {
		rejection := owner.call(late, api.Status_STATUS_OUTCOME_EXPIRED)
		requireEqual(t, "is_seen_version_stale", rejection.IsSeenVersionStale, true)
	}
	owner.get(string(first.Key), statusNotFound)

	version := owner.call(owner.newKeyedPut("once"), statusOK).Version
	requireEqual(t, "replayed version", owner.call(first, statusOK).Version, version)
}

func TestResolutionWithoutARequestIDIsFinal(t *testing.T) {
	owner := newOwnerAtVersion(t, ids.ClusterVersion4)
	write := owner.newKeyedPut("once")
	owner.resolveCall(write, 1)
	owner.resolveCall(write, 0)
	owner.call(owner.newKeyedPut("once"), api.Status_STATUS_NEVER_APPLIED)
}

func TestResolutionOfADroppedRenewalIsUnknown(t *testing.T) {
	for _, permitCount := range []uint32{0, 2} {
		for _, clientID := range []uint64{0, 1} {
			owner := newOwnerAtVersion(t, ids.ClusterVersion5)
			token := owner.enqueueShared(permitCount).Token
			owner.isAtQuota = true
			renew := func(idempotencyKey string) *api.Request {
				renewal := &api.Request{Operation: opRenew, Key: []byte(sharedKey), Token: token, IdempotencyKey: []byte(idempotencyKey)}
				owner.call(renewal, statusOK)
				return renewal
			}
			dropped := renew("dropped")
			unsent := &api.Request{Operation: opRelease, Key: dropped.Key, Token: token, IdempotencyKey: []byte("unsent"), Sequence: 1, SeenVersion: dropped.SeenVersion}
			for index := range recentRenewalCount {
				renew(fmt.Sprint(index))
			}
			for _, write := range []*api.Request{dropped, dropped, unsent} {
				owner.call(&api.Request{
					Operation: opResolve, Key: write.Key, IdempotencyKey: write.IdempotencyKey, SeenVersion: write.SeenVersion, ClientId: clientID, Sequence: 1,
				}, statusOutcomeExpired)
				owner.call(write, statusOutcomeExpired) // The resolution has stopped its attempts.
			}
			owner.resolveCall(&api.Request{Key: dropped.Key, IdempotencyKey: []byte("later"), SeenVersion: uint64(owner.store.CommitVersion())}, clientID)
		}
	}
}

func TestResolutionOfAnEarlierLeasesRenewalIsUnknown(t *testing.T) {
	owner := newOwnerAtVersion(t, ids.ClusterVersion5)
	key, token := []byte(sharedKey), owner.enqueueShared(0).Token
	ticket := owner.enqueueShared(0).Ticket
	owner.isAtQuota = true
	renewal := &api.Request{Operation: opRenew, Key: key, Token: token, IdempotencyKey: []byte("first")}
	owner.call(renewal, statusOK)
	owner.call(&api.Request{Operation: opRelease, Key: key, Token: token}, statusOK)
	owner.call(&api.Request{Operation: opRenew, Key: key, Token: owner.getGrantedToken(ticket), IdempotencyKey: []byte("second")}, statusOK)
	owner.call(&api.Request{Operation: opResolve, Key: key, IdempotencyKey: renewal.IdempotencyKey, SeenVersion: renewal.SeenVersion, Sequence: 1}, statusOutcomeExpired)
}
