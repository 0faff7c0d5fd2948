package etcdapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/wire"
)

// prefixRange lists the keys of storePrefix.
const prefixRange = `{"key": "aw==", "range_end": "bA=="}`

func (l *testListener) post(writer http.ResponseWriter, path, body string) {
	l.ServeHTTP(writer, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
}

func (l *testListener) newKVClient() etcdserverpb.KVClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(l.t, err)
	server := l.NewGRPCServer()
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	l.t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(limiter.MinBufferBytes)))
	requireNoError(l.t, err)
	l.t.Cleanup(func() { connection.Close() })
	return etcdserverpb.NewKVClient(connection)
}

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestUnreadRangesStayWithinTheBuffers(t *testing.T) {
	const keyCount, callCount = 80, 6
	for name, storeKeys := range map[string]func(*testListener){
		"large values": func(l *testListener) { l.storePrefix(keyCount) },
		"small keys": func(l *testListener) {
			for first := 0; first < keyCount*1000; first += 1000 {
				var puts []*wire.NamespaceOperation
				for index := range 1000 {
					puts = append(puts, newPut(fmt.Sprint("k", first+index), 1))
				}
				l.commit(puts...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newTestListener(t)
				storeKeys(l)
				initialBytes := l.measureHeap()
				var recorders []*httptest.ResponseRecorder
				var readers []io.Reader
				for range callCount {
					reader, writer := io.Pipe()
					recorder := httptest.NewRecorder()
					recorders, readers = append(recorders, recorder), append(readers, reader)
					go func() {
						defer writer.Close()
						l.post(pipeWriter{recorder, writer}, "/v3/kv/range", prefixRange)
					}()
					synctest.Wait()
				}
				countedBytes := int(l.config.Buffers.GetTotalBytes())
				if growthBytes := l.measureHeap() - initialBytes; growthBytes > countedBytes*5/4 {
					t.Errorf("the listener has grown by %d bytes, expected at most 1.25 times the counted %d", growthBytes, countedBytes)
				}
				if firstBytes, _ := readers[0].Read(make([]byte, 8*largeValueBytes)); firstBytes > 2*largeValueBytes {
					t.Errorf("the first write has at least %d bytes, expected a response that is encoded in parts", firstBytes)
				}
				statusCounts := map[int]int{}
				for index, reader := range readers {
					_, err := io.Copy(io.Discard, reader)
					requireNoError(t, err)
					statusCounts[recorders[index].Code]++
				}
				if statusCounts[http.StatusOK] == 0 || statusCounts[http.StatusOK]+statusCounts[http.StatusTooManyRequests] != callCount {
					t.Errorf("status counts %v, expected some with 200 and the others with 429", statusCounts)
				}
				if synctest.Wait(); l.config.Buffers.GetTotalBytes() != 0 {
					t.Errorf("%d bytes remain in the buffers, expected 0", l.config.Buffers.GetTotalBytes())
				}
			})
		})
	}
}

func TestConcurrentLargeRangesDoNotRejectEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestListener(t)
		l.storePrefix(72)
		l.owner.largeReadGate = make(chan struct{})
		var callers sync.WaitGroup
		for range 2 * maxPagedCallCount {
			callers.Go(func() {
				recorder := &httptest.ResponseRecorder{}
				if l.post(recorder, "/v3/kv/range", prefixRange); recorder.Code != http.StatusOK {
					t.Errorf("a range has status %d, expected 200", recorder.Code)
				}
			})
		}
		go func() {
			for t.Context().Err() == nil { // The calls get their pages in turn.
				select {
				case l.owner.largeReadGate <- struct{}{}:
				case <-t.Context().Done():
				}
				synctest.Wait()
			}
		}()
		callers.Wait()
	})
}

func TestJSONInPartsEqualsThatOfProtojson(t *testing.T) {
	l := newTestListener(t)
	l.storePrefix(6)
	listing := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{
		RequestRange: &etcdserverpb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 5},
	}}
	transaction, err := l.runTransaction(&etcdserverpb.TxnRequest{Success: append(nestOperations([]*etcdserverpb.RequestOp{listing}, 1), listing)})
	requireNoError(t, err)
	for _, message := range []proto.Message{
		transaction, &etcdserverpb.PutResponse{}, &etcdserverpb.WatchResponse{CancelReason: strings.Repeat(`a "b" `, 20_000), Canceled: true},
		&etcdserverpb.LeaseTimeToLiveResponse{TTL: 5, Keys: slices.Repeat([][]byte{make([]byte, 1000)}, 100)},
	} {
		var actual, expected bytes.Buffer
		whole, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
		requireNoError(t, errors.Join(err, json.Compact(&expected, whole), writeJSONLine(&actual, "", message, "")))
		if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
			t.Errorf("%T is encoded as %.200s, expected %.200s", message, &actual, &expected)
		}
	}
}

