package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func TestRecoveryKeepsDurableRecordsAfterFaultAtEachOperation(t *testing.T) {
	for name, fault := range map[string]struct {
		err     error
		restart func(*vfs.Memory)
	}{
		"process crash": {vfs.ErrCrashed, (*vfs.Memory).Restart},
		"power loss":    {vfs.ErrCrashed, (*vfs.Memory).PowerLoss},
		"I/O error":     {syscall.EIO, (*vfs.Memory).Restart},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(6) {
				for operation, isReached := 1, true; isReached; operation++ {
					m := newModelTest(t, seed)
					m.disk.FailAt(operation, fault.err)
					if m.openLog(false) {
						m.runWorkload(200)
					}
					isReached = !m.disk.IsFailurePending()
					// Interrupt each recovery one operation later than the last, until one completes.
					for recoveryOperation := 1; m.hasFailed; recoveryOperation++ {
						fault.restart(m.disk)
						m.disk.FailAt(recoveryOperation, fault.err)
						m.openLog(false)
					}
					m.disk.FailAt(0, nil)
					m.runWorkload(operation % 40)
					m.disk.PowerLoss()
					m.requireOpen(false)
				}
			}
		})
	}
}

// newFilledTest returns a log of several segments, some of them recycled, with all records durable.
func newFilledTest(t *testing.T) *modelTest {
	m := newModelTest(t, 0)
	m.requireOpen(false)
	for i := range 28 {
		if m.commit(70); i == 12 {
			m.release(m.durable)
		}
	}
	return m
}

func TestFlippedBitNeverYieldsWrongOrReappearingRecords(t *testing.T) {
	original := newFilledTest(t)
	lastRecordOffset := original.appended[len(original.appended)-1].Offset
	names, _ := original.disk.List()
	for _, name := range names {
		for position := 0; ; position += 3 {
			m := *original
			m.disk, m.appended = original.disk.Clone(), slices.Clone(original.appended)
			if !m.disk.FlipBit(name, position) {
				break
			}
			m.requireOpen(true)
			if isLost := m.log.End() < lastRecordOffset; isLost != (m.log.Damage() != "") {
				t.Fatalf("flip in %s at %d: end %d, last record at %d, damage %q", name, position, m.log.End(), lastRecordOffset, m.log.Damage())
			}
			m.commit(70)
			m.disk.PowerLoss()
			m.requireOpen(false)
		}
	}
}

func TestMissingSegmentEndsTheRecords(t *testing.T) {
	for index := range 3 {
		m := newFilledTest(t)
		missing := m.log.segments.retained[index]
		if err := m.disk.Remove(formatSegmentName(missing.sequence)); err != nil {
			t.Fatal(err)
		}
		expectedEnd := missing.start
		if index == 0 {
			expectedEnd = 0
		}
		if m.requireOpen(true); m.log.End() != expectedEnd || m.log.Damage() == "" {
			t.Errorf("without segment %d: end %d and damage %q, expected end %d and damage", index, m.log.End(), m.log.Damage(), expectedEnd)
		}
	}
}

func TestRecoveryReusesSpareSegments(t *testing.T) {
	m := newFilledTest(t)
	m.release(m.durable)
	m.commit(1)
	spareCount := len(m.log.segments.spares)
	m.requireOpen(false)
	if m.commit(1); spareCount < 3 || len(m.log.segments.spares) < spareCount-1 {
		t.Errorf("%d spares after the recovery, expected all but one of the %d from before, which should be at least 3", len(m.log.segments.spares), spareCount)
	}
}

func TestReplayRejectsASegmentThatHasChanged(t *testing.T) {
	m := newFilledTest(t)
	recovery, err := Recover(m.disk, m.options, func([]byte) bool { return false })
	if err != nil || len(recovery.Selected) > 0 {
		t.Fatalf("Recover: %v, expected no error and no selected record", err)
	}
	m.disk.FlipBit(formatSegmentName(recovery.chain[0].sequence), 0)
	if err := recovery.Replay(0, func([]Record) error { return nil }); err == nil {
		t.Error("Replay after a flipped bit succeeded, expected an error")
	}
}

func TestOpenRejectsNewerFormatWithoutChangingIt(t *testing.T) {
	disk := vfs.NewMemory(rand.New(rand.NewPCG(0, 0)))
	data := make([]byte, disk.SectorBytes())
	frameHeader{version: formatVersion + 1, sequence: 1}.encode(data)
	file, _ := disk.Create(formatSegmentName(1))
	if _, err := file.WriteAt(data, 0); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(disk, Options{}); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("Open: error %v, expected ErrNewerFormat", err)
	}
	if content, err := disk.ReadFile(formatSegmentName(1)); !slices.Equal(content, data) {
		t.Errorf("segment after Open: %x and error %v, expected %x", content, err, data)
	}
}

// FuzzScanSegment optionally repairs the first checksum, so that mutations also reach the record parser.
func FuzzScanSegment(f *testing.F) {
	const sectorBytes = 64
	for _, payload := range []string{"", "\x03\x00\x00\x00abc", "\x00\x00\x00\x00\x01\x00\x00\x00a", "\x03\x00", "\xff\xff\xff\xffabc"} {
		data := make([]byte, 3*sectorBytes)
		copy(data[frameHeaderBytes:], payload)
		frameHeader{version: formatVersion, sequence: 1, payloadBytes: uint64(len(payload))}.encode(data)
		f.Add(data, uint8(0))
		f.Add(data, uint8(len(payload)+1))
	}
	f.Fuzz(func(t *testing.T, input []byte, payloadBytes uint8) {
		data := slices.Clone(input[:len(input)/sectorBytes*sectorBytes])
		if payloadBytes > 0 && frameHeaderBytes+int(payloadBytes) <= len(data) {
			frameHeader{version: formatVersion, sequence: 1, payloadBytes: uint64(payloadBytes)}.encode(data)
		}
		scan, err := scanSegment(data, 1, sectorBytes, nil)
		if err != nil {
			return
		}
		offset := scan.start
		for _, record := range scan.records {
			if record.Offset != offset {
				t.Fatalf("record at offset %d, expected %d", record.Offset, offset)
			}
			offset += Offset(recordHeaderBytes + len(record.Data))
		}
		if offset != scan.last.getEnd() {
			t.Fatalf("records end at offset %d, expected %d", offset, scan.last.getEnd())
		}
	})
}

// Every sector of a record holds a frame for one of the next sequences that a count from 1 would reach.
func TestFramesInRecycledRecordsAreNoDamage(t *testing.T) {
	const sectorCount = 64
	disk := vfs.NewMemory(rand.New(rand.NewPCG(1, 0)))
	sectorBytes := disk.SectorBytes()
	options, h := Options{SegmentBytes: int64((sectorCount + 1) * sectorBytes), Nonce: 1 << 40}, &manualHost{}
	log, _, err := Open(disk, options)
	if err != nil {
		t.Fatal(err)
	}
	forged := make(bytesMessage, sectorCount*sectorBytes)
	for index := 1; index < sectorCount; index++ {
		frameHeader{version: formatVersion, sequence: uint64(index)}.encode(forged[index*sectorBytes-frameHeaderBytes-recordHeaderBytes:])
	}
	for _, record := range append(slices.Repeat([]bytesMessage{forged}, 8), bytesMessage("last")) {
		log.Release(log.Durable())
		log.Append(record)
		log.Flush(h, func() {})
		h.runAllJobs()
	}
	disk.Restart()
	if reopened, _, err := Open(disk, options); err != nil || reopened.Damage() != "" {
		t.Errorf("error %v and damage %q, expected neither", err, reopened.Damage())
	}
}
