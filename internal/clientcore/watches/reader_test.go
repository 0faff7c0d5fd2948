package watches

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
)

// history serves LIST and WATCH from writes of new keys, in key order. Write i has version i+1 in every partition.
type history struct {
	*harness
	records      []*api.Record
	fetchedCount int
}

func newHistory(t *testing.T, layout routing.Layout) *history {
	h := &history{harness: newHarness(t, layout)}
	h.Serve, h.CommitVersion = h.serveRead, 0
	h.ServeStreams(true)
	return h
}

func (h *history) write(prefix string, count int) {
	for range count {
		h.CommitVersion++
		h.records = append(h.records, &api.Record{Key: fmt.Appendf(nil, "%s%06d", prefix, h.CommitVersion), Version: h.CommitVersion})
	}
}

func (h *history) serveRead(sent attempt) *api.Response {
	response := &api.Response{}
	hashes := h.Layout.Range(routing.Partition(sent.Partition))
	valueBytes := 0
	for _, record := range h.records {
		switch {
		case response.HasMore || !hashes.Contains(routing.HashKey(record.Key)) || !strings.HasPrefix(string(record.Key), string(sent.Key)):
		case sent.Operation == api.Operation_OPERATION_WATCH:
			if record.Version > sent.AfterVersion {
				response.Events = append(response.Events, &api.Event{Record: record})
			}
		case string(record.Key) <= string(sent.StartAfter):
		case len(response.Records) == int(sent.Limit):
			response.HasMore = true
		case sent.MaxValueBytes != 0 && valueBytes+len(record.Value) > int(sent.MaxValueBytes):
			response.HasMore, response.OmittedValueBytes = true, uint32(len(record.Value))
			response.NextStartAfter = append(slices.Clone(record.Key), math.MaxUint8)
			response.NextStartAfter[len(record.Key)-1]--
		default:
			response.Records, valueBytes = append(response.Records, record), valueBytes+len(record.Value)
		}
	}
	h.fetchedCount += len(response.Records)
	if sent.Operation == api.Operation_OPERATION_WATCH && len(response.Events) == 0 {
		response.CommitVersion = max(h.CommitVersion, 1)
		h.Schedule(time.Duration(sent.WaitMs)*time.Millisecond, func() { h.Reply(sent, response) })
		return nil
	}
	return response
}

// takePage calls Take only after onReady, as a driver does.
func (h *history) takePage(lister *Lister, isReady *bool) (page []*api.Record, isLast bool) {
	h.t.Helper()
	for {
		*isReady = false
		page, isLast, err := lister.Take()
		expectError(h.t, err, nil)
		if len(page) > 0 || isLast {
			return page, isLast
		}
		h.RunUntil("onReady", func() bool { return *isReady })
	}
}

func (h *history) list(options ListOptions, afterPage func()) ([]*api.Record, Cursor) {
	var isReady, isLast bool
	var records, page []*api.Record
	lister := h.core.List(options, func() { isReady = true })
	defer lister.Cancel(failure.ErrClosed)
	for !isLast {
		page, isLast = h.takePage(lister, &isReady)
		records = append(records, page...)
		afterPage()
	}
	return records, lister.Cursor()
}

// takeEvents returns the records of the next count events, in version order.
func (h *history) takeEvents(watch *Watch, count int) (records []*api.Record) {
	h.t.Helper()
	h.RunUntil(fmt.Sprintf("the arrival of %d events", count), func() bool {
		events, err := watch.Take()
		expectError(h.t, err, nil)
		for _, event := range events {
			records = append(records, event.Record)
		}
		return len(records) >= count
	})
	slices.SortFunc(records, func(a, b *api.Record) int { return int(a.Version) - int(b.Version) })
	return records
}

func (h *history) splitFirst() { h.Split(routing.Partition(h.Routes.List()[0].Partition)) }

func expectRecords(t *testing.T, actual, expected []*api.Record) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%d records, expected %d in order: %.300s", len(actual), len(expected), fmt.Sprint(actual))
	}
}

func TestListMergesPartitionsThroughSplits(t *testing.T) {
	for _, pageSize := range []int{1, 7, 100} {
		h := newHistory(t, 4)
		h.write("k", 300)
		splitCount := 0
		records, _ := h.list(ListOptions{Prefix: []byte("k"), StartAfter: h.records[9].Key, PageSize: pageSize}, func() {
			if splitCount++; splitCount < 10 {
				h.splitFirst()
			}
		})
		expectRecords(t, records, h.records[10:])
		h.expectIdle()
	}
}

