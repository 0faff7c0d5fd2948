package gateway_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
)

func TestLargeHealthAndReflectionRequestsAreRejected(t *testing.T) {
	_, e := startCluster(t)
	request := &health.HealthCheckRequest{Service: largeValue}
	_, checkErr := health.NewHealthClient(e.connection).Check(t.Context(), request)
	watch, err := health.NewHealthClient(e.connection).Watch(t.Context(), request)
	check(t, err)
	_, watchErr := watch.Recv()
	stream, err := reflection.NewServerReflectionClient(e.connection).ServerReflectionInfo(t.Context())
	check(t, err)
	check(t, stream.Send(&reflection.ServerReflectionRequest{Host: largeValue, MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
	_, reflectionErr := stream.Recv()
	for name, err := range map[string]error{"Check": checkErr, "Watch": watchErr, "ServerReflectionInfo": reflectionErr} {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("%s of 1 MiB: error %.100v, expected %v", name, err, codes.InvalidArgument)
		}
	}
}

func TestUnreadReflectionStreamIsCounted(t *testing.T) {
	g := startBoundedGateway(t)
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := reflection.NewServerReflectionClient(g.connection).ServerReflectionInfo(ctx)
	check(t, err)
	for range 200 {
		check(t, stream.Send(&reflection.ServerReflectionRequest{
			Host: strings.Repeat("h", 4000), MessageRequest: &reflection.ServerReflectionRequest_ListServices{},
		}))
	}
	check(t, stream.CloseSend())
	_, err = g.store.Put(t.Context(), &api.PutRequest{Key: "a"}) // It follows the end of the stream's input.
	check(t, err)
	g.waitForBufferedBytes(200*4000+64<<10, testBufferBytes)
	cancel()
	g.waitForBufferedBytes(0, 0)
}

func TestMetadataOfOpenStreamsIsBounded(t *testing.T) {
	const maxStreamCount = 400 // Their metadata takes about 85 MiB.
	g := startBoundedGateway(t)
	var pairs []string
	for index := range 1700 {
		pairs = append(pairs, "k"+strconv.FormatInt(int64(index), 36), "")
	}
	startWatch := func(ctx context.Context) error {
		stream, err := g.store.Watch(metadata.AppendToOutgoingContext(ctx, pairs...), &api.WatchRequest{Key: "a"})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var err error
	for count := 0; count < maxStreamCount && err == nil; count++ {
		err = startWatch(ctx)
	}
	expectFailure(t, err, codes.Aborted, api.Failure_OVERLOADED)
	_, err = g.store.Put(metadata.AppendToOutgoingContext(ctx, pairs...), &api.PutRequest{Key: "b"})
	check(t, err)
	cancel()
	for deadline := time.Now().Add(20 * time.Second); startWatch(t.Context()) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("a watch is still rejected after the others have ended")
		}
	}
}

func TestCancelledCallsReleaseTheirResponses(t *testing.T) {
	g := startBoundedGateway(t)
	_, err := g.store.Put(t.Context(), &api.PutRequest{Key: "a", Value: make([]byte, 40_000)})
	check(t, err)
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			var latency time.Duration
			for index := range 400 {
				ctx, cancel := context.WithCancel(t.Context())
				startedAt := time.Now()
				if index%20 > 0 {
					time.AfterFunc(rand.N(latency+1), cancel)
				}
				if _, err := g.store.Get(ctx, &api.GetRequest{Key: "a"}); err == nil {
					latency = time.Since(startedAt)
				}
				cancel()
			}
		})
	}
	callers.Wait()
	g.waitForBufferedBytes(0, 0)
}

func TestResponsesOfOtherStreamsDoNotHideAStalledStream(t *testing.T) {
	g := startBoundedGateway(t)
	for range 20 {
		g.startCall(t.Context(), api.Store_Get_FullMethodName, &api.GetRequest{Key: "large"}, true)
	}
	g.waitForBufferedBytes(20<<20, testBufferBytes)
	other := g.buffers.NewAccount("", func() {})
	for deadline := time.Now().Add(10 * time.Second); other.Resize(20<<20) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("unread responses still keep another buffer out after 10 s")
		}
		_, _ = g.store.Put(t.Context(), &api.PutRequest{Key: "a"}) // It fails if the connection is closed.
	}
}
