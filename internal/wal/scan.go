package wal

import (
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/internal/vfs"
)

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

// scanSegments reads all segment files, in ascending order of sequence.
func scanSegments(fs vfs.FS) ([]*segmentScan, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	var scans []*segmentScan
	for _, name := range names {
		sequence, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		data, err := readDurableContent(fs, name)
		if err != nil {
			return nil, err
		}
		scan, err := scanSegment(data, sequence, fs.SectorBytes())
		if err != nil {
			return nil, fmt.Errorf("segment %s: %w", name, err)
		}
		scans = append(scans, scan)
	}
	return scans, nil
}

// readDurableContent returns the whole sectors of a file. It syncs the file, for the writes of a process that crashed,
// and bypasses the page cache, which after a failed sync shows writes that the disk does not have.
func readDurableContent(fs vfs.FS, name string) (data []byte, err error) {
	file, err := fs.OpenDirect(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.Sync(); err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	sectorBytes := fs.SectorBytes()
	data = vfs.AllocateAligned(int(size)/sectorBytes*sectorBytes, sectorBytes)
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
