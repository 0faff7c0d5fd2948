package kv

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/validation"
)

func newAttachedAcquisition(operation api.Operation, permitCount uint32) *api.Request {
	return &api.Request{
		Operation: operation, Key: []byte("job"), Holder: []byte("worker"), PermitCount: permitCount,
		SessionKey: []byte("host"), SessionToken: 1, SessionProof: validation.ComputeSessionProof([]byte("host"), 1),
	}
}

func (o *testOwner) evictOutcomes() {
	o.advanceClock(api.OutcomeRetention + api.MaxSeenVersionAge)
	o.advanceClock(api.OutcomeRetention + api.MaxSeenVersionAge)
}

func TestAttachedAcquisitionKeepsItsOutcomeWhileItsLeaseLasts(t *testing.T) {
	for _, request := range []*api.Request{
		newAttachedAcquisition(opAcquire, 0), newAttachedAcquisition(opAcquire, 3), newAttachedAcquisition(opEnqueue, 0),
		newAttachedAcquisition(opEnqueue, 3), newAttachedAcquisition(api.Operation_OPERATION_LEASE_CLAIM, 0),
	} {
		t.Run(fmt.Sprint(request.Operation, request.PermitCount), func(t *testing.T) {
			owner := newTestOwner(t)
			owner.evaluator.SetClusterVersion(ids.ClusterVersion5)
			if request.Operation == api.Operation_OPERATION_LEASE_CLAIM {
				token := owner.call(&api.Request{Operation: opAcquire, Key: request.Key}, statusOK).Token
				owner.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_TRANSFER, Key: request.Key, Token: token, Holder: request.Holder}, statusOK)
			}
			request.Sequence, request.SeenVersion = 1000, uint64(owner.store.CommitVersion())
			if request.PermitCount != 0 {
				owner.call(newAttachedAcquisition(opAcquire, request.PermitCount), statusOK)
			}
			grant := owner.call(request, statusOK)
			owner.call(&api.Request{Operation: opRenew, Key: request.Key, Token: grant.Token}, statusOK)
			owner.evictOutcomes()
			successor := takeOver(t, copyStore(t, owner.store, owner.now, allHashes, false), 0)

			request.IsRetry = true
			resolution := &api.Request{Operation: opResolve, Key: request.Key, Sequence: request.Sequence, SeenVersion: request.SeenVersion}
			for _, attempt := range []*api.Request{request, resolution} {
				replay := successor.call(attempt, statusOK)
				requireEqual(t, "version, token and ticket", [3]uint64{replay.Version, replay.Token, replay.Ticket}, [3]uint64{grant.Version, grant.Token, grant.Ticket})
				other := attempt.CloneVT()
				other.Sequence++
				successor.call(other, statusOutcomeExpired)
			}
			successor.call(&api.Request{Operation: opRelease, Key: request.Key, Token: grant.Token}, statusOK)
			successor.call(request, statusOutcomeExpired)
		})
	}
}

func TestAttachedLeaseKeepsItsFormatAtClusterVersion4(t *testing.T) {
	owner, request := newTestOwner(t), newAttachedAcquisition(opAcquire, 0)
	owner.evaluator.SetClusterVersion(ids.ClusterVersion4)
	owner.call(request, statusOK)
	owner.evictOutcomes()
	request.IsRetry = true
	owner.call(request, statusOutcomeExpired)
}
