package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/validation"
)

func TestLostLeaseOutlastsNoStatedDelay(t *testing.T) {
	issue := xfail.Mark(t)
	owner := newTestOwner(t)
	survivor := owner.restart()
	owner.call(newAcquisitionRequest(opAcquire, 0), statusOK)
	survivor = survivor.acceptLoss(time.Minute).startLeaseDelay()
	if survivor.advanceClock(2 * time.Minute); survivor.tryRequest(newAcquisitionRequest(opAcquire, 0)) {
		issue.Errorf("the key has a second holder after 2 minutes, expected none for the lost TTL of %d ms", matrixTTLMs)
	}
}

func TestComputedProofAttachesNoKeyToAnOrdinaryLease(t *testing.T) {
	issue := xfail.Mark(t)
	owner := newTestOwner(t)
	request := newAcquisitionRequest(opAcquire, 0)
	request.SessionKey = []byte("ordinary")
	request.SessionToken = owner.call(&api.Request{Operation: opAcquire, Key: request.SessionKey}, statusOK).Token
	request.SessionProof = validation.ComputeSessionProof(request.SessionKey, request.SessionToken)
	if owner.tryRequest(request) {
		issue.Errorf("the key is attached to the lease %q, expected a rejection", request.SessionKey)
	}
}
