package faulttest

import (
	"context"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/history"
)

func TestGatewayRetryAfterLeaseExpiryIsRecordedAsApplied(t *testing.T) {
	const grantVersion = 7
	isApplied := map[string]bool{}
	sendAttempt := func(_ context.Context, _ gateway, _ *api.Request, idempotencyKey string) (*api.Response, error) {
		if isApplied[idempotencyKey] {
			return &api.Response{Status: api.Status_STATUS_LEASE_LOST, Version: grantVersion}, nil
		}
		isApplied[idempotencyKey] = true
		return nil, context.DeadlineExceeded
	}
	gateways, request := &gatewaySet{gateways: make([]gateway, 2)}, newAcquireRequest(leaseKey, contendedTTL)
	response, err := gateways.newCaller("grpc", sendAttempt).send(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	operation, _ := history.NewOperation(request, response)
	if operation.Outcome != history.OutcomeOK || operation.Result.Token != grantVersion {
		t.Errorf("recorded %v, expected a grant of token %d", operation, grantVersion)
	}
}
