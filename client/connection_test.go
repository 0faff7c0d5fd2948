package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// echoNode is a one-partition cluster that answers each request with its key and its value.
type echoNode struct {
	address string
	// intercept, if set, sees each request on a key first, and ends the connection if it returns false.
	intercept func(net.Conn, *api.Request) bool
}

func startEchoNode(t testing.TB, config Config, intercept func(net.Conn, *api.Request) bool) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := &echoNode{address: listener.Addr().String(), intercept: intercept}
	config.Endpoints = []string{node.address}
	store, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	// The cleanup returns only if Close closes every connection.
	var group sync.WaitGroup
	t.Cleanup(func() {
		store.Close()
		listener.Close()
		group.Wait()
	})
	group.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			group.Go(func() { node.serve(socket) })
		}
	})
	return store
}

func (n *echoNode) serve(socket net.Conn) {
	defer socket.Close()
	reader := frame.NewReader(socket, api.MaxClientFrameBytes)
	var output []byte
	var request api.Request
	var response api.Response
	for _, err := reader.ReadFrame(); err == nil; err = reader.Fill() {
		for payload, isComplete, _ := reader.Next(); isComplete; payload, isComplete, _ = reader.Next() {
			request = api.Request{}
			if request.UnmarshalVTUnsafe(payload) != nil || (len(request.Key) > 0 || request.Transaction != nil || request.Stream != nil) && n.intercept != nil && !n.intercept(socket, &request) {
				return
			}
			response = api.Response{CallId: request.CallId, Epoch: 1, Holder: request.Key, Value: request.Value}
			if request.Operation == api.Operation_OPERATION_ROUTES {
				response.ClusterId, response.RootCount = 1, 1
				response.Routes = []*api.Route{{Partition: 1, Epoch: 1, Members: []*api.Endpoint{{Address: n.address}}}}
			}
			output = frame.AppendMessage(output, &response)
		}
		if _, err := socket.Write(output); err != nil {
			return
		}
		output = output[:0]
	}
}

func TestConcurrentRequestsGetTheirOwnResponsesThroughResets(t *testing.T) {
	var requestCount atomic.Int64
	store := startEchoNode(t, Config{}, func(net.Conn, *api.Request) bool { return requestCount.Add(1)%500 != 0 })
	var group sync.WaitGroup
	for worker := range 16 {
		group.Go(func() {
			for index := range 150 {
				key := fmt.Sprintf("%d/%d", worker, index)
				value := bytes.Repeat([]byte(key), 1<<(index%16))
				result, err := store.Put(t.Context(), key, value)
				if err != nil || result.Holder != key || !bytes.Equal(result.Value, value) {
					t.Errorf("Put(%q): response for %q with %d bytes and error %v, expected %d bytes", key, result.Holder, len(result.Value), err, len(value))
				}
			}
		})
	}
	group.Wait()
}

func TestStartDoesNotBlockOnFullSocket(t *testing.T) {
	resume := make(chan struct{})
	store := startEchoNode(t, Config{MaxPendingRequests: 40}, func(_ net.Conn, request *api.Request) bool {
		if request.Operation == api.Operation_OPERATION_PUT {
			<-resume
		}
		return true
	})
	if _, err := store.Get(t.Context(), "k"); err != nil {
		t.Fatal(err)
	}
	errs := make(chan error, 41)
	for range 41 {
		store.Start(OpPut("k", make([]byte, api.MaxValueBytes)), func(_ Result, err error) { errs <- err })
	}
	err := <-errs
	close(resume)
	if !errors.Is(err, ErrTooManyRequests) {
		t.Fatalf("request 41: error %v, expected %v", err, ErrTooManyRequests)
	}
	for range 40 {
		if err := <-errs; err != nil {
			t.Fatal(err)
		}
	}
}

func TestCancellationTellsUnknownFromNotApplied(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	store := startEchoNode(t, Config{}, func(net.Conn, *api.Request) bool {
		cancel()
		return false
	})
	for _, isUnknown := range []bool{true, false} {
		if _, err := store.Put(ctx, "k", nil); !errors.Is(err, context.Canceled) || errors.Is(err, ErrUnknown) != isUnknown {
			t.Errorf("Put: error %v, expected a cancellation with unknown outcome %t", err, isUnknown)
		}
	}
}

func TestRenewalsMayExceedMaxPendingRequestsByAQuarter(t *testing.T) {
	resume := make(chan struct{})
	defer close(resume)
	store := startEchoNode(t, Config{MaxPendingRequests: 8}, func(net.Conn, *api.Request) bool { <-resume; return true })
	for _, step := range []struct {
		operation              Operation
		expectedRejectionCount int64
	}{{OpGet("k"), 2}, {OpRenew("k", 1, nil), 8}} {
		var rejectionCount atomic.Int64
		for range 10 {
			store.Start(step.operation, func(Result, error) { rejectionCount.Add(1) })
		}
		if count := rejectionCount.Load(); count != step.expectedRejectionCount {
			t.Errorf("%v: %d of 10 rejected, expected %d", step.operation.kind, count, step.expectedRejectionCount)
		}
	}
}