func TestRequestOfTooManyMessagesIsRejectedBeforeItIsDecoded(t *testing.T) {
	const comparisonCount, maxAllocatedBytes = 500_000, 32 << 20
	l := newTestListener(t)
	kvClient, request := l.newKVClient(), &etcdserverpb.TxnRequest{Compare: slices.Repeat([]*etcdserverpb.Compare{{}}, comparisonCount)}
	body := `{"compare": [` + strings.Repeat("{},", comparisonCount) + "{}]}"
	for protocol, send := range map[string]func() string{
		"gRPC": func() string { _, err := kvClient.Txn(t.Context(), request); return fmt.Sprint(err) },
		"JSON": func() string {
			recorder := httptest.NewRecorder()
			l.post(recorder, "/v3/kv/txn", body)
			return recorder.Body.String()
		},
	} {
		var outcome string
		allocatedBytes := measureAllocatedBytes(func() { outcome = send() })
		if allocatedBytes > maxAllocatedBytes || !strings.Contains(outcome, rpctypes.ErrTooManyOps.Error()) {
			t.Errorf("%s: %q after %d allocated bytes, expected %q and at most %d", protocol, outcome, allocatedBytes, rpctypes.ErrTooManyOps, maxAllocatedBytes)
		}
	}
}

func TestWaitingTransactionsAreChargedForTheirOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, maxGrowthBytes = 80, 96 << 20
		l := newTestListener(t)
		l.storePrefix(2)
		l.owner.largeReadGate = make(chan struct{})
		branch := `{"request_txn": {"success": [` + strings.Repeat(`{"request_range": {"key": "YQ=="}},`, 62) + `{"request_range": {"key": "YQ=="}}]}},`
		body := `{"success": [` + strings.Repeat(branch, 63) + `{"request_range": ` + prefixRange + `}]}`
		initialBytes := l.measureHeap()
		var callers sync.WaitGroup
		for range callCount {
			callers.Go(func() { l.post(httptest.NewRecorder(), "/v3/kv/txn", body) })
		}
		synctest.Wait()
		if growthBytes := l.measureHeap() - initialBytes; growthBytes > maxGrowthBytes {
			t.Errorf("the listener has grown by %d bytes, expected at most %d", growthBytes, maxGrowthBytes)
		}
		close(l.owner.largeReadGate)
		callers.Wait()
		requireNoError(t, l.callBytes.Acquire("test", l.callBytes.MaxPerIdentity))
	})
}

func TestGRPCCallsReleaseTheirReservations(t *testing.T) {
	const keyCount = 128 // The pages and their encoding together exceed the buffers.
	l := newTestListener(t)
	l.storePrefix(keyCount)
	response, err := l.newKVClient().Txn(t.Context(), &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{
		Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}},
	}}})
	requireNoError(t, err)
	if count := len(response.Responses[0].GetResponseRange().Kvs); count != keyCount {
		t.Errorf("the range has %d keys, expected %d", count, keyCount)
	}
	requireNoError(t, l.callBytes.Acquire("test", l.callBytes.MaxPerIdentity))
}

func TestAppliedDeletionWhoseResultsExceedTheBuffersIsNotReportedAsRejected(t *testing.T) {
	l := newTestListener(t)
	l.storePrefix(160)
	_, err := l.newKVClient().DeleteRange(t.Context(), &etcdserverpb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true})
	if !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Errorf("error %v, expected %v", err, rpctypes.ErrGRPCTimeout)
	}
}

func TestAbortedBodyIsNotReportedAsInvalid(t *testing.T) {
	recorder := httptest.NewRecorder()
	newTestListener(t).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/put", iotest.ErrReader(os.ErrDeadlineExceeded)))
	if recorder.Code != http.StatusServiceUnavailable {
		t.Errorf("status %d, expected 503", recorder.Code)
	}
}

func TestQueuedReadIsRejectedWhileItCouldStillFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestListener(t)
		l.storePrefix(8)
		ctx, err := l.withCaller(context.Background(), nil, pacedconn.FindFlow(nil))
		requireNoError(t, err)
		requireNoError(t, l.readPages(ctx, func(context.Context, func(int, int) error) error { time.Sleep(time.Second); return nil }))
		requireNoError(t, getCaller(ctx).pagedCalls.Acquire(ctx, maxPagedCallCount))
		recorder, startedAt := httptest.NewRecorder(), time.Now()
		l.post(recorder, "/v3/kv/range", prefixRange)
		if elapsed, expected := time.Since(startedAt), requestTimeout-2*time.Second; recorder.Code != http.StatusTooManyRequests || elapsed != expected {
			t.Errorf("status %d after %v, expected 429 after %v", recorder.Code, elapsed, expected)
		}
	})
}
