package gateway

import (
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
)

// Release 0.4.0 hashes the whole request. In a rolling upgrade, one attempt can reach a node of each release.
func TestPermitYieldsTheIdempotencyKeyOfRelease040(t *testing.T) {
	request := &api.Request{
		Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: []byte("k"), Value: []byte("v"), HasValue: true, Token: 1, IfVersion: 2,
		IfAbsent: true, Holder: []byte("h"), TtlMs: 3, Transaction: &api.Transaction{}, IsImmediate: true, PermitCount: 4, IsSession: true,
		SessionKey: []byte("s"), SessionToken: 5, SessionProof: 6, Scope: 7, Actor: "admin",
	}
	encoded, _ := request.MarshalVT()
	expected := fmt.Sprintf("epochkv-permit/%016x%x", 9, xxh3.Hash128Seed(encoded, 9).Bytes())
	request.TimeoutMs, request.SeenVersion = 10, 11
	if actual := string(deriveIdempotencyKey(permit{nonce: 9}, request)); actual != expected {
		t.Errorf("the idempotency key is %q, expected %q", actual, expected)
	}
}
