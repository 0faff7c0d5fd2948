package watches

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// proxyUsage counts for a Proxy, up to maxBytes if that is not 0.
type proxyUsage struct{ totalBytes, maxBytes int }

var errNoBuffer = errors.New("no buffer")

func (u *proxyUsage) newProxy() *Proxy {
	return &Proxy{Scope: 7, AddBytes: func(byteCount int) error {
		if u.maxBytes > 0 && u.totalBytes+byteCount > u.maxBytes {
			return errNoBuffer
		}
		u.totalBytes += byteCount
		return nil
	}}
}

// writeLargeValues writes count values of 256 KiB.
func (h *history) writeLargeValues(count int) {
	h.write("k", count)
	value := make([]byte, 256<<10)
	for _, record := range h.records {
		record.Value = value
	}
}

func TestProxyListKeepsFewRecordsAndMissesNone(t *testing.T) {
	for _, splitInterval := range []int{3, 7, 20, 1 << 30} {
		h, usage := newHistory(t, 32), &proxyUsage{}
		h.writeLargeValues(600)
		requestCount := 0
		h.Serve = func(sent attempt) *api.Response {
			expectEqual(t, "the scope", sent.Scope, 7)
			if requestCount++; requestCount%splitInterval == 0 && requestCount < 300 {
				partition := routing.Partition(sent.Partition)
				h.Split(partition)
				return &api.Response{Status: api.Status_STATUS_REDIRECT, Routes: h.Routes.AppendDescendants(nil, partition)}
			}
			return h.serveRead(sent)
		}
		var isReady, isLast bool
		var records, page []*api.Record
		lister := h.core.List(ListOptions{Prefix: []byte("k"), PageSize: 100, Proxy: usage.newProxy()}, func() { isReady = true })
		for !isLast {
			page, isLast = h.takePage(lister, &isReady)
			heldBytes := EstimateBytes(lister.merged...)
			for _, source := range lister.sources {
				heldBytes += EstimateBytes(source.records...)
			}
			expectAtMost(t, "held bytes", heldBytes, 4*maxProxyBytes)
			records = append(records, page...)
			expectEqual(t, "counted bytes", usage.totalBytes, heldBytes+EstimateBytes(records...))
		}
		expectRecords(t, records, h.records)
	}
}

func TestProxyListReservesValuesBeforeItRequestsThem(t *testing.T) {
	for _, splitInterval := range []int{3, 7, 20, 1 << 30} {
		h, usage := newHistory(t, 32), &proxyUsage{}
		h.writeLargeValues(600)
		requestCount := 0
		h.Serve = func(sent attempt) *api.Response {
			if requestCount++; requestCount%splitInterval == 0 && requestCount < 300 {
				partition := routing.Partition(sent.Partition)
				h.Split(partition)
				return &api.Response{Status: api.Status_STATUS_REDIRECT, Routes: h.Routes.AppendDescendants(nil, partition)}
			}
			return h.serveRead(sent)
		}
		proxy := usage.newProxy()
		proxy.ReservesValues = true
		var isReady, isLast bool
		var records, page []*api.Record
		lister := h.core.List(ListOptions{Prefix: []byte("k"), PageSize: 100, Proxy: proxy}, func() { isReady = true })
		for !isLast {
			page, isLast = h.takePage(lister, &isReady)
			if records == nil {
				expectAtMost(t, "bytes fetched for the first page", h.fetchedCount*len(page[0].Value), maxProxyBytes+api.MaxValueBytes)
			}
			records = append(records, page...)
		}
		expectEqual(t, "counted bytes", usage.totalBytes, EstimateBytes(records...))
		expectRecords(t, records, h.records)
	}
}

func TestProxyListEndsWithoutABuffer(t *testing.T) {
	h, usage := newHistory(t, 4), &proxyUsage{maxBytes: 1 << 20}
	h.writeLargeValues(20)
	lister := h.core.List(ListOptions{Prefix: []byte("k"), Proxy: usage.newProxy()}, func() {})
	var err error
	h.RunUntil("the list's error", func() bool {
		_, _, err = lister.Take()
		return err != nil
	})
	expectError(t, err, errNoBuffer)
	h.expectIdle()
}

func TestStalledProxyWatchKeepsFewEventsAndMissesNone(t *testing.T) {
	for _, maxBytes := range []int{0, 3 << 20} {
		h, usage := newHistory(t, 128), &proxyUsage{maxBytes: maxBytes}
		h.CommitVersion = 1 // An idle poll reports at least this version.
		watch := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, Proxy: usage.newProxy()}, func() {})
		h.RunUntil("the start", watch.IsStarted)
		h.writeLargeValues(200)
		h.Advance(2 * longPollWait)
		heldBytes := 0
		for _, source := range watch.sources {
			heldBytes += EstimateBytes(source.events...)
		}
		expectAtMost(t, "held bytes", heldBytes, maxProxyBytes)
		expectEqual(t, "counted bytes", usage.totalBytes, heldBytes)
		h.splitFirst()
		usage.maxBytes = 0
		expectRecords(t, h.takeEvents(watch, 200), h.records)
	}
}