func TestOnlyBorrowedValuesAreReused(t *testing.T) {
	store := startEchoNode(t, Config{}, nil)
	var kept [][]byte
	for index := range 200 {
		value, done := []byte{byte(index)}, make(chan struct{})
		operation := OpPut("k", value)
		if index%2 == 1 {
			operation = operation.BorrowValue()
		}
		store.Start(operation, func(result Result, err error) {
			defer close(done)
			if err != nil || !bytes.Equal(result.Value, value) {
				t.Errorf("value %v and error %v, expected %v", result.Value, err, value)
			} else if index%2 == 0 {
				kept = append(kept, result.Value)
			}
		})
		<-done
	}
	for index, value := range kept {
		if value[0] != byte(2*index) {
			t.Fatalf("the value of operation %d has become %v", 2*index, value)
		}
	}
	if result, err := store.Get(t.Context(), "k"); err != nil || result.Value != nil {
		t.Errorf("empty value %#v and error %v, expected nil for both", result.Value, err)
	}
}

func TestCallsThatAreCancelledWhileSubmittedEnd(t *testing.T) {
	store := startEchoNode(t, Config{}, nil)
	var group sync.WaitGroup
	for range 32 {
		group.Go(func() {
			for range 200 {
				ctx, cancel := context.WithCancel(t.Context())
				go cancel()
				if result, err := store.Get(ctx, "k"); !errors.Is(err, context.Canceled) && result.Holder != "k" {
					t.Errorf("Get: response for %q and error %v, expected the key or a cancellation", result.Holder, err)
				}
			}
		})
	}
	group.Wait()
}

func TestErrorQuotesRejectionOfConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var connectionCount atomic.Int64
	store := startEchoNode(t, Config{}, func(socket net.Conn, _ *api.Request) bool {
		if connectionCount.Add(1) == 2 {
			cancel()
		}
		_, _ = socket.Write(frame.AppendMessage(nil, &api.Response{Status: api.Status_STATUS_INVALID, Message: "bad frame"}))
		return false
	})
	if _, err := store.Get(ctx, "k"); err == nil || !strings.Contains(err.Error(), "bad frame") {
		t.Fatalf("Get: error %v, expected the node's message", err)
	}
}

func TestIdleClientHasNoTimer(t *testing.T) {
	store := startEchoNode(t, Config{}, nil)
	if _, err := store.Put(t.Context(), "k", nil); err != nil {
		t.Fatal(err)
	}
	store.lock()
	defer store.unlock()
	if store.timer.Stop() {
		t.Fatal("the timer is set after the last response")
	}
}

func TestNewRejectsBadConfig(t *testing.T) {
	for _, config := range []Config{{}, {Endpoints: []string{"host"}}, {Endpoints: []string{"host:1"}, RequestTimeout: -time.Second}} {
		if _, err := New(config); !errors.Is(err, ErrInvalid) {
			t.Errorf("New(%+v): error %v, expected %v", config, err, ErrInvalid)
		}
	}
}

func BenchmarkUnbatchedRenewal(b *testing.B) {
	store, value := startEchoNode(b, Config{}, nil), make([]byte, 128)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := store.RenewLease(context.Background(), "jobs/0000001", 7, value); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPipelinedRenewals(b *testing.B) {
	const maxPendingCount = 2048
	for _, groupSize := range []int{1, 128} {
		b.Run(fmt.Sprintf("group=%d", groupSize), func(b *testing.B) {
			store := startEchoNode(b, Config{}, nil)
			window := make(chan struct{}, maxPendingCount/groupSize)
			var finishedCount atomic.Int64
			group := slices.Repeat([]Submission{{OpRenew("jobs/0000001", 7, make([]byte, 128)), func(_ Result, err error) {
				if err != nil {
					b.Error(err)
				}
				if finishedCount.Add(1)%int64(groupSize) == 0 {
					<-window
				}
			}}}, groupSize)
			b.ReportAllocs()
			for count := 0; count < b.N; count += groupSize {
				window <- struct{}{}
				store.StartAll(group)
			}
			for range cap(window) {
				window <- struct{}{}
			}
		})
	}
}

// BenchmarkConcurrentGets times the blocking API. The echo node shares the process.
func BenchmarkConcurrentGets(b *testing.B) {
	for _, goroutineCount := range []int{16, 256, 4096} {
		b.Run(fmt.Sprintf("goroutines=%d", goroutineCount), func(b *testing.B) {
			store := startEchoNode(b, Config{}, nil)
			b.ReportAllocs()
			b.SetParallelism(max(1, goroutineCount/runtime.GOMAXPROCS(0)))
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if _, err := store.Get(context.Background(), "jobs/0000001"); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
