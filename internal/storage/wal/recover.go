package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// Open recovers the log in fs, or creates an empty one. It blocks.
//
// The records are durable and contiguous, and start at or below the last offset passed to Release. If a needed
// segment is damaged or missing, they end before the damage. Whatever follows them is destroyed, so it cannot reappear.
func Open(fs vfs.FS, options Options) (*Log, []Record, error) {
	recovery, err := Recover(fs, options, func([]byte) bool { return true })
	if err != nil {
		return nil, nil, err
	}
	return recovery.Log, recovery.Selected, nil
}

// Recovery is an opened log whose records can be read without holding them all in memory.
type Recovery struct {
	Log *Log
	// Selected holds the recovered records that the caller of Recover has selected.
	Selected []Record
	chain    []*segmentScan
	readers  [readerCount]segmentReader
}

// Recover is Open for a log that may be large. It keeps only the records that isSelected accepts.
func Recover(fs vfs.FS, options Options, isSelected func(data []byte) bool) (*Recovery, error) {
	if options.SegmentBytes < 0 {
		return nil, fmt.Errorf("open log: SegmentBytes is %d, expected 0 or more", options.SegmentBytes)
	}
	recovery := &Recovery{Log: newLog(fs, options)}
	recovery.Log.segments.lastSequence = options.Nonce % maxInitialSequence
	if err := recovery.recoverLog(fs, isSelected); err != nil {
		return nil, fmt.Errorf("open log: %w", err)
	}
	return recovery, nil
}

// Replay reads the segments with records from offset on again, and calls visit with all the records of each.
// They are valid during the call. It blocks, and must precede any use of the log's Flush or Release.
func (r *Recovery) Replay(offset Offset, visit func([]Record) error) error {
	var sequences []uint64
	for _, scan := range r.chain {
		if scan.last.getEnd() > offset {
			sequences = append(sequences, scan.sequence)
		}
	}
	return visitSegments(r.Log.segments.fs, &r.readers, sequences, func(scan *segmentScan) error {
		expected := r.chain[slices.IndexFunc(r.chain, func(other *segmentScan) bool { return other.sequence == scan.sequence })]
		if scan.usedBytes != expected.usedBytes || scan.last.checksum != expected.last.checksum {
			return fmt.Errorf("log segment %s has %d valid bytes, but had %d when it was first read",
				formatSegmentName(scan.sequence), scan.usedBytes, expected.usedBytes)
		}
		return visit(scan.records)
	})
}

func (r *Recovery) recoverLog(fs vfs.FS, isSelected func(data []byte) bool) error {
	scans, err := scanSegments(fs, &r.readers, isSelected)
	if err != nil {
		return err
	}
	log := r.Log
	r.chain, log.damage = selectChain(scans)
	if onDamage := log.options.OnDamage; log.damage != "" && onDamage != nil {
		if err := onDamage(); err != nil {
			return err
		}
	}
	if len(scans) > 0 {
		log.segments.lastSequence = max(log.segments.lastSequence, scans[len(scans)-1].sequence)
	}
	var reusable, others []*segmentScan
	for _, scan := range scans {
		if scan.isBlank() && scan.fileBytes >= log.segments.getInitialBytes() {
			reusable = append(reusable, scan)
		} else {
			others = append(others, scan)
		}
	}
	for _, scan := range r.chain {
		retained := scan.segment // A copy, so that the log does not keep the scan's records alive.
		log.segments.retained = append(log.segments.retained, &retained)
		log.segments.usedBytes += scan.usedBytes
		log.end, log.durable, log.lastChecksum = scan.last.getEnd(), scan.last.getEnd(), scan.last.checksum
		r.Selected = append(r.Selected, scan.records...)
	}
	chain := r.chain
	log.prepareFiles = func() error {
		if err := discardOutsideChain(fs, others, chain); err != nil {
			return err
		}
		if last := len(chain) - 1; last >= 0 {
			if err := truncateSegment(fs, log.segments.retained[last]); err != nil {
				return err
			}
		}
		return log.segments.startSegment(log.durable, reusable)
	}
	if len(chain) > 0 && chain[len(chain)-1].last.version < log.options.ReadOnlyBelowFormat {
		return nil
	}
	return log.finishRecovery()
}

// finishRecovery prepares the files for the first write, unless that is done. It blocks.
func (l *Log) finishRecovery() error {
	prepareFiles := l.prepareFiles
	if l.prepareFiles = nil; prepareFiles == nil {
		return nil
	}
	return prepareFiles()
}

func (s *segmentSet) getInitialBytes() int64 { return min(initialSegmentBytes, s.maxBytes) }

// startSegment prepares the current segment, for the records from offset on. It reuses the blank segments, because removing
// them and filling new ones would delay the start, and then the commits. Their new names invalidate any damaged frame.
func (s *segmentSet) startSegment(offset Offset, blanks []*segmentScan) error {
	for _, blank := range blanks {
		renamed := s.newSegment(blank.fileBytes)
		if err := s.fs.Rename(formatSegmentName(blank.sequence), formatSegmentName(renamed.sequence)); err != nil {
			return err
		}
		s.released = append(s.released, renamed)
	}
	var current *segment
	createFile := s.createZeroFile
	if last := len(s.released) - 1; last >= 0 {
		current, s.released, createFile = s.released[last], s.released[:last], func(*segment) error { return nil }
	} else {
		current = s.newSegment(s.getInitialBytes())
	}
	current.start = offset
	s.retained = append(s.retained, current)
	return s.prepareFile(current, createFile)
}

func newLog(fs vfs.FS, options Options) *Log {
	sectorBytes := fs.SectorBytes()
	log := &Log{
		options: options,
		segments: segmentSet{
			fs:       fs,
			maxBytes: int64(roundUp(int(cmp.Or(options.SegmentBytes, DefaultSegmentBytes)), sectorBytes)),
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

// discardOutsideChain durably removes the segments that are not part of chain. It removes the oldest segments first and then works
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
	return nil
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
