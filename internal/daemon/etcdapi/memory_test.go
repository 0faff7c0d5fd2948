package etcdapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// localOwner implements Do and TryDo with one store, which commits each entry at once.
type localOwner struct {
	backend.Requester
	mutex     sync.Mutex
	store     *kv.Store
	evaluator *kv.Evaluator
	// changed is closed and replaced at each commit.
	changed                 chan struct{}
	sequence, responseBytes int
	// largeReadGate, if not nil, holds back the large responses to reads until it is closed. largeReadCount counts them.
	largeReadGate  chan struct{}
	largeReadCount atomic.Int64
}

func (o *localOwner) TryDo(ctx context.Context, request *api.Request) (*api.Response, error) {
	return o.Do(ctx, request)
}

func (o *localOwner) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	response, changed, err := o.evaluate(request.CloneVT())
	if o.largeReadGate != nil && len(response.Value) > largeValueBytes {
		o.largeReadCount.Add(1)
		<-o.largeReadGate
	}
	var result wire.NamespaceResult
	if request.WaitMs == 0 || result.UnmarshalVTUnsafe(response.Value) != nil || len(result.Events) > 0 {
		return response, err
	}
	select {
	case <-changed:
	case <-ctx.Done():
	case <-time.After(time.Duration(request.WaitMs) * time.Millisecond):
	}
	return response, err
}

func (o *localOwner) evaluate(request *api.Request) (_ *api.Response, changed <-chan struct{}, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.sequence++
	request.Sequence, request.SeenVersion, request.WaitMs = uint64(o.sequence), uint64(o.store.CommitVersion()), 0
	response := new(api.Response)
	entry := o.evaluator.Evaluate(request, response, kv.CallRef{}, 0, true).Entry
	response, o.responseBytes = response.CloneVT(), o.responseBytes+len(response.Value)
	if entry != nil {
		err = o.store.Apply(o.store.AppliedIndex()+1, entry, 0)
		close(o.changed)
		o.changed = make(chan struct{})
	}
	return response, o.changed, err
}

func (o *localOwner) measure() (responseBytes, storeBytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.responseBytes, int(o.store.MemoryBytes())
}

// testListener is a Server with the smallest buffers, and the owner of its namespace.
type testListener struct {
	*Server
	t      *testing.T
	owner  *localOwner
	handle *namespace.Handle
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestListener(t *testing.T) *testListener {
	owner := &localOwner{store: kv.New(routing.Range{Last: math.MaxUint64}), changed: make(chan struct{})}
	owner.evaluator = owner.store.NewEvaluator(0)
	owner.evaluator.SetClusterVersion(ids.MaxClusterVersion)
	l := &testListener{t: t, owner: owner, handle: namespace.NewHandle(owner, "test"), Server: New(Config{
		Calls: owner, Watches: owner, Buffers: limiter.NewBuffers(limiter.MinBufferBytes), Stopping: t.Context(),
		SelectNamespace: func(*tls.ConnectionState) (string, error) { return "test", nil },
	})}
	l.write(&wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 30}})
	return l
}

func (l *testListener) write(write *wire.NamespaceWrite) {
	_, err := l.handle.Write(l.t.Context(), write)
	requireNoError(l.t, err)
}

func (l *testListener) commit(operations ...*wire.NamespaceOperation) {
	l.write(&wire.NamespaceWrite{Transaction: &wire.NamespaceTransaction{Success: operations}})
}

func newPut(key string, valueBytes int) *wire.NamespaceOperation {
	return &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: []byte(key), Value: make([]byte, valueBytes)}}
}

// pipeWriter is an http.ResponseWriter whose writes block until they are read.
type pipeWriter struct {
	*httptest.ResponseRecorder
	pipe *io.PipeWriter
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.pipe.Write(data) }

// testWatch reads the responses of one watch.
type testWatch struct {
	t     *testing.T
	lines *bufio.Reader
}

func (l *testListener) watch(request *etcdserverpb.WatchCreateRequest) testWatch {
	body, err := protojson.Marshal(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}})
	requireNoError(l.t, err)
	reader, writer := io.Pipe()
	context.AfterFunc(l.t.Context(), func() { reader.Close() })
	go func() {
		defer writer.Close()
		l.ServeHTTP(pipeWriter{httptest.NewRecorder(), writer}, httptest.NewRequestWithContext(l.t.Context(), http.MethodPost, "/v3/watch", bytes.NewReader(body)))
	}()
	w := testWatch{l.t, bufio.NewReader(reader)}
	w.receive()
	return w
}

func (w testWatch) receive() *etcdserverpb.WatchResponse {
	w.t.Helper()
	line, err := w.lines.ReadBytes('\n')
	requireNoError(w.t, err)
	encoded, isResult := bytes.CutPrefix(bytes.TrimSpace(line), []byte(`{"result":`))
	if !isResult {
		w.t.Fatalf("the stream has ended with %s", line)
	}
	response := new(etcdserverpb.WatchResponse)
	requireNoError(w.t, protojson.Unmarshal(encoded[:len(encoded)-1], response))
	return response
}

const largeValueBytes = 256 << 10

