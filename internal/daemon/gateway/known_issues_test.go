package gateway_test

import (
	"strings"
	"testing"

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
