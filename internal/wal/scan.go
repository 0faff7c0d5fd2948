package wal

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/vfs"
)

// scanWorkerCount is the number of segments that are read at once. Direct reads have no readahead.
const scanWorkerCount = 16

// segmentScan is the valid prefix of one segment file.
type segmentScan struct {
	segment
	// first and last are the prefix's first and last frames, if usedBytes is not 0.
	first, last frame
	records     []Record
	// hasLaterFrame is set if an intact frame follows an invalid one.
	// Only one write is in flight at a time, so that invalid frame was once durable.
	hasLaterFrame bool
}

// scanSegments returns the scans of all segment files, in ascending order of sequence.
// Only reads run concurrently, so the order of the operations that change the disk is deterministic.
func scanSegments(fs vfs.FS) ([]*segmentScan, error) {
	sequences, err := syncSegments(fs)
	if err != nil {
		return nil, err
	}
	scans := make([]*segmentScan, len(sequences))
	var group errgroup.Group
	group.SetLimit(scanWorkerCount)
	for index, sequence := range sequences {
		group.Go(func() error {
			name := formatSegmentName(sequence)
			data, err := readSectors(fs, name)
			if err == nil {
				scans[index], err = scanSegment(data, sequence, fs.SectorBytes())
			}
			if err != nil {
				return fmt.Errorf("segment %s: %w", name, err)
			}
			return nil
		})
	}
	return scans, group.Wait()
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

// readSectors returns the whole sectors of a file. It bypasses the page cache,
// which after a failed sync shows writes that the disk does not have.
func readSectors(fs vfs.FS, name string) ([]byte, error) {
	file, err := fs.OpenDirect(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	sectorBytes := fs.SectorBytes()
	data := vfs.AllocateAligned(int(size)/sectorBytes*sectorBytes, sectorBytes)
	_, err = file.ReadAt(data, 0)
	return data, err
}

// scanSegment parses data, whose length is a multiple of sectorBytes.
func scanSegment(data []byte, sequence uint64, sectorBytes int) (*segmentScan, error) {
	scan := &segmentScan{segment: segment{sequence: sequence, fileBytes: int64(len(data))}}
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
	for rest := data[scan.usedBytes:]; len(rest) > 0 && !scan.hasLaterFrame; rest = rest[sectorBytes:] {
		_, scan.hasLaterFrame = decodeFrame(rest, sequence)
	}
	return scan, nil
}
