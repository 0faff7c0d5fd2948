package wal

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func TestRecordsAppendedDuringWriteShareTheNextWrite(t *testing.T) {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	m.appendRecord(10)
	firstEnd := m.log.End()
	for range 3 {
		m.flush()
		m.appendRecord(10)
	}
	if _, isWriting := m.log.WriteStartedAt(); !isWriting || m.log.PendingBytes() != int(m.log.End()) {
		t.Fatalf("before the write: isWriting %t, %d pending bytes, expected true and %d", isWriting, m.log.PendingBytes(), m.log.End())
	}
	for _, expected := range []Offset{firstEnd, m.log.End()} {
		if m.host.runJob(host.QueueLog); m.durable != expected {
			t.Fatalf("durable offset %d, expected %d", m.durable, expected)
		}
		m.flush()
	}
	if m.host.runJob(host.QueueLog) {
		t.Error("Flush wrote with no record pending")
	}
}

func TestSteadyStateRecyclesSegmentsWithoutGrowingFiles(t *testing.T) {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	for i := range 500 {
		m.disk.SetFull(i >= 50)
		m.commit(70)
		if end, ok := m.log.OldestSegmentEnd(); ok && m.log.DiskBytes() > 3*testSegmentBytes {
			m.release(end)
		}
		if m.hasFailed || m.log.DiskBytes() > 3*testSegmentBytes {
			t.Fatalf("commit %d: hasFailed %t, %d disk bytes, expected at most %d", i, m.hasFailed, m.log.DiskBytes(), 3*testSegmentBytes)
		}
	}
}

func TestSparesKeepTheInitialSizeWhileSpaceIsLow(t *testing.T) {
	for isLow, expectedBytes := range map[bool]int64{false: 2 * initialSegmentBytes, true: initialSegmentBytes} {
		m := newModelTest(t, 0)
		m.options.SegmentBytes = DefaultSegmentBytes
		m.requireOpen(false)
		m.log.SetSpaceLow(isLow)
		m.commit(initialSegmentBytes / 2)
		if spareBytes := m.log.SpareBytes(); spareBytes != expectedBytes {
			t.Errorf("isLow %t: the spares have %d bytes, expected %d", isLow, spareBytes, expectedBytes)
		}
	}
}

func TestQueuedSpareLeavesTheSpaceOfFreeSpace(t *testing.T) {
	m := newModelTest(t, 0)
	m.options.SegmentBytes = DefaultSegmentBytes
	m.options.FreeSpace = func() error {
		m.disk.SetFull(false)
		return nil
	}
	m.requireOpen(false)
	// The first write queues the job for a spare, and the second exceeds the segment.
	for _, isFull := range []bool{false, true} {
		m.disk.SetFull(isFull)
		m.appendRecord(initialSegmentBytes * 3 / 4)
		m.flush()
		m.host.runJob(host.QueueLog)
	}
	m.host.runAllJobs()
	if spareBytes := m.log.SpareBytes(); spareBytes != initialSegmentBytes {
		t.Errorf("the spares have %d bytes, expected %d", spareBytes, initialSegmentBytes)
	}
	m.commit(initialSegmentBytes)
	m.disk.PowerLoss()
	m.requireOpen(false)
}

func TestFrameThatDoesNotFitIsWrittenAgainAfterFreeSpace(t *testing.T) {
	for _, isFreed := range []bool{true, false} {
		m := newModelTest(t, 0)
		m.options.FreeSpace = func() error {
			m.disk.SetFull(!isFreed)
			return nil
		}
		m.requireOpen(false)
		m.disk.SetFull(true)
		m.commit(2 * testSegmentBytes)
		if isDurable := m.log.Durable() == m.log.End(); isDurable != isFreed || m.hasFailed == isFreed {
			t.Errorf("isFreed %t: isDurable %t, hasFailed %t", isFreed, isDurable, m.hasFailed)
		}
		m.disk.SetFull(false)
		m.disk.PowerLoss()
		m.requireOpen(false)
	}
}

func TestFrameThatDoesNotFitWaitsForSpace(t *testing.T) {
	m := newModelTest(t, 0)
	m.options.OnNoSpace = func(error) {}
	m.requireOpen(false)
	m.disk.SetFull(true)
	m.appendRecord(2 * testSegmentBytes)
	for _, isFull := range []bool{true, true, false} {
		m.disk.SetFull(isFull)
		m.host.elapsed += spaceRetryInterval
		m.flush()
		m.host.runAllJobs()
		if isDurable := m.log.Durable() == m.log.End(); isDurable == isFull || m.hasFailed {
			t.Fatalf("isFull %t: isDurable %t, hasFailed %t", isFull, isDurable, m.hasFailed)
		}
	}
	m.commit(70)
	m.disk.PowerLoss()
	m.requireOpen(false)
}

func TestReleaseOnIdleLogRemovesSegments(t *testing.T) {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	for range 10 * maxSpareCount {
		m.commit(70)
	}
	m.release(m.durable)
	m.flush()
	m.host.runAllJobs()
	// The frame that records the release can begin a second retained segment.
	if names, _ := m.disk.List(); len(names) > 2+maxSpareCount {
		t.Errorf("files %q, expected at most %d", names, 2+maxSpareCount)
	}
}

func TestCommitsContinueWhileFileQueueIsBlocked(t *testing.T) {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	for range 20 {
		m.appendRecord(100)
		m.flush()
		m.host.runJob(host.QueueLog)
	}
	if m.durable != m.log.End() {
		t.Errorf("durable offset %d, expected %d", m.durable, m.log.End())
	}
	m.disk.PowerLoss()
	m.requireOpen(false)
}

func TestLogNeverAdvancesAfterFailedSync(t *testing.T) {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	m.disk.FailAt(2, syscall.EIO)
	m.commit(10)
	m.commit(10)
	if err := m.log.SyncNow(); err == nil || !m.hasFailed || m.log.Durable() != 0 {
		t.Errorf("SyncNow error %v, hasFailed %t, durable offset %d, expected an error, true and 0", err, m.hasFailed, m.log.Durable())
	}
}

func TestAppendDoesNotAllocate(t *testing.T) {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	var message host.Message = make(bytesMessage, 100)
	if allocations := testing.AllocsPerRun(10000, func() { m.log.Append(message) }); allocations != 0 {
		t.Errorf("%v allocations per Append, expected 0", allocations)
	}
}

func openDirectory(tb testing.TB, path string) *vfs.Directory {
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { directory.Close() })
	return directory
}

func TestLargeAndEmptyRecordsSurviveReopenOnDisk(t *testing.T) {
	directory := openDirectory(t, t.TempDir())
	messages := []bytesMessage{bytes.Repeat([]byte("x"), 16<<20), {}, []byte("small"), nil}
	for count, message := range messages {
		log, records, err := Open(directory, Options{})
		if err != nil || len(records) != count {
			t.Fatalf("Open: %d records and error %v, expected %d records", len(records), err, count)
		}
		for i, record := range records {
			if !bytes.Equal(record.Data, messages[i]) {
				t.Errorf("record %d differs: %d bytes, expected %d", i, len(record.Data), len(messages[i]))
			}
		}
		log.Append(message)
		if err := log.SyncNow(); err != nil {
			t.Fatal(err)
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
