package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
)

func TestDelayedWriteOfTheEarlierPythonPackageDoesNotOverwriteALaterOne(t *testing.T) {
	const remedy = "upgrade the Python package"
	cluster, e := startDefaultCluster(t)
	python := newEndpoint(t, cluster.GetHTTPAddress("n1"), grpc.WithUserAgent("grpc-python/1.51.1"))
	clusterID := e.putValue("a", "later").header.Get("Epochkv-Cluster-Id")
	pinned := metadata.AppendToOutgoingContext(t.Context(), "epochkv-cluster-id", clusterID)
	_, probeErr := python.store.GetSeenVersion(pinned, &api.GetRequest{Key: "a"})
	// The package can have its seen version from a node of release 0.4.0.
	_, putErr := python.store.Put(metadata.AppendToOutgoingContext(pinned, "epochkv-seen-version", "1"),
		&api.PutRequest{Key: "a", Value: []byte("earlier"), IdempotencyKey: new("first")})
	for _, err := range []error{probeErr, putErr} {
		if err == nil || !strings.Contains(err.Error(), remedy) {
			t.Errorf("error %v, expected %q", err, remedy)
		}
	}
	expectPermitRequired(t)(python.store.DeletePrefix(pinned, &api.DeletePrefixRequest{Prefix: "a"}))
	e.expect(400, remedy, "PUT", "/v1/kv/a", "", "Idempotency-Key", "second", "Epochkv-Seen-Version", "1")
	if read, err := cluster.Client.Get(t.Context(), "a"); string(read.Value) != "later" {
		t.Errorf("value %q and error %v, expected the later write", read.Value, err)
	}
}
