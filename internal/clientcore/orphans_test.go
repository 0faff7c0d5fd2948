package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/validation"
)

const attachedToken = 7

// newAttachedHolder returns a session, and the handle of key "k" in it. The owner answers each transaction with status.
func newAttachedHolder(t *testing.T, status api.Status) (h *harness, session, lease *Lease) {
	h = newHarness(t, 1, Config{})
	proof := validation.ComputeSessionProof([]byte("s"), attachedToken)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Transaction != nil {
			return &api.Response{Status: status}
		}
		return &api.Response{Token: attachedToken, TtlMs: uint32(testTTL.Milliseconds()), SessionKey: []byte("s"), SessionToken: attachedToken, SessionProof: proof}
	}
	session = h.requireLease(LeaseOptions{Key: []byte("s"), TTL: time.Hour, IsSession: true})
	return h, session, h.requireLease(LeaseOptions{Key: []byte("k"), TTL: testTTL, Session: session})
}

func (h *harness) requireLease(options LeaseOptions) (lease *Lease) {
	h.core.Acquire(options, func(acquired *Lease, result Result) {
		expectError(h.t, result.Err, nil)
		lease = acquired
	})
	h.RunUntil("the lease", func() bool { return lease != nil })
	return lease
}

func (h *harness) commitRelease() { h.do(newReleaseTransaction()) }

func newReleaseTransaction() *api.Request {
	release := &api.TransactionOperation{Operation: api.Operation_OPERATION_DELETE, Key: []byte("k"), Token: attachedToken}
	return &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{Operations: []*api.TransactionOperation{release}}}
}

func (h *harness) expectReleaseCount(after time.Duration, expected int) {
	h.t.Helper()
	h.Advance(after)
	expectEqual(h.t, "LEASE_RELEASE count", len(h.GetSent(api.Operation_OPERATION_LEASE_RELEASE)), expected)
}

func TestAttachedLeaseIsReleasedOneTTLAfterAFailedTransaction(t *testing.T) {
	for status, expected := range map[api.Status]int{api.Status_STATUS_OK: 0, api.Status_STATUS_LEASE_LOST: 1, api.Status_STATUS_LEASE_HELD: 1} {
		h, _, _ := newAttachedHolder(t, status)
		h.commitRelease()
		h.expectReleaseCount(testTTL-time.Second, 0)
		h.expectReleaseCount(3*testTTL, expected)
	}
}

func TestResumedLeaseOutlastsItsFailedTransaction(t *testing.T) {
	h, session, _ := newAttachedHolder(t, api.Status_STATUS_LEASE_HELD)
	h.commitRelease()
	resumed := h.requireLease(LeaseOptions{Key: []byte("k"), Token: attachedToken, Session: session})
	h.expectReleaseCount(3*testTTL, 0)
	expectError(t, resumed.Err(), nil)
}

func TestAttachedLeaseIsReleasedAfterAFailedResumption(t *testing.T) {
	h, _, _ := newAttachedHolder(t, api.Status_STATUS_LEASE_HELD)
	h.commitRelease()
	h.core.Acquire(LeaseOptions{Key: []byte("k"), Token: attachedToken}, func(_ *Lease, result Result) { expectError(t, result.Err, ErrInvalid) })
	h.expectReleaseCount(3*testTTL, 1)
}

func TestAttachedLeaseIsReleasedIfItsHandleExpiresBeforeItsSession(t *testing.T) {
	h, _, lease := newAttachedHolder(t, api.Status_STATUS_OK)
	lease.Expire()
	expectError(t, lease.Err(), ErrLeaseUnconfirmed)
	h.expectReleaseCount(time.Second, 1)
}

func TestEndOfASessionEndsTheReleasesOfItsLeases(t *testing.T) {
	h, session, _ := newAttachedHolder(t, api.Status_STATUS_LEASE_HELD)
	h.commitRelease()
	session.Detach()
	h.expectIdle()
	h.expectReleaseCount(0, 0)
}

// ignoreOperation makes the owner answer no request of operation.
func (h *harness) ignoreOperation(operation api.Operation) {
	serve := h.Serve
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == operation {
			return nil
		}
		return serve(sent)
	}
}

func TestAttachedLeaseIsReleasedOneTTLAfterTheEndOfASlowTransaction(t *testing.T) {
	h, _, _ := newAttachedHolder(t, api.Status_STATUS_LEASE_HELD)
	h.ignoreOperation(api.Operation_OPERATION_TRANSACTION)
	commit := h.core.Do(newReleaseTransaction(), 0, func(Result) {})
	h.expectReleaseCount(5*testTTL/2, 0)
	h.core.Cancel(commit, ErrUnavailable)
	h.expectReleaseCount(testTTL-time.Second, 0)
	h.expectReleaseCount(2*time.Second, 1)
}

func TestResumptionOutlastsAConcurrentTransferThatFails(t *testing.T) {
	for _, isTransferFirst := range []bool{true, false} {
		h, session, lease := newAttachedHolder(t, api.Status_STATUS_OK)
		h.ignoreOperation(api.Operation_OPERATION_LEASE_TRANSFER)
		var resumed *Lease
		resume := func() {
			h.core.Acquire(LeaseOptions{Key: []byte("k"), Token: attachedToken, Session: session}, func(acquired *Lease, _ Result) { resumed = acquired })
		}
		if !isTransferFirst {
			resume()
		}
		lease.Transfer([]byte("successor"), 2*time.Second, func(result Result) { expectError(t, result.Err, ErrUnknown) })
		if isTransferFirst {
			resume()
		}
		h.Advance(time.Second)
		expectEqual(t, "has a handle during the transfer", resumed != nil, false)
		h.RunUntil("the resumption", func() bool { return resumed != nil })
		h.expectReleaseCount(3*testTTL, 0)
		expectError(t, resumed.Err(), nil)
	}
}

func TestResumptionIsCancelledWhileItWaitsForARelease(t *testing.T) {
	h, session, lease := newAttachedHolder(t, api.Status_STATUS_OK)
	h.ignoreOperation(api.Operation_OPERATION_LEASE_RELEASE)
	lease.Release(time.Minute, func(Result) {})
	var err error
	h.core.Acquire(LeaseOptions{Key: []byte("k"), Token: attachedToken, Session: session}, func(_ *Lease, result Result) { err = result.Err }).Cancel(ErrUnavailable)
	expectError(t, err, ErrUnavailable)
}

func TestFailedResumptionLeavesTheLeaseOfAConcurrentOne(t *testing.T) {
	h, session, _ := newAttachedHolder(t, api.Status_STATUS_LEASE_HELD)
	h.commitRelease()
	h.core.Acquire(LeaseOptions{Key: []byte("k"), Token: attachedToken}, func(_ *Lease, result Result) { expectError(t, result.Err, ErrInvalid) })
	resumed := h.requireLease(LeaseOptions{Key: []byte("k"), Token: attachedToken, Session: session})
	h.expectReleaseCount(3*testTTL, 0)
	expectError(t, resumed.Err(), nil)
}
