package gateway_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

const clusterHeader = "epochkv-cluster-id"

func TestCallForAnotherClusterIsRejected(t *testing.T) {
	_, e := startCluster(t)
	for _, path := range []string{"/v1/lease/acquire", "/v1/lock"} {
		e.expect(421, "WRONG_CLUSTER", "POST", path, `{"key": "job", "holder": "a"}`, clusterHeader, "abc")
	}
	e.expect(421, "WRONG_CLUSTER", "PUT", "/v1/kv/job", "value", clusterHeader, "abc")
	e.expect(421, "WRONG_CLUSTER", "GET", "/v1/watch?key=job", "", clusterHeader, "abc")
	for _, text := range []string{"", "0", "home", "1, 2", "11112222333344445"} {
		e.expect(400, clusterHeader, "PUT", "/v1/kv/job", "value", clusterHeader, text)
	}
	var header, trailer metadata.MD
	foreign := metadata.AppendToOutgoingContext(t.Context(), clusterHeader, "abc")
	_, err := e.store.Lock(foreign, &api.LockRequest{Key: "job", Holder: "a"}, grpc.Trailer(&trailer))
	expectFailure(t, err, codes.Aborted, api.Failure_WRONG_CLUSTER)
	pipeline, err := e.store.Pipeline(foreign)
	check(t, err)
	_, err = pipeline.Recv()
	expectFailure(t, err, codes.Aborted, api.Failure_WRONG_CLUSTER)

	clusterID := e.expect(404, "NOT_FOUND", "GET", "/v1/kv/job", "").header.Get(clusterHeader)
	e.expect(200, "version", "PUT", "/v1/kv/job", "value", clusterHeader, clusterID)
	home := metadata.AppendToOutgoingContext(t.Context(), clusterHeader, clusterID)
	_, err = e.store.Get(home, &api.GetRequest{Key: "job"}, grpc.Header(&header))
	check(t, err)
	watch, err := e.store.Watch(home, &api.WatchRequest{Key: "job"})
	check(t, err)
	streamHeader, err := watch.Header()
	check(t, err)
	for _, received := range []metadata.MD{header, trailer, streamHeader} {
		if !slices.Equal(received.Get(clusterHeader), []string{clusterID}) {
			t.Errorf("metadata %v, expected cluster %s", received, clusterID)
		}
	}
}

func TestSuccessorAcceptsCallsForItsPredecessor(t *testing.T) {
	e := startGateway(t, epochkvtest.Start(t).Client, gateway.Config{GetCluster: func() (gateway.Cluster, error) {
		return gateway.Cluster{ID: 0xb, PredecessorIDs: []uint64{0xa}}, nil
	}})
	e.expect(421, "WRONG_CLUSTER", "PUT", "/v1/kv/job", "value", clusterHeader, "c")
	result := e.expect(200, "version", "PUT", "/v1/kv/job", "value", clusterHeader, "a")
	if named := result.header.Get(clusterHeader); named != "000000000000000b" {
		t.Fatalf("the response names cluster %q, expected the successor", named)
	}
}
