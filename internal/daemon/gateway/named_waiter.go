package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const (
	// waiterHeader is the gRPC metadata that names the waiter of one Lock. Unlike a waiter with an idempotency key, it
	// leaves the queue when its call ends. If its node dies, a later Lock names it in withdrawnWaiterHeader.
	waiterHeader          = "epochkv-waiter"
	withdrawnWaiterHeader = "epochkv-withdrawn-waiter"
	maxWithdrawalCount    = 4
	// waiterKeyPrefix turns a waiter's name into the idempotency key under which the owner stores its ticket.
	waiterKeyPrefix   = "epochkv-waiter/"
	claimKeyPrefix    = "epochkv-claim/"
	withdrawalTimeout = time.Second
	// withdrawalOverheadBytes estimates the memory of a withdrawal's goroutine and call.
	withdrawalOverheadBytes = 8 << 10
	// unlimitedWaitTimeout keeps the client from applying its RequestTimeout to the requests of a Lock without a deadline.
	unlimitedWaitTimeout = 100 * 365 * 24 * time.Hour
)

var errRepeatedWaiter = fmt.Errorf("%w: another call has had this %s: send a new name, and list this one in %s",
	client.ErrUnknown, waiterHeader, withdrawnWaiterHeader)

// waitForGrant runs request, a LOCK_ENQUEUE, under the waiterHeader and withdrawnWaiterHeader of the call of ctx.
func (s *service) waitForGrant(ctx context.Context, request *api.Request) (token uint64, _ error) {
	names, earlierNames := metadata.ValueFromIncomingContext(ctx, waiterHeader), metadata.ValueFromIncomingContext(ctx, withdrawnWaiterHeader)
	if names == nil && earlierNames == nil {
		return s.backend.WaitForGrant(ctx, request)
	}
	if len(names) != 1 || names[0] == "" || len(earlierNames) > maxWithdrawalCount || len(request.IdempotencyKey) > 0 {
		return 0, newInvalidError("expected one %s, at most %d of %s, and no idempotency_key", waiterHeader, maxWithdrawalCount, withdrawnWaiterHeader)
	}
	ctx, cancel := context.WithTimeout(ctx, unlimitedWaitTimeout)
	defer cancel()
	for _, name := range earlierNames {
		s.withdrawWaiter(ctx, request, name)
	}
	claimVersion, err := s.claimWaiterName(ctx, request, names[0])
	if err != nil {
		return 0, err
	}
	request.IdempotencyKey = []byte(waiterKeyPrefix + names[0])
	outcome, err := s.backend.Do(ctx, request.CloneVT())
	if err == nil {
		if cmp.Or(outcome.Ticket, outcome.Token) <= claimVersion { // A waiter can outlast its claim.
			return 0, errRepeatedWaiter
		}
		token, err = s.backend.WaitForGrant(ctx, request)
		err = coverEarlierAttempts(err) // The first LOCK_ENQUEUE has applied.
		if ctx.Err() != nil && errors.Is(err, client.ErrUnknown) {
			err = fmt.Errorf("%w: %s; the node withdraws the waiter", client.ErrUnknown, context.Cause(ctx).Error())
		}
	}
	if err != nil {
		s.withdrawEndedWaiter(ctx, request.CloneVT(), names[0])
	}
	return token, err
}

// claimWaiterName succeeds for only one call with name, which a proxy can repeat. If two shared a ticket, the withdrawal
// of one would end the lease of the other. It returns a version that precedes the ticket of this call.
func (s *service) claimWaiterName(ctx context.Context, request *api.Request, name string) (version uint64, _ error) {
	// No key has this version, so the delete only stores an outcome, whose fingerprint rejects another random version.
	const minUnreachedVersion = 1 << 63
	outcome, err := s.backend.Do(ctx, &api.Request{
		Operation: api.Operation_OPERATION_DELETE, Key: request.Key, Scope: request.Scope,
		IfVersion: minUnreachedVersion | rand.Uint64(), IdempotencyKey: []byte(claimKeyPrefix + name),
	})
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrConditionFailed), errors.Is(err, client.ErrLeaseHeld):
		return outcome.GetCommitVersion(), nil
	case errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "was used for a different request"):
		return 0, errRepeatedWaiter
	default:
		return 0, err
	}
}

// withdrawEndedWaiter waits for at most withdrawalTimeout, and not after the deadline of ctx. The withdrawal goes on in the
// background until the waiter has expired, as far as its pool has room.
func (s *service) withdrawEndedWaiter(ctx context.Context, request *api.Request, name string) {
	timeout, release := withdrawalTimeout, func() {}
	if reserved, err := s.pools.withdrawals.reserveCall(ctx, request.SizeVT()+withdrawalOverheadBytes); err == nil {
		timeout, release = timeout+min(toDuration(request.TtlMs), api.IdempotencyRetention), reserved.release
	}
	isAnswerDue := errors.Is(ctx.Err(), context.DeadlineExceeded)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	go func() {
		defer cancel()
		defer release()
		s.withdrawWaiter(ctx, request, name)
	}()
	if isAnswerDue {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(withdrawalTimeout):
	}
}

// withdrawWaiter ends the ticket or the lease that request has got under name. If it fails, either one expires.
func (s *service) withdrawWaiter(ctx context.Context, request *api.Request, name string) {
	outcome, err := s.backend.Do(ctx, &api.Request{
		Operation: api.Operation_OPERATION_RESOLVE, Key: request.Key, Scope: request.Scope, IdempotencyKey: []byte(waiterKeyPrefix + name),
	})
	if err != nil {
		return
	}
	withdrawal := &api.Request{Operation: api.Operation_OPERATION_LOCK_CANCEL, Ticket: outcome.Ticket}
	if outcome.Ticket == 0 {
		withdrawal = &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Token: outcome.Token}
	}
	withdrawal.Key, withdrawal.Scope = request.Key, request.Scope
	_, _ = s.backend.Do(ctx, withdrawal)
}
