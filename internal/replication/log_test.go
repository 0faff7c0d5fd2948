package replication

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

func TestLogKeepsEntriesInBoundedBuffers(t *testing.T) {
	random, config := rand.New(rand.NewPCG(1, 2)), &Config{MaxAppendBytes: 32}
	log, expected := newLog(Position{}, config), map[ids.LogIndex][]byte{}
	drawIndex := func() ids.LogIndex {
		return log.base.Index + ids.LogIndex(random.IntN(int(log.LastIndex()-log.base.Index)+1))
	}
	for step := range 5000 {
		switch random.IntN(40) {
		case 0:
			log.truncateAfter(drawIndex())
		case 1:
			log.releaseThrough(drawIndex())
		case 2:
			log = log.clone()
		default:
			expected[log.LastIndex()+1] = bytes.Repeat([]byte{byte(step)}, random.IntN(100))
			log.appendEntry(1, expected[log.LastIndex()+1])
		}
		duplicate := Log{base: log.base}
		for duplicate.LastIndex() < log.LastIndex() {
			entries, _ := log.getEntries(duplicate.LastIndex(), log.LastIndex(), math.MaxInt)
			duplicate.appendEncoded(entries)
		}
		for index := log.base.Index + 1; index <= log.LastIndex(); index++ {
			if !bytes.Equal(log.GetPayload(index), expected[index]) || !bytes.Equal(duplicate.GetPayload(index), expected[index]) {
				t.Fatalf("step %d, index %d: payload %x, copied as %x, expected %x", step, index, log.GetPayload(index), duplicate.GetPayload(index), expected[index])
			}
		}
		if size := log.data.tail.data.Len(); size > log.data.maxBytes || duplicate.Bytes() != log.Bytes() {
			t.Fatalf("step %d: last buffer of %d bytes, expected at most %d; %d of %d bytes copied", step, size, log.data.maxBytes, duplicate.Bytes(), log.Bytes())
		}
	}
}

// BenchmarkLogGrowth reports the longest append while a log grows to 128 MiB.
func BenchmarkLogGrowth(b *testing.B) {
	var longest time.Duration
	payload := make([]byte, 1<<10)
	for b.Loop() {
		for log := newLog(Position{}, &Config{MaxAppendBytes: 512 << 10}); log.Bytes() < 128<<20; {
			start := time.Now()
			log.appendEntry(1, payload)
			longest = max(longest, time.Since(start))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}

func TestLongLogHasLittleSpareCapacity(t *testing.T) {
	log := newLog(Position{}, &Config{MaxAppendBytes: 512 << 10})
	for range 2000 {
		log.appendEntry(1, make([]byte, 16_000))
	}
	spareBytes := 0
	for _, full := range log.data.full {
		spareBytes += full.data.SpareCount()
	}
	if spareBytes > log.Bytes()/8 {
		t.Errorf("the full buffers of a log of %d bytes have %d spare bytes, expected at most an eighth", log.Bytes(), spareBytes)
	}
}
