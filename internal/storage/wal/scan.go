package wal

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// readerCount is the number of segments that are read at once, and so in memory. Direct reads have no readahead.
const readerCount = 2

// segmentScan is the valid prefix of one segment file.
type segmentScan struct {
	segment
	// first and last are the prefix's first and last frames, without their payloads, if usedBytes is not 0.
	first, last frame
	records     []Record
	// hasLaterFrame is set if an intact frame follows an invalid one.
	// Only one write is in flight at a time, so that invalid frame was once durable.
	hasLaterFrame bool
}

// isBlank reports whether the segment has no intact frame.
func (s *segmentScan) isBlank() bool { return s.usedBytes == 0 && !s.hasLaterFrame }

// segmentReader scans one segment after another in the same memory.
type segmentReader struct {
	buffer  []byte
	records []Record
}

// scanSegments returns the scans of all segment files, in ascending order of sequence, with the records that
// isSelected accepts.
func scanSegments(fs vfs.FS, readers *[readerCount]segmentReader, isSelected func(data []byte) bool) ([]*segmentScan, error) {
	sequences, err := syncSegments(fs)
	if err != nil {
		return nil, err
	}
	var scans []*segmentScan
	err = visitSegments(fs, readers, sequences, func(scan *segmentScan) error {
		var selected []Record
		for _, record := range scan.records {
			if isSelected(record.Data) {
				selected = append(selected, Record{Offset: record.Offset, Data: bytes.Clone(record.Data)})
			}
		}
		scan.records, scans = selected, append(scans, scan)
		return nil
	})
	return scans, err
}

// visitSegments calls visit with the scan of each segment in turn, while it reads the next ones. The records are valid
// during the call. Only reads run concurrently, so the order of the operations that change the disk is deterministic.
func visitSegments(fs vfs.FS, readers *[readerCount]segmentReader, sequences []uint64, visit func(*segmentScan) error) error {
	var reads [readerCount]errgroup.Group
	scans := make([]*segmentScan, len(sequences))
	startRead := func(index int) {
		if index < len(sequences) {
			reads[index%readerCount].Go(func() (err error) {
				scans[index], err = readers[index%readerCount].scanFile(fs, sequences[index])
				return err
			})
		}
	}
	for index := range reads {
		startRead(index)
		defer reads[index].Wait() //nolint:errcheck // A read is outstanding only after another error.
	}
	for index, sequence := range sequences {
		if err := reads[index%readerCount].Wait(); err != nil {
			return fmt.Errorf("segment %s: %w", formatSegmentName(sequence), err)
		}
		if err := visit(scans[index]); err != nil {
			return err
		}
		startRead(index + readerCount)
	}
	return nil
}

// syncSegments makes the writes of a crashed process durable, and returns the sequences of all segments.
func syncSegments(fs vfs.FS) (sequences []uint64, err error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		sequence, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		file, err := fs.Open(name)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return nil, err
		}
		sequences = append(sequences, sequence)
	}
	return sequences, nil
}

// scanFile scans the whole sectors of a segment. It bypasses the page cache,
// which after a failed sync shows writes that the disk does not have.
func (r *segmentReader) scanFile(fs vfs.FS, sequence uint64) (*segmentScan, error) {
	file, err := fs.OpenDirect(formatSegmentName(sequence))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	sectorBytes := fs.SectorBytes()
	length := int(size) / sectorBytes * sectorBytes
	if length > len(r.buffer) {
		r.buffer = vfs.AllocateAligned(length, sectorBytes)
	}
	if _, err := file.ReadAt(r.buffer[:length], 0); err != nil {
		return nil, err
	}
	scan, err := scanSegment(r.buffer[:length], sequence, sectorBytes, r.records[:0])
	if err == nil {
		r.records = scan.records
	}
	return scan, err
}

// scanSegment parses data, whose length is a multiple of sectorBytes. It appends the records to an empty buffer.
func scanSegment(data []byte, sequence uint64, sectorBytes int, buffer []Record) (*segmentScan, error) {
	scan := &segmentScan{segment: segment{sequence: sequence, fileBytes: int64(len(data))}, records: buffer}
	for {
		next, ok := decodeFrame(data[scan.usedBytes:], sequence)
		if !ok || (scan.usedBytes > 0 && !next.isSuccessorOf(&scan.last)) {
			break
		}
		if next.version > formatVersion {
			return nil, fmt.Errorf("%w: version %d, but this release reads up to version %d", ErrNewerFormat, next.version, formatVersion)
		}
		records, ok := next.appendRecords(scan.records)
		if !ok {
			break
		}
		if scan.usedBytes == 0 {
			scan.first, scan.start = next, next.offset
		}
		scan.last, scan.records = next, records
		scan.usedBytes += int64(roundUp(frameHeaderBytes+len(next.payload), sectorBytes))
	}
	scan.first.payload, scan.last.payload = nil, nil
	for rest := data[scan.usedBytes:]; len(rest) > 0 && !scan.hasLaterFrame; rest = rest[sectorBytes:] {
		_, scan.hasLaterFrame = decodeFrame(rest, sequence)
	}
	return scan, nil
}