// storePrefix stores keyCount large values, and returns a watch of them and their deletion.
func (l *testListener) storePrefix(keyCount int) (*etcdserverpb.WatchCreateRequest, *wire.NamespaceOperation) {
	for index := range keyCount {
		l.commit(newPut(fmt.Sprintf("k%04d", index), largeValueBytes))
	}
	keys := &wire.KeyRange{Key: []byte("k"), End: []byte("l")}
	return &etcdserverpb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.End}, &wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{Keys: keys}}
}

func TestWatchesWithoutPreviousValuesDoNotReadThem(t *testing.T) {
	const keyCount, watchCount = 100, 10
	l := newTestListener(t)
	request, deletion := l.storePrefix(keyCount)
	var watches []testWatch
	for range watchCount {
		watches = append(watches, l.watch(request))
	}
	l.commit(deletion)
	request.StartRevision = keyCount + 2
	for _, w := range append(watches, l.watch(request)) {
		if count := len(w.receive().Events); count != keyCount {
			t.Fatalf("a response has %d events, expected %d", count, keyCount)
		}
	}
	if responseBytes, _ := l.owner.measure(); responseBytes > 2*maxQueuedBytes {
		t.Errorf("the owner has sent %d bytes, expected at most %d", responseBytes, 2*maxQueuedBytes)
	}
}

func TestPreviousValuesOfALargeDeletionArriveOrEndTheWatchWithAReason(t *testing.T) {
	for _, test := range []struct {
		keyCount               int
		isFragment, isCanceled bool
	}{{50, false, false}, {120, true, false}, {120, false, true}} {
		l := newTestListener(t)
		request, deletion := l.storePrefix(test.keyCount)
		request.PrevKv, request.Fragment = true, test.isFragment
		w := l.watch(request)
		l.commit(deletion)
		l.commit(newPut("k-later", 1))
		response := w.receive()
		if isCanceled := response.Canceled && strings.Contains(response.CancelReason, "watch with fragment"); isCanceled != test.isCanceled {
			t.Fatalf("%+v: a response with %d events, and cancel_reason %q", test, len(response.Events), response.CancelReason)
		} else if isCanceled {
			continue
		}
		for index := 0; index <= test.keyCount; response = w.receive() {
			for _, event := range response.Events {
				if index < test.keyCount && (string(event.Kv.Key) != fmt.Sprintf("k%04d", index) || len(event.PrevKv.GetValue()) != largeValueBytes) {
					t.Fatalf("%+v: event %d has key %q and a previous value of %d bytes", test, index, event.Kv.Key, len(event.PrevKv.GetValue()))
				}
				index++
			}
			if response.Fragment != (index < test.keyCount) || response.Fragment && !test.isFragment {
				t.Fatalf("%+v: fragment is %t after %d events", test, response.Fragment, index)
			}
			if index > test.keyCount {
				break
			}
		}
	}
}

// measureHeap returns the live memory outside the owner's store.
func (l *testListener) measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	_, storeBytes := l.owner.measure()
	return int(stats.HeapAlloc) - storeBytes
}

func TestStalledWatchesKeepBoundedMemoryAndMissNothing(t *testing.T) {
	const watchCount, eventCount, maxGrowthBytes = 16, 24, 56 << 20
	for name, newPuts := range map[string]func(key string) []*wire.NamespaceOperation{
		"large events": func(key string) []*wire.NamespaceOperation {
			return []*wire.NamespaceOperation{newPut(key, largeValueBytes)}
		},
		"small events beside large ones": func(key string) []*wire.NamespaceOperation {
			return []*wire.NamespaceOperation{newPut(key, 1), newPut("other", largeValueBytes)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestListener(t)
			var watches []testWatch
			for index := range watchCount {
				watches = append(watches, l.watch(&etcdserverpb.WatchCreateRequest{Key: fmt.Append(nil, index)}))
			}
			marker, initialBytes := l.watch(&etcdserverpb.WatchCreateRequest{Key: []byte("marker")}), l.measureHeap()
			for index := range watchCount * eventCount {
				l.commit(newPuts(fmt.Sprint(index % watchCount))...)
			}
			l.commit(newPut("marker", 1))
			marker.receive()
			if growthBytes := l.measureHeap() - initialBytes; growthBytes > maxGrowthBytes {
				t.Errorf("the listener has grown by %d bytes, expected at most %d", growthBytes, maxGrowthBytes)
			}
			for version := int64(1); version <= eventCount; {
				for _, event := range watches[0].receive().Events {
					if event.Kv.Version != version {
						t.Fatalf("an event has version %d, expected %d", event.Kv.Version, version)
					}
					version++
				}
			}
		})
	}
}

func TestFewReadsOfALargeValueAreInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, maxInFlightCount = 64, 8
		l := newTestListener(t)
		l.commit(newPut("k", largeValueBytes))
		l.owner.largeReadGate = make(chan struct{})
		var readers sync.WaitGroup
		for range readCount {
			readers.Go(func() {
				recorder := httptest.NewRecorder()
				l.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/range", strings.NewReader(`{"key": "aw=="}`)))
				if recorder.Code != http.StatusOK || recorder.Body.Len() < largeValueBytes {
					t.Errorf("a read has status %d and %d bytes, expected the value", recorder.Code, recorder.Body.Len())
				}
			})
		}
		synctest.Wait()
		if count := l.owner.largeReadCount.Load(); count > maxInFlightCount {
			t.Errorf("%d large responses are in flight, expected at most %d", count, maxInFlightCount)
		}
		close(l.owner.largeReadGate)
		readers.Wait()
	})
}
