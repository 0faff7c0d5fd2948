package watches

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
)

// loseSplits makes the client learn of splitCount nested splits of the first partition, which no node knows.
func (h *history) loseSplits(splitCount int) {
	partition := routing.Partition(h.Routes.List()[0].Partition)
	for depth := range splitCount {
		response := &api.Response{}
		for _, child := range partition.Children() {
			response.Routes = append(response.Routes, &api.Route{
				Partition: uint64(child), Epoch: uint64(2 + depth), Members: []*api.Endpoint{{Name: "a", Address: "a"}},
			})
		}
		h.core.router.LearnRoutes(response)
		partition = partition.Children()[1]
	}
}

func TestListReturnsFromALostSplit(t *testing.T) {
	for _, splitCount := range []int{1, 2} {
		for _, precedingPageCount := range []int{0, 1, 3} {
			t.Run(fmt.Sprintf("%d splits after %d pages", splitCount, precedingPageCount), func(t *testing.T) {
				h, pageCount, countedBytes := newHistory(t, 3), 0, 0
				h.write("k", 100)
				h.warmUp()
				countPage := func() {
					if pageCount++; pageCount == precedingPageCount+1 {
						h.loseSplits(splitCount)
					}
				}
				countPage()
				proxy := &Proxy{ReservesValues: true, AddBytes: func(byteCount int) error { countedBytes += byteCount; return nil }}
				records, cursor := h.list(ListOptions{Prefix: []byte("k"), PageSize: 10, Proxy: proxy}, countPage)
				expectRecords(t, records, h.records)
				expectEqual(t, "position count", len(cursor.positions), 3)
				expectEqual(t, "counted bytes", countedBytes, EstimateBytes(records...))
				h.expectIdle()
			})
		}
	}
}

func TestWatchReturnsFromALostSplit(t *testing.T) {
	for _, prefix := range []string{"k", "{tag}"} {
		for _, splitCount := range []int{1, 2} {
			for _, isStarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %d splits, started %t", prefix, splitCount, isStarted), func(t *testing.T) {
					h := newHistory(t, 1)
					h.write("other", 1)
					h.warmUp()
					if !isStarted {
						h.loseSplits(splitCount)
					}
					watch := h.core.Watch(WatchOptions{Key: []byte(prefix), IsPrefix: true}, func() {})
					h.RunUntil("the watch's start", watch.IsStarted)
					if isStarted {
						h.loseSplits(splitCount)
					}
					h.write(prefix, 30)
					expectRecords(t, h.takeEvents(watch, 30), h.records[1:])
					cursor := watch.Cursor()
					expectEqual(t, "position count", len(cursor.positions), 1)
					watch.Cancel(failure.ErrClosed)

					h.write(prefix, 5)
					resumed := h.core.Watch(WatchOptions{Key: []byte(prefix), IsPrefix: true, After: cursor}, func() {})
					expectRecords(t, h.takeEvents(resumed, 5), h.records[31:])
					resumed.Cancel(failure.ErrClosed)
					h.expectIdle()
				})
			}
		}
	}
}

func TestWatchReturnsToTheParentOfALostSplit(t *testing.T) {
	h := newHistory(t, 1)
	h.Split(1)
	watch := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true}, func() {})
	h.write("k", 1)
	h.RunUntil("the watch's start", watch.IsStarted)

	h.Routes.RemoveRoot(1)
	h.SetRoute(1, 3, "a", "b", "c")
	h.Disconnect("a")
	h.warmUp() // A read finds the parent.
	_, err := watch.Take()
	expectError(t, err, nil)
	h.write("k", 1)
	h.Advance(time.Minute)
	if events, err := watch.Take(); len(events) == 0 && err == nil {
		t.Errorf("the watch has had no event for a minute after the write, expected that event or an error")
	}
}
