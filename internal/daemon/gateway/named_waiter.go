package gateway

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
)

const (
	// waiterHeader is the gRPC metadata that names the waiter of one Lock. Unlike a waiter with an idempotency key, it
	// leaves the queue when its call ends. If its node dies, a later Lock names it in withdrawnWaiterHeader.
	waiterHeader          = "epochkv-waiter"
	withdrawnWaiterHeader = "epochkv-withdrawn-waiter"
	maxWithdrawalCount    = 4
	// waiterKeyPrefix turns a waiter's name into the idempotency key under which the owner stores its ticket.
	waiterKeyPrefix   = "epochkv-waiter/"
	withdrawalTimeout = time.Second
	// withdrawalOverheadBytes estimates the memory of a withdrawal's goroutine and call.
	withdrawalOverheadBytes = 8 << 10
)

// waitForGrant runs request, a LOCK_ENQUEUE, under the waiterHeader and withdrawnWaiterHeader of the call of ctx.
func (s *service) waitForGrant(ctx context.Context, request *api.Request) (token uint64, _ error) {
	names, earlierNames := metadata.ValueFromIncomingContext(ctx, waiterHeader), metadata.ValueFromIncomingContext(ctx, withdrawnWaiterHeader)
	if names == nil && earlierNames == nil {
		return s.client.WaitForGrant(ctx, request)
	}
	if len(names) != 1 || names[0] == "" || len(earlierNames) > maxWithdrawalCount || len(request.IdempotencyKey) > 0 {
		return 0, newInvalidError("expected one %s, at most %d of %s, and no idempotency_key", waiterHeader, maxWithdrawalCount, withdrawnWaiterHeader)
	}
	for _, name := range earlierNames {
		s.withdrawWaiter(ctx, request, name)
	}
	request.IdempotencyKey = []byte(waiterKeyPrefix + names[0])
	token, err := s.client.WaitForGrant(ctx, request)
	if err != nil {
		s.withdrawEndedWaiter(ctx, request.CloneVT(), names[0])
	}
	return token, err
}

// withdrawEndedWaiter waits for at most withdrawalTimeout. If the partition is unavailable, the withdrawal goes on in the
// background until the waiter has expired, as far as its pool has room.
func (s *service) withdrawEndedWaiter(ctx context.Context, request *api.Request, name string) {
	timeout, release := withdrawalTimeout, func() {}
	if reserved, err := s.pools.withdrawals.reserveCall(ctx, request.SizeVT()+withdrawalOverheadBytes); err == nil {
		timeout, release = timeout+min(toDuration(request.TtlMs), api.IdempotencyRetention), reserved.release
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	go func() {
		defer cancel()
		defer release()
		s.withdrawWaiter(ctx, request, name)
	}()
	select {
	case <-ctx.Done():
	case <-time.After(withdrawalTimeout):
	}
}

// withdrawWaiter ends the ticket or the lease that request has got under name. If it fails, either one expires.
func (s *service) withdrawWaiter(ctx context.Context, request *api.Request, name string) {
	lookup := request.CloneVT()
	// With a seen version that no partition has reached, the owner returns a stored outcome, and applies nothing new.
	lookup.IdempotencyKey, lookup.SeenVersion = []byte(waiterKeyPrefix+name), math.MaxInt64
	outcome, err := s.client.Do(ctx, lookup)
	if err != nil {
		return
	}
	withdrawal := &api.Request{Operation: api.Operation_OPERATION_LOCK_CANCEL, Ticket: outcome.Ticket}
	if outcome.Ticket == 0 {
		withdrawal = &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Token: outcome.Token}
	}
	withdrawal.Key, withdrawal.Scope = request.Key, request.Scope
	_, _ = s.client.Do(ctx, withdrawal)
}