func TestDeferredStreamNeedsNoHistoryBeforeItsDiscardedEvents(t *testing.T) {
	h, usage := newHistory(t, 32), &proxyUsage{}
	h.CommitVersion = 1
	watch := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, Proxy: usage.newProxy()}, func() {})
	h.RunUntil("the start", watch.IsStarted)
	h.CommitVersion = 1000 // Other keys have changed while the polls wait.
	h.writeLargeValues(64)
	h.Advance(2 * longPollWait)
	expectEqual(t, "whether sources are deferred", len(watch.deferred) > 0, true)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_WATCH && sent.AfterVersion < 1000 {
			return &api.Response{Status: api.Status_STATUS_HISTORY_LOST}
		}
		return h.serveRead(sent)
	}
	expectRecords(t, h.takeEvents(watch, 64), h.records)
}

func TestUnavailablePartitionsDelayNoDeferredStreamForLong(t *testing.T) {
	h, usage := newHistory(t, 128), &proxyUsage{}
	watch := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, Proxy: usage.newProxy()}, func() {})
	h.RunUntil("the start", watch.IsStarted)
	h.writeLargeValues(200)
	h.Advance(2 * longPollWait)
	last := watch.deferred[len(watch.deferred)-1].source
	h.Serve = func(sent attempt) *api.Response {
		if routing.Partition(sent.Partition) != last.partition {
			return nil
		}
		return h.serveRead(sent)
	}
	startedAt := h.Time
	h.RunUntil("the events of the only available partition", func() bool {
		for len(watch.ready) > 0 && !slices.Contains(watch.ready, last) {
			_, _ = watch.Take()
		}
		return len(watch.ready) > 0
	})
	expectAtMost(t, "the delay", h.Time-startedAt, 20*time.Second)
}

func TestProxyWatchCountsItsPolls(t *testing.T) {
	for maxPollCount, expected := range map[int]error{16: nil, 8: errNoBuffer} {
		h, bytes, polls := newHistory(t, 16), &proxyUsage{}, &proxyUsage{maxBytes: maxPollCount}
		proxy := bytes.newProxy()
		proxy.AddPolls = polls.newProxy().AddBytes
		watch := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, Proxy: proxy}, func() {})
		h.Advance(time.Second)
		expectError(t, watch.Err(), expected)
		if expected == nil {
			expectEqual(t, "counted polls", polls.totalBytes, 16-uncountedPollCount)
		} else {
			h.expectIdle()
		}
	}
}

func TestWatchesThatExceedThePollLimitMakeRoomForTheOthers(t *testing.T) {
	const partitionCount, watchCount = 64, 20
	h, polls := newHistory(t, partitionCount), &proxyUsage{maxBytes: partitionCount * watchCount / 2}
	var watches []*Watch
	for range watchCount {
		watches = append(watches, &Watch{reader: reader{manager: h.core.Manager, onReady: func() {}, proxy: &Proxy{AddPolls: polls.newProxy().AddBytes}}})
	}
	// A burst notifies all watches of each partition, before the caller of any can close it.
	for range partitionCount {
		for _, watch := range watches {
			watch.sources = append(watch.sources, &partitionReader{})
			watch.countPolls()
		}
	}
	endedCount := len(slices.DeleteFunc(watches, func(watch *Watch) bool { return watch.Err() == nil }))
	expectAtMost(t, "ended watches", endedCount, watchCount/2+2)
}

func TestProxyListIsNotRewoundIntoTheRecordsOfASplitPartition(t *testing.T) {
	newRecord := func(key string) *api.Record { return &api.Record{Key: []byte(key), Value: make([]byte, maxProxyBytes)} }
	parent := &partitionReader{position: position{partition: 1}, records: []*api.Record{newRecord("a"), newRecord("b")}, startAfter: []byte("b")}
	lister := &Lister{reader: reader{sources: []*partitionReader{parent}}}
	right := lister.split(parent)[1]
	right.records, right.startAfter = []*api.Record{newRecord("c")}, []byte("c")
	lister.trimSources()
	expectEqual(t, "the right child's record count", len(right.records), 0)
	expectEqual(t, "the right child's startAfter", string(right.startAfter), "b")
}
