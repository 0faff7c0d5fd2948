package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestResolvedRenewalDescribesItsLease(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	for key, sharing := range map[string]client.Option{"exclusive": {}, "shared": client.WithPermits(2)} {
		token := expectSuccess(store.AcquireLease(ctx, key, "h", time.Hour, nil, sharing))(t).Token
		_, _ = store.AcquireLease(ctx, key, "other", time.Minute, nil, sharing) // It keeps a shared key present.
		write, version := renewWithWriteID(t, store, key, token)
		for _, expectedTTL := range []time.Duration{time.Hour, 0} {
			result := expectSuccess(store.Resolve(ctx, write))(t)
			expectEqual(t, key+" version and token", [2]uint64{result.Version, result.Token}, [2]uint64{version, token})
			expectEqual(t, key+" TTL", result.TTL, expectedTTL)
			_, _ = store.ReleaseLease(ctx, key, token)
		}
	}
}

func renewWithWriteID(t *testing.T, store *client.Client, key string, token uint64) (write client.WriteID, version uint64) {
	t.Helper()
	renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(key), Token: token}
	version = expectSuccess(store.Do(t.Context(), renewal))(t).Version
	return client.WriteID{
		Key: key, ClusterID: renewal.ClusterId, ClientID: renewal.ClientId, Sequence: renewal.Sequence, SeenVersion: renewal.SeenVersion, Token: token,
	}, version
}

func TestZeroWriteIDResolvesToUnknown(t *testing.T) {
	store := expectSuccess(client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}}))(t)
	defer store.Close()
	_, err := store.Resolve(t.Context(), client.WriteID{})
	expectError(t, err, client.ErrUnknown)
	expectEqual(t, "match of ErrInvalid", errors.Is(err, client.ErrInvalid), true)
}
