package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/limiter"
)

// largeValueOwner has a value of api.MaxValueBytes in each key, which takes 10 ms to send. A key that starts with
// "failing" stops answering after it has told its size, and one with "growing" is smaller at first.
type largeValueOwner struct {
	backend.Backend
	value []byte

	mutex                              sync.Mutex
	readKeys                           map[string]bool
	sentCount, sendingCount, peakCount int
	// limitedCount counts the requests with MaxValueBytes.
	limitedCount int
}

func (o *largeValueOwner) TryDo(ctx context.Context, request *api.Request) (*api.Response, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	sleep := func(duration time.Duration) {
		o.mutex.Unlock()
		defer o.mutex.Lock()
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	if request.MaxValueBytes != 0 {
		o.limitedCount++
	}
	wasRead := o.readKeys[string(request.Key)]
	o.readKeys[string(request.Key)] = true
	switch {
	case wasRead && bytes.HasPrefix(request.Key, []byte("failing")):
		sleep(time.Hour)
		return nil, client.ErrUnavailable
	case !wasRead && bytes.HasPrefix(request.Key, []byte("growing")):
		return &api.Response{Version: 1, OmittedValueBytes: limiter.UncountedBytes + 1}, nil
	case request.MaxValueBytes != 0 && int(request.MaxValueBytes) < len(o.value):
		return &api.Response{Version: 2, OmittedValueBytes: uint32(len(o.value))}, nil
	}
	o.sentCount, o.sendingCount, o.peakCount = o.sentCount+1, o.sendingCount+1, max(o.peakCount, o.sendingCount+1)
	sleep(10 * time.Millisecond)
	o.sendingCount--
	return &api.Response{Version: 2, Token: 1, Value: o.value}, nil
}

type largeValueTest func(*testing.T, context.Context, *service, *largeValueOwner)

// runWithLargeValues runs test at each cluster version from firstVersion on.
func runWithLargeValues(t *testing.T, firstVersion ids.ClusterVersion, test largeValueTest) {
	for version := firstVersion; version <= ids.MaxClusterVersion; version++ {
		t.Run(fmt.Sprint("cluster version ", version), func(t *testing.T) { runAtClusterVersion(t, version, test) })
	}
}

// runAtClusterVersion gives test the context of a call with the default timeout.
func runAtClusterVersion(t *testing.T, version ids.ClusterVersion, test largeValueTest) {
	synctest.Test(t, func(t *testing.T) {
		owner := &largeValueOwner{value: make([]byte, api.MaxValueBytes), readKeys: map[string]bool{}}
		g := New(Config{
			Backend: owner, Buffers: limiter.NewBuffers(limiter.MinBufferBytes),
			GetCluster: func() (Cluster, error) { return Cluster{Version: version}, nil },
		})
		ctx, cancel := context.WithTimeout(t.Context(), client.DefaultRequestTimeout)
		defer cancel()
		ctx = g.withSender(ctx, nil, pacedconn.FindFlow(nil), newArrival(pacedconn.FindInput(nil)))
		if _, err := g.cluster.waitForName(ctx); err != nil {
			t.Fatal(err)
		}
		test(t, ctx, g.service, owner)
		if byteCount := g.config.Buffers.GetTotalBytes(); byteCount != 0 {
			t.Errorf("%d bytes remain reserved, expected 0", byteCount)
		}
	})
}

func TestOwnerSendsOnlyTheValuesThatHaveRoom(t *testing.T) {
	get := &api.GetRequest{Key: "key"}
	transaction := &api.CommitRequest{Operations: []*api.CommitRequest_Operation{{Kind: &api.CommitRequest_Operation_Get{Get: &api.CommitRequest_Key{Key: "key"}}}}}
	for name, read := range map[string]func(context.Context, *service) (any, error){
		"Get":      func(ctx context.Context, s *service) (any, error) { return s.Get(ctx, get) },
		"GetLease": func(ctx context.Context, s *service) (any, error) { return s.GetLease(ctx, get) },
	} {
		t.Run(name, func(t *testing.T) { checkLargeReads(t, ids.ClusterVersion4, read) })
	}
	t.Run("Commit", func(t *testing.T) {
		checkLargeReads(t, ids.ClusterVersion5, func(ctx context.Context, s *service) (any, error) { return s.Commit(ctx, transaction) })
	})
	t.Run("Commit has no max_value_bytes at cluster version 4", func(t *testing.T) {
		runAtClusterVersion(t, ids.ClusterVersion4, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
			if _, err := s.Commit(ctx, transaction); err != nil || owner.limitedCount != 0 {
				t.Errorf("error %v after %d requests with max_value_bytes, expected success after none", err, owner.limitedCount)
			}
		})
	})
}

func checkLargeReads(t *testing.T, firstVersion ids.ClusterVersion, read func(context.Context, *service) (any, error)) {
	runWithLargeValues(t, firstVersion, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
		const readCount, fittingCount, fetchingCount = 200, limiter.MinBufferBytes * 3 / 4 >> 20, maxFetchingBytes >> 20
		errs := make(chan error, readCount)
		for range readCount {
			go func() {
				_, err := read(ctx, s)
				errs <- err
			}()
		}
		rejectedCount := 0
		for range readCount {
			if err := <-errs; err != nil && toFailure(err).message.Reason == api.Failure_OVERLOADED {
				rejectedCount++
			}
		}
		if owner.sentCount != fittingCount || rejectedCount != readCount-fittingCount || owner.peakCount != fetchingCount {
			t.Errorf("%d values were sent, %d at once, and %d reads were rejected, expected %d, %d and %d",
				owner.sentCount, owner.peakCount, rejectedCount, fittingCount, fetchingCount, readCount-fittingCount)
		}
	})
}

func newBatchOfKeys(prefix string, count int) (requests []*api.GetRequest) {
	for index := range count {
		requests = append(requests, &api.GetRequest{Key: fmt.Sprint(prefix, index)})
	}
	return requests
}

func TestBatchThatIsTooLargeFetchesNoValue(t *testing.T) {
	runWithLargeValues(t, ids.ClusterVersion4, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
		_, err := s.BatchGet(ctx, &api.BatchGetRequest{Requests: newBatchOfKeys("key", 17)})
		if !errors.Is(err, client.ErrTooLarge) || owner.sentCount != 0 {
			t.Errorf("error %v after %d values, expected ErrTooLarge after none", err, owner.sentCount)
		}
	})
}

func TestFailingPartitionAndGrowingValueBlockNoLargeRead(t *testing.T) {
	runWithLargeValues(t, ids.ClusterVersion4, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
		requests := append(newBatchOfKeys("failing", 12), append(newBatchOfKeys("key", 2), newBatchOfKeys("growing", 2)...)...)
		response, err := s.BatchGet(ctx, &api.BatchGetRequest{Requests: requests})
		if err != nil {
			t.Fatal(err)
		}
		for index, result := range response.Results {
			key := requests[index].Key
			if hasValue := len(result.Entry.GetValue()) == len(owner.value); hasValue == strings.HasPrefix(key, "failing") {
				t.Errorf("%s has %d bytes and the error {%v}, expected a value unless it fails", key, len(result.Entry.GetValue()), result.Error)
			}
		}
	})
}
