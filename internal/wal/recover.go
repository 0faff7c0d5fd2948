package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/vfs"
)

// Open recovers the log in fs, or creates an empty one. It blocks.
//
// The records are durable and contiguous, and start at or below the last offset passed to Release. If a needed
// segment is damaged or missing, they end before the damage. Whatever follows them is destroyed, so it cannot reappear.
func Open(fs vfs.FS, options Options) (*Log, []Record, error) {
	if options.SegmentBytes < 0 {
		return nil, nil, fmt.Errorf("open log: SegmentBytes is %d, expected 0 or more", options.SegmentBytes)
	}
	log, records, err := recoverLog(fs, options)
	if err != nil {
		return nil, nil, fmt.Errorf("open log: %w", err)
	}
	return log, records, nil
}

func recoverLog(fs vfs.FS, options Options) (*Log, []Record, error) {
	scans, err := scanSegments(fs)
	if err != nil {
		return nil, nil, err
	}
	chain, damage := selectChain(scans)
	if err := discardOutsideChain(fs, scans, chain); err != nil {
		return nil, nil, err
	}
	log := newLog(fs, options)
	log.damage = damage
	if len(scans) > 0 {
		log.segments.lastSequence = scans[len(scans)-1].sequence
	}
	var recordLists [][]Record
	for _, scan := range chain {
		retained := scan.segment // A copy, so that the log does not keep the scan's data alive.
		log.segments.retained = append(log.segments.retained, &retained)
		log.segments.usedBytes += scan.usedBytes
		log.end, log.durable, log.lastChecksum = scan.last.getEnd(), scan.last.getEnd(), scan.last.checksum
		recordLists = append(recordLists, scan.records)
	}
	current := log.segments.newSegment(min(initialSegmentBytes, log.segments.maxBytes))
	current.start = log.end
	log.segments.retained = append(log.segments.retained, current)
	return log, slices.Concat(recordLists...), log.segments.prepareFile(current, log.segments.createZeroFile)
}

func newLog(fs vfs.FS, options Options) *Log {
	sectorBytes := fs.SectorBytes()
	log := &Log{
		options: options,
		segments: segmentSet{
			fs:            fs,
			maxBytes:      int64(roundUp(int(cmp.Or(options.SegmentBytes, DefaultSegmentBytes)), sectorBytes)),
			usesPageCache: options.UsesPageCache,
		},
		pending:  frameBuffer{sectorBytes: sectorBytes},
		inFlight: frameBuffer{sectorBytes: sectorBytes},
	}
	log.pending.reset()
	return log
}

// selectChain returns the longest run of consecutive frames from the log's recorded start, by segment,
// and a description of the damage that ends it, if any.
func selectChain(scans []*segmentScan) (chain []*segmentScan, damage string) {
	var start Offset
	for _, scan := range scans {
		start = max(start, scan.last.start)
	}
	// Earlier segments were released. A crash can leave any subset of them.
	firstIndex := 0
	for i, scan := range scans {
		if scan.usedBytes > 0 && scan.start <= start {
			firstIndex = i
		}
	}
	end := start
	for _, scan := range scans[firstIndex:] {
		if scan.usedBytes > 0 {
			isFirst := len(chain) == 0
			if (isFirst && scan.start > start) || (!isFirst && !scan.first.isSuccessorOf(&chain[len(chain)-1].last)) {
				return chain, fmt.Sprintf("records from offset %d are missing or corrupt; discarded segment %s (offset %d) and its successors",
					end, formatSegmentName(scan.sequence), scan.start)
			}
			chain, end, damage = append(chain, scan), scan.last.getEnd(), ""
		}
		// The later frame may be a remnant that a successor segment proves irrelevant, so the search goes on.
		if scan.hasLaterFrame && damage == "" {
			damage = fmt.Sprintf("segment %s is corrupt at position %d; discarded the records from offset %d",
				formatSegmentName(scan.sequence), scan.usedBytes, end)
		}
	}
	return chain, damage
}

// discardOutsideChain durably removes all that is not part of chain. It removes the oldest segments first and then works
// back from the newest, so that a recovery after a crash in between selects the same records.
func discardOutsideChain(fs vfs.FS, scans, chain []*segmentScan) error {
	firstIndex := 0
	if len(chain) > 0 {
		firstIndex = slices.Index(scans, chain[0])
	}
	unneeded := slices.Clone(scans)
	slices.Reverse(unneeded[firstIndex:])
	for _, scan := range unneeded {
		if slices.Contains(chain, scan) {
			continue
		}
		if err := fs.Remove(formatSegmentName(scan.sequence)); err != nil {
			return err
		}
		if err := fs.SyncDirectory(); err != nil {
			return err
		}
	}
	if len(chain) == 0 {
		return nil
	}
	return truncateSegment(fs, &chain[len(chain)-1].segment)
}

// truncateSegment durably removes all that follows the valid frames of target.
func truncateSegment(fs vfs.FS, target *segment) error {
	file, err := fs.Open(formatSegmentName(target.sequence))
	if err != nil {
		return err
	}
	target.fileBytes = target.usedBytes
	if err = file.Truncate(target.usedBytes); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
