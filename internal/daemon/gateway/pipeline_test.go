package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/host"
)

// readResults returns the remaining results of stream by ID, and the error that has ended it.
func readResults(stream api.Store_PipelineClient) (map[uint64]*api.PipelineResponse_Result, error) {
	results := map[uint64]*api.PipelineResponse_Result{}
	for {
		response, err := stream.Recv()
		if err != nil {
			return results, err
		}
		for _, result := range response.Results {
			results[result.Id] = result
		}
	}
}

func (e endpoint) runPipeline(calls ...*api.PipelineRequest_Call) (map[uint64]*api.PipelineResponse_Result, error) {
	stream, err := e.store.Pipeline(e.t.Context())
	check(e.t, err)
	check(e.t, stream.Send(&api.PipelineRequest{Requests: calls}))
	check(e.t, stream.CloseSend())
	return readResults(stream)
}

func TestPipelineAnswersEachCall(t *testing.T) {
	_, e := startCluster(t)
	lease, err := e.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: "job", Holder: "a"})
	check(t, err)
	get, renewal := &api.GetRequest{Key: "job"}, &api.RenewLeaseRequest{Key: "job", Token: lease.Token}
	results, err := e.runPipeline([]*api.PipelineRequest_Call{
		{Id: 1, Get: get}, {Id: 2, Renew: renewal}, {Id: 3, Get: &api.GetRequest{Key: "absent"}},
		{Id: 4, Renew: &api.RenewLeaseRequest{Key: "job", Token: lease.Token + 1}}, {Id: 5}, {Id: 6, Get: get, Renew: renewal},
	}...)
	renewed := results[2].GetEntry()
	if !errors.Is(err, io.EOF) || results[1].GetEntry().GetToken() != lease.Token ||
		renewed.GetValidMs() != lease.ValidMs || renewed.GetVersion() <= lease.Version {
		t.Fatalf("results %v, error %v, expected a read and a renewal of %v", results, err, lease)
	}
	for id, expected := range map[uint64]api.Failure_Reason{
		3: api.Failure_NOT_FOUND, 4: api.Failure_LEASE_LOST, 5: api.Failure_INVALID, 6: api.Failure_INVALID,
	} {
		if results[id].GetError().GetReason() != expected {
			t.Errorf("result %d is %v, expected %v", id, results[id], expected)
		}
	}
	_, err = e.runPipeline()
	expectFailure(t, err, codes.InvalidArgument, api.Failure_INVALID)
	_, err = e.runPipeline(slices.Repeat([]*api.PipelineRequest_Call{{Get: get}}, 257)...)
	expectFailure(t, err, codes.InvalidArgument, api.Failure_TOO_LARGE)
}

func TestPipelineKeepsMessagesWithinTheDefaultLimit(t *testing.T) {
	_, e := startCluster(t)
	_, err := e.store.Put(t.Context(), &api.PutRequest{Key: "large", Value: make([]byte, api.MaxValueBytes)})
	check(t, err)
	var calls []*api.PipelineRequest_Call
	for id := range uint64(24) {
		calls = append(calls, &api.PipelineRequest_Call{Id: id, Get: &api.GetRequest{Key: "large"}})
	}
	if results, err := e.runPipeline(calls...); !errors.Is(err, io.EOF) || len(results) != len(calls) {
		t.Fatalf("%d results, error %v, expected %d", len(results), err, len(calls))
	}
}

func TestPipelineFinishesStartedCallsAtShutdown(t *testing.T) {
	stopping, stop := context.WithCancel(t.Context())
	defer stop()
	stream, err := startFakeCluster(t, gateway.Config{Stopping: stopping}).store.Pipeline(t.Context())
	check(t, err)
	check(t, stream.Send(&api.PipelineRequest{TimeoutMs: 1000, Requests: []*api.PipelineRequest_Call{
		{Id: 1}, {Id: 2, Renew: &api.RenewLeaseRequest{Key: "silent", Token: 1}},
	}}))
	first, err := stream.Recv()
	check(t, err)
	stop()
	results, err := readResults(stream)
	expectFailure(t, err, codes.Aborted, api.Failure_UNAVAILABLE)
	if len(first.Results)+len(results) != 2 {
		t.Fatalf("results %v and %v, expected one for each call", first, results)
	}
}

// blockingCaller authorizes each request once released is closed.
type blockingCaller struct {
	host.Caller
	released <-chan struct{}
}

func (blockingCaller) GetScope(claimedScope uint64) uint64 { return claimedScope }

func (c blockingCaller) Authorize(*api.Request) error {
	<-c.released
	return nil
}

func TestPipelineMessageExpiresBehindAWaitingCall(t *testing.T) {
	const timeoutMs = 100
	blocked, release := context.WithCancel(t.Context())
	defer release()
	e := startFakeCluster(t, gateway.Config{Authenticate: func(*tls.ConnectionState) (host.Caller, error) {
		return blockingCaller{released: blocked.Done()}, nil
	}})
	stream, err := e.store.Pipeline(t.Context())
	check(t, err)
	for id := range uint64(2) {
		check(t, stream.Send(&api.PipelineRequest{TimeoutMs: timeoutMs, Requests: []*api.PipelineRequest_Call{
			{Id: id, Renew: &api.RenewLeaseRequest{Key: "silent", Token: 1, Value: []byte("old")}},
		}}))
	}
	check(t, stream.CloseSend())
	for range 3 { // gRPC alternates between streams, so each round trip follows at least one more frame of stream.
		_, err = e.runPipeline()
		expectFailure(t, err, codes.InvalidArgument, api.Failure_INVALID)
	}
	time.Sleep(timeoutMs * time.Millisecond)
	release()
	results, err := readResults(stream)
	for id := range uint64(2) {
		if !strings.Contains(results[id].GetError().GetMessage(), "before the node could start it") {
			t.Errorf("result %d is %v (stream error %v), expected a call that has not started", id, results[id], err)
		}
	}
}