func TestListFetchesLittleMoreThanAPage(t *testing.T) {
	h := newHistory(t, 64)
	h.write("k", 20_000)
	var isReady bool
	lister := h.core.List(ListOptions{PageSize: 1000}, func() { isReady = true })
	page, _ := h.takePage(lister, &isReady)
	expectRecords(t, page, h.records[:len(page)])
	expectAtMost(t, "fetched records", h.fetchedCount, 2000)
	expectAtMost(t, "records missing from the page", 1000-len(page), 200)
}

func TestListWithTagReadsOnePartition(t *testing.T) {
	h := newHistory(t, 16)
	h.write("{tag}", 50)
	records, _ := h.list(ListOptions{Prefix: []byte("{tag}")}, func() {})
	expectRecords(t, records, h.records)
	expectEqual(t, "LIST count", len(h.GetSent(api.Operation_OPERATION_LIST)), 1)
}

func TestListThenWatchMissesNothing(t *testing.T) {
	for _, prefix := range []string{"k", "{tag}"} {
		h := newHistory(t, 2)
		h.write(prefix+"b", 100)
		pageCount := 0
		_, cursor := h.list(ListOptions{Prefix: []byte(prefix), PageSize: 10}, func() {
			if pageCount++; pageCount == 1 {
				h.splitFirst()
			}
		})
		// The keys sort before the listed ones, as do writes that a list has already passed.
		h.write(prefix+"a", 30)
		h.splitFirst()
		watch := h.core.Watch(WatchOptions{Key: []byte(prefix), IsPrefix: true, After: cursor}, func() {})
		expectRecords(t, h.takeEvents(watch, 30), h.records[100:])
	}
}

func TestListCursorIsThatOfFirstPage(t *testing.T) {
	h := newHistory(t, 1)
	h.write("k", 30)
	_, cursor := h.list(ListOptions{PageSize: 10}, func() { h.CommitVersion++ })
	expectEqual(t, "cursor's version", cursor.positions[0].version, 30)
}

func TestWatchResumesInAnotherSessionAfterSplits(t *testing.T) {
	h := newHistory(t, 2)
	h.write("k", 5)
	options := WatchOptions{Key: []byte("k"), IsPrefix: true}
	watch := h.core.Watch(options, func() {})
	h.RunUntil("the watch's start", watch.IsStarted)
	h.write("k", 20)
	h.splitFirst()
	expectRecords(t, h.takeEvents(watch, 20), h.records[5:])
	h.write("k", 20)
	h.Advance(5 * time.Second) // The events arrive, but are not taken.
	expectError(t, options.After.UnmarshalText([]byte(watch.Cursor().String())), nil)
	watch.Cancel(failure.ErrClosed)
	h.expectIdle()

	h.splitFirst()
	h.startClient()
	expectRecords(t, h.takeEvents(h.core.Watch(options, func() {}), 20), h.records[25:])
}

func TestRedirectAdvancesWatch(t *testing.T) {
	h := newHarness(t, 1)
	h.Serve = serveNothing
	h.ServeStreams(true)
	h.core.Watch(WatchOptions{IsPrefix: true}, func() {})
	h.Advance(10 * time.Millisecond)
	h.Split(1)
	parked := h.GetSent(api.Operation_OPERATION_WATCH)[0]
	h.Reply(parked, &api.Response{Status: api.Status_STATUS_REDIRECT, CommitVersion: 77, Routes: h.Routes.List()})
	watches := h.GetSent(api.Operation_OPERATION_WATCH)
	expectEqual(t, "children's after_version", [2]uint64{watches[1].AfterVersion, watches[2].AfterVersion}, [2]uint64{77, 77})
}

func TestWatchEndsExplicitly(t *testing.T) {
	for expected, cause := range map[error]func(*history, *WatchOptions){
		failure.ErrHistoryLost: func(h *history, _ *WatchOptions) {
			h.ServeStatuses(api.Status_STATUS_HISTORY_LOST)
			h.ServeStreams(true)
		},
		failure.ErrWrongCluster: func(h *history, _ *WatchOptions) { h.RestoreCluster() },
		failure.ErrInvalid:      func(_ *history, options *WatchOptions) { options.Key = []byte("other") },
	} {
		h := newHistory(t, 2)
		_, cursor := h.list(ListOptions{Prefix: []byte("k")}, func() {})
		options := WatchOptions{Key: []byte("k"), IsPrefix: true, After: cursor}
		cause(h, &options)
		watch := h.core.Watch(options, func() {})
		h.expectIdle()
		_, err := watch.Take()
		expectError(t, err, expected)
	}
}

func TestDamagedCursorIsRejected(t *testing.T) {
	text := Cursor{clusterID: 1, positions: []position{{2, 5}, {3, 6}}}.String()
	for length := 1; length < len(text); length++ {
		expectError(t, new(Cursor).UnmarshalText([]byte(text[:length])), failure.ErrInvalid)
	}
}
