package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

const (
	segmentPrefix = "wal-"
	// maxInitialSequence bounds the random number above which Open continues the sequences.
	maxInitialSequence = 1 << 62
	// initialSegmentBytes is the size of the segment that Open pre-writes. It is small so that a start is quick.
	initialSegmentBytes = 1 << 20
	// lowSpaceDivisor gives the part of Options.SegmentBytes that a new segment has while space is low.
	lowSpaceDivisor = 32
	// zeroFillBytes is the size of one pre-write. A commit can queue behind one in the disk.
	zeroFillBytes = 256 << 10
	// maxSpareCount bounds the segments that wait for reuse. One round of snapshots can release most of the log.
	// Only released segments become additional spares, so they never raise the peak disk use.
	maxSpareCount = 64
)

// segment is one file of the log.
type segment struct {
	sequence uint64
	// start is the offset of the first record.
	start                Offset
	usedBytes, fileBytes int64
	// file makes each write durable. It is nil unless the segment is the last retained one or a spare.
	file vfs.File
}

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%s%016x", segmentPrefix, sequence)
}

func parseSegmentName(name string) (sequence uint64, ok bool) {
	sequence, err := strconv.ParseUint(strings.TrimPrefix(name, segmentPrefix), 16, 64)
	return sequence, err == nil && name == formatSegmentName(sequence)
}

// segmentSet moves segments through their states: spare, retained, released, and spare again or removed.
type segmentSet struct {
	fs       vfs.FS
	maxBytes int64
	// isSpaceLow is also accessed by disk jobs.
	isSpaceLow atomic.Bool

	// Each list is in ascending order of sequence. Writes go to the last retained segment.
	released, retained, spares []*segment
	// preparingCount is the number of disk jobs that will each add a spare.
	preparingCount int
	lastSequence   uint64
	// usedBytes is the sum over retained.
	usedBytes int64
}

func (s *segmentSet) getCurrent() *segment {
	return s.retained[len(s.retained)-1]
}

// allocate reserves frameBytes for the frame that starts at offset. If it moves on to a spare, it also returns the
// previous segment's file for the caller to close. Without a spare the segment grows, so a commit never waits for one.
func (s *segmentSet) allocate(offset Offset, frameBytes int64) (target *segment, position int64, fullFile vfs.File) {
	target = s.getCurrent()
	if target.usedBytes+frameBytes > target.fileBytes && target.start < offset && len(s.spares) > 0 {
		fullFile, target.file = target.file, nil
		target, s.spares = s.spares[0], s.spares[1:]
		target.start = offset
		s.retained = append(s.retained, target)
	}
	position = target.usedBytes
	target.usedBytes += frameBytes
	target.fileBytes = max(target.fileBytes, target.usedBytes)
	s.usedBytes += frameBytes
	return target, position, fullFile
}

func (s *segmentSet) release(before Offset) {
	for len(s.retained) > 1 && s.retained[1].start <= before {
		s.usedBytes -= s.retained[0].usedBytes
		s.released = append(s.released, s.retained[0])
		s.retained = s.retained[1:]
	}
}

// maintain disposes of the first releasedCount released segments, which a durable frame has declared unneeded,
// and prepares a spare once the current segment is half full.
func (s *segmentSet) maintain(h host.Host, releasedCount int, onResult func(error)) {
	for _, old := range s.released[:releasedCount] {
		name := formatSegmentName(old.sequence)
		isRegularSize := old.fileBytes >= s.maxBytes && old.fileBytes <= 2*s.maxBytes
		if isRegularSize && len(s.spares)+s.preparingCount < maxSpareCount {
			s.prepareSpare(h, old.fileBytes, func(spare *segment) error {
				return s.fs.Rename(name, formatSegmentName(spare.sequence))
			}, onResult)
		} else {
			h.SubmitJob(host.QueueFiles, func() error { return vfs.RemoveGradually(s.fs, name) }, onResult)
		}
	}
	s.released = slices.Delete(s.released, 0, releasedCount)
	if current := s.getCurrent(); len(s.spares)+s.preparingCount == 0 && 2*current.usedBytes >= current.fileBytes {
		s.prepareSpare(h, min(2*current.fileBytes, s.maxBytes), s.createZeroFile, onResult)
	}
}

func (s *segmentSet) newSegment(fileBytes int64) *segment {
	s.lastSequence++
	return &segment{sequence: s.lastSequence, fileBytes: fileBytes}
}

func (s *segmentSet) prepareSpare(h host.Host, fileBytes int64, createFile func(*segment) error, onResult func(error)) {
	spare := s.newSegment(fileBytes)
	s.preparingCount++
	h.SubmitJob(host.QueueFiles, func() error { return s.prepareFile(spare, createFile) }, func(err error) {
		s.preparingCount--
		if err == nil {
			s.spares = append(s.spares, spare)
		}
		onResult(err)
	})
}

// prepareFile calls createFile, makes the file's name durable and opens it. It blocks.
func (s *segmentSet) prepareFile(target *segment, createFile func(*segment) error) error {
	name := formatSegmentName(target.sequence)
	err := createFile(target)
	if err == nil {
		err = s.fs.SyncDirectory()
	}
	if err == nil {
		target.file, err = s.fs.OpenDirect(name)
	}
	if err != nil {
		return fmt.Errorf("prepare log segment %s: %w", name, err)
	}
	return nil
}

// createZeroFile writes every sector of a new segment, so that commits to it change no file system metadata.
func (s *segmentSet) createZeroFile(target *segment) error {
	name := formatSegmentName(target.sequence)
	file, err := s.fs.Create(name)
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	if file, err = s.fs.OpenDirect(name); err != nil {
		return err
	}
	zeros := vfs.AllocateAligned(int(min(target.fileBytes, zeroFillBytes)), s.fs.SectorBytes())
	for position := int64(0); position < target.fileBytes && err == nil; position += zeroFillBytes {
		if s.isSpaceLow.Load() {
			lowBytes := roundUp(int(s.maxBytes/lowSpaceDivisor), s.fs.SectorBytes())
			target.fileBytes = min(target.fileBytes, position+int64(lowBytes))
		}
		_, err = file.WriteAt(zeros[:min(zeroFillBytes, target.fileBytes-position)], position)
	}
	if err = errors.Join(err, file.Close()); vfs.IsNoSpace(err) {
		return errors.Join(err, s.fs.Remove(name))
	}
	return err
}

func (s *segmentSet) closeFiles() (err error) {
	if file := s.getCurrent().file; file != nil { // It is nil until the recovery has finished.
		err = file.Close()
	}
	for _, spare := range s.spares {
		err = errors.Join(err, spare.file.Close())
	}
	return err
}
