package watches

import "testing"

func TestListOfOnePartitionsKeysTakesFewRoundTrips(t *testing.T) {
	h := newHistory(t, 128)
	h.write("k-{tag}", 10_000)
	h.write("k-~", 2000) // These keep the other partitions from being exhausted.
	startedAt := h.Time
	records, _ := h.list(ListOptions{Prefix: []byte("k-")}, func() {})
	expectRecords(t, records, h.records)
	expectAtMost(t, "duration", h.Time-startedAt, 30*roundTrip)
}
