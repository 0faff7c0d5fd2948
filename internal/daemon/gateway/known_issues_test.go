package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// sendPipelinedMegabytes sends 2 MiB of reads on one stream.
func sendPipelinedMegabytes(t *testing.T, e endpoint) error {
	t.Helper()
	stream, err := e.store.Pipeline(t.Context())
	check(t, err)
	request := &api.PipelineRequest{Requests: []*api.PipelineRequest_Call{{Get: &api.GetRequest{Key: strings.Repeat("k", api.MaxKeyBytes)}}}}
	for range 2 << 20 / api.MaxKeyBytes {
		_ = stream.Send(request) // Recv reports the failure.
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
	return nil
}

func TestPipelineSurvivesADefaultNginx(t *testing.T) {
	_, e := startCluster(t)
	check(t, sendPipelinedMegabytes(t, startNginx(t, e, "client_max_body_size 0;")))
	issue := xfail.Mark(t)
	if err := sendPipelinedMegabytes(t, startNginx(t, e, "")); err != nil {
		issue.Errorf("the stream has ended with %v", err)
	}
}

func TestDelayedWriteOfTheEarlierPythonPackageDoesNotOverwriteALaterOne(t *testing.T) {
	issue := xfail.Mark(t)
	cluster, e := startDefaultCluster(t)
	python := newEndpoint(t, cluster.GetHTTPAddress("n1"), grpc.WithUserAgent("grpc-python/1.51.1"))
	seen, err := python.store.GetSeenVersion(t.Context(), &api.GetRequest{Key: "a"})
	check(t, err)
	clusterID := e.putValue("a", "later").header.Get("Epochkv-Cluster-Id")
	ctx := metadata.AppendToOutgoingContext(t.Context(), "epochkv-cluster-id", clusterID, "epochkv-seen-version", fmt.Sprint(seen.SeenVersion))
	if _, err := python.store.Put(ctx, &api.PutRequest{Key: "a", Value: []byte("earlier"), IdempotencyKey: new("first")}); err == nil {
		issue.Errorf("the delayed write has applied, expected a rejection")
	}
}
