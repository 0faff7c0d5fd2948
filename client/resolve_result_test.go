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
	token := expectSuccess(store.AcquireLease(ctx, "k", "h", time.Hour, nil))(t).Token
	renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte("k"), Token: token}
	version := expectSuccess(store.Do(ctx, renewal))(t).Version
	write := client.WriteID{
		Key: "k", ClusterID: renewal.ClusterId, ClientID: renewal.ClientId, Sequence: renewal.Sequence, SeenVersion: renewal.SeenVersion, Token: token,
	}
	for _, expectedTTL := range []time.Duration{time.Hour, 0} {
		result := expectSuccess(store.Resolve(ctx, write))(t)
		expectEqual(t, "version and token", [2]uint64{result.Version, result.Token}, [2]uint64{version, token})
		expectEqual(t, "TTL", result.TTL, expectedTTL)
		_, _ = store.ReleaseLease(ctx, "k", token)
	}
}

func TestZeroWriteIDResolvesToUnknown(t *testing.T) {
	store := expectSuccess(client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}}))(t)
	defer store.Close()
	_, err := store.Resolve(t.Context(), client.WriteID{})
	expectError(t, err, client.ErrUnknown)
	expectEqual(t, "match of ErrInvalid", errors.Is(err, client.ErrInvalid), true)
}
