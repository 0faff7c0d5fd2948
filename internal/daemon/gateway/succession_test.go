package gateway_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

func TestRejectionBeforeTheClusterCheckNamesNoCluster(t *testing.T) {
	_, e := startCluster(t)
	e.expect(404, "", "GET", "/v1/kv/a", "")
	var trailer metadata.MD
	foreign := metadata.AppendToOutgoingContext(t.Context(), clusterHeader, "abc")
	_, err := e.store.BatchGet(foreign, &api.BatchGetRequest{Requests: make([]*api.GetRequest, 257)}, grpc.Trailer(&trailer))
	expectFailure(t, err, codes.InvalidArgument, api.Failure_TOO_LARGE)
	if named := trailer.Get(clusterHeader); named != nil {
		t.Errorf("the rejection names cluster %v, which its caller takes for a successor", named)
	}
}

func TestKeyedWriteForAPredecessorIsUnknown(t *testing.T) {
	e := startGateway(t, epochkvtest.Start(t).Client, gateway.Config{GetCluster: func() (gateway.Cluster, error) {
		return gateway.Cluster{ID: 0xb, PredecessorIDs: []uint64{0xa}}, nil
	}})
	result := e.expect(504, "restore", "PUT", "/v1/kv/a", "", clusterHeader, "a", "Idempotency-Key", "k")
	e.expect(404, "", "GET", "/v1/kv/a", "", clusterHeader, "a")
	e.expect(200, "", "PUT", "/v1/kv/a", "", clusterHeader, result.header.Get(clusterHeader), "Idempotency-Key", "new")
}
