package client_test

import (
	"errors"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestOptionsAreEnforcedOrRejected(t *testing.T) {
	store, ctx := epochkvtest.Start(t).NewClient(), t.Context()
	version := expectSuccess(store.Put(ctx, "key", nil))(t).Version
	token := expectSuccess(store.AcquireLease(ctx, "lease", "w1", 0, nil))(t).Token
	for name, operation := range map[string]client.Operation{
		"token 0":               client.OpPut("absent", nil, client.WithToken(0)),
		"empty idempotency key": client.OpPut("absent", nil, client.WithIdempotencyKey("")),
		"two idempotency keys":  client.OpPut("absent", nil, client.WithIdempotencyKey("a"), client.WithIdempotencyKey("b")),
		"two versions":          client.OpPut("key", nil, client.IfVersion(version+1), client.IfVersion(version)),
		"two tokens":            client.OpRenew("lease", token+1, nil, client.WithToken(token)),
		"acquire with a token":  client.OpAcquire("free", "w1", 0, nil, client.WithToken(token)),
		"no permits":            client.OpAcquire("free", "w1", 0, nil, client.WithPermits(0)),
		"two permit counts":     client.OpAcquire("free", "w1", 0, nil, client.WithPermits(2), client.WithPermits(5)),
		"revoke if absent":      client.OpRevoke("lease", client.IfAbsent()),
	} {
		if _, err := store.Execute(ctx, operation); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: error %v, expected %v", name, err, client.ErrInvalid)
		}
	}
	expectSuccess(store.Put(ctx, "key", nil, client.IfVersion(version), client.IfVersion(version), client.Option{}))(t)
}
