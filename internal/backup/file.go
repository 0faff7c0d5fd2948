// Package backup copies a running cluster's records to a file, and from a file into an empty cluster.
// docs/internals/backup.md has the mechanisms and the format.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

var (
	// ErrDamaged reports a file that is truncated, altered, or not a backup.
	ErrDamaged = errors.New("not an intact backup")
	// ErrNewerFormat reports a backup that only a later release can read.
	ErrNewerFormat = errors.New("backup has a newer format")
)

// A file is the magic, the format version, a frame for each record, a footer, and the SHA-256 of all that.
// Later format versions must keep the magic, the version and the checksum at their positions.
const (
	// A backup has the lowest version that can hold it, so that earlier releases can restore as many as possible.
	// formatVersion adds the longest TTL of a holder of a shared key, before the predecessors.
	formatVersion = 5
	// clockFormatVersion has the layout of keyFormatVersion. It marks versions that follow the clock, which a restore by
	// release 0.3.0 would put years ahead of it. It adds the parts of namespaces.
	clockFormatVersion = 4
	// keyFormatVersion adds idempotency keys, and the cluster's predecessors and their count before the footer.
	keyFormatVersion       = 3
	fenceFormatVersion     = 2
	fencelessFormatVersion = 1
	magic                  = "EKVB"
	headerBytes            = 8
	footerBytes            = 40
)

// Summary describes a backup.
type Summary struct {
	ClusterID uint64
	// StartedAt precedes the backup's first read.
	StartedAt time.Time
	// HighestVersion is the highest version that any partition had committed when it was read.
	HighestVersion uint64
	// RecordCount includes LeaseCount, and no fences.
	RecordCount, LeaseCount uint64
	// NamespaceCount is not stored. Those counts omit the content of the namespaces.
	NamespaceCount uint64
}

// countNamespace takes each part of a namespace. The parts of one are adjacent, and lastName is that of the previous part.
func (s *Summary) countNamespace(record *api.Record, lastName *string) {
	if *lastName != string(record.Key) {
		*lastName = string(record.Key)
		s.NamespaceCount++
	}
}

func (s Summary) encode() []byte {
	var footer []byte
	for _, field := range []uint64{s.ClusterID, uint64(s.StartedAt.UnixMicro()), s.HighestVersion, s.RecordCount, s.LeaseCount} {
		footer = binary.LittleEndian.AppendUint64(footer, field)
	}
	return footer
}

func decodeSummary(footer []byte) Summary {
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(footer[8*index:]) }
	return Summary{
		ClusterID: getField(0), StartedAt: time.UnixMicro(int64(getField(1))).UTC(),
		HighestVersion: getField(2), RecordCount: getField(3), LeaseCount: getField(4),
	}
}

// writer builds a backup in a temporary file next to path.
type writer struct {
	path string
	file *os.File
	// version is the lowest format version that holds the records so far.
	version uint32
	// predecessors holds the IDs of the clusters that the backup's cluster has replaced.
	predecessors  []uint64
	lastNamespace string
	// The holders of shared keys are not saved, so the file states their longest TTL if no record has one as long.
	longestRecordTTLMs, longestHolderTTLMs uint32
	// output keeps its first error, and returns it from every later call.
	output  *bufio.Writer
	summary Summary
}

// resolveTarget returns the path that a rename must replace, so that path then names the new file.
func resolveTarget(path string) (string, error) {
	if path == "-" {
		return "", errors.New(`a backup cannot go to the standard output: name a file, such as "./-"`)
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("%q cannot be followed to a file: %w", path, err)
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%q exists and is not a regular file", path)
	}
	return filepath.EvalSymlinks(path)
}

func createWriter(path string) (*writer, error) {
	path, err := resolveTarget(path)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return nil, err
	}
	w := &writer{path: path, file: file, version: fencelessFormatVersion, output: bufio.NewWriterSize(file, 1<<20)}
	_, _ = w.output.Write(make([]byte, headerBytes)) // commit writes the header.
	return w, nil
}

func (w *writer) addRecord(record *api.Record) error {
	switch {
	case record.NamespacePart != nil:
		w.version = clockFormatVersion
		w.summary.countNamespace(record, &w.lastNamespace)
	case record.IdempotencyHash != nil:
		w.version = max(w.version, keyFormatVersion)
	case record.Fence != nil:
		w.version = max(w.version, fenceFormatVersion)
	default:
		w.summary.RecordCount++
	}
	if record.Token != 0 {
		w.summary.LeaseCount++
	}
	w.longestRecordTTLMs = max(w.longestRecordTTLMs, record.TtlMs)
	_, err := w.output.Write(frame.AppendMessage(w.output.AvailableBuffer(), record))
	return err
}

// finishContent writes the footer, the header and the checksum.
func (w *writer) finishContent() error {
	version := w.version
	if w.summary.HighestVersion >= ids.MinVersionFloor {
		version = clockFormatVersion
	}
	if w.longestHolderTTLMs > w.longestRecordTTLMs {
		version = formatVersion
		_ = binary.Write(w.output, binary.LittleEndian, uint64(w.longestHolderTTLMs))
	}
	if len(w.predecessors) > 0 || version >= keyFormatVersion {
		version = max(version, keyFormatVersion)
		_ = binary.Write(w.output, binary.LittleEndian, append(w.predecessors, uint64(len(w.predecessors))))
	}
	_, _ = w.output.Write(w.summary.encode())
	flushErr := w.output.Flush()
	_, headerErr := w.file.WriteAt(binary.LittleEndian.AppendUint32([]byte(magic), version), 0)
	checksum, readErr := computeChecksum(w.file, math.MaxInt64)
	_, writeErr := w.file.Write(checksum)
	return cmp.Or(flushErr, headerErr, readErr, writeErr)
}

// computeChecksum hashes up to length bytes from the start of file.
func computeChecksum(file io.ReaderAt, length int64) ([]byte, error) {
	checksum := sha256.New()
	_, err := io.Copy(checksum, io.NewSectionReader(file, 0, length))
	return checksum.Sum(nil), err
}

// commit completes the file, and durably gives it its name.
func (w *writer) commit() error {
	err := w.finishContent()
	if err != nil {
		return err
	}
	if err := errors.Join(w.file.Sync(), w.file.Close()); err != nil {
		return err
	}
	if err := os.Rename(w.file.Name(), w.path); err != nil {
		return err
	}
	return vfs.SyncDirectory(filepath.Dir(w.path))
}

// discard removes the temporary file. After commit there is none.
func (w *writer) discard() {
	_ = w.file.Close()
	_ = os.Remove(w.file.Name())
}

// File is an open backup that has been verified whole.
type File struct {
	Summary
	// LongestTTL is that of any lease, permit or read lock at the time of the backup, or 0.
	LongestTTL time.Duration
	// aboveVersion makes a restore rewrite what an earlier attempt has written at or below it.
	aboveVersion uint64
	// predecessors holds the IDs of the clusters that the backup's cluster had replaced.
	predecessors []uint64
	file         *os.File
	content      io.ReaderAt
	// footerOffset is the end of the records.
	footerOffset int64
	checksum     [sha256.Size]byte
}

// Open verifies the backup at path. The caller must call Close.
func Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, content: newUnchangedReader(file)}
	if err := f.verify(); err != nil {
		return nil, errors.Join(fmt.Errorf("%q: %w", path, err), file.Close())
	}
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

func (f *File) verify() error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("not a regular file; a backup is read more than once, so it cannot come from a pipe")
	}
	if f.footerOffset = info.Size() - footerBytes - sha256.Size; f.footerOffset < headerBytes {
		return fmt.Errorf("%w: it has only %d bytes", ErrDamaged, info.Size())
	}
	header, trailer := make([]byte, headerBytes), make([]byte, footerBytes+sha256.Size)
	_, headerErr := f.content.ReadAt(header, 0)
	_, trailerErr := f.content.ReadAt(trailer, f.footerOffset)
	if err := errors.Join(headerErr, trailerErr); err != nil {
		return err
	}
	if !bytes.HasPrefix(header, []byte(magic)) {
		return fmt.Errorf("%w: it starts with %q, expected %q", ErrDamaged, header[:len(magic)], magic)
	}
	checksum, err := computeChecksum(f.content, f.footerOffset+footerBytes)
	if err != nil {
		return err
	}
	if copy(f.checksum[:], trailer[footerBytes:]); !bytes.Equal(checksum, f.checksum[:]) {
		return fmt.Errorf("%w: its %d bytes do not match its checksum, so it is truncated or altered", ErrDamaged, info.Size())
	}
	version := binary.LittleEndian.Uint32(header[len(magic):])
	if version > formatVersion {
		return fmt.Errorf("%w: version %d, but this release reads up to version %d", ErrNewerFormat, version, formatVersion)
	}
	f.Summary = decodeSummary(trailer)
	if version > fenceFormatVersion {
		if err := f.readPredecessors(); err != nil {
			return fmt.Errorf("%w: its predecessors: %w", ErrDamaged, err)
		}
	}
	if version > clockFormatVersion {
		ttlMs := []uint64{0}
		if err := f.readBackward(ttlMs); err != nil {
			return fmt.Errorf("%w: its longest TTL: %w", ErrDamaged, err)
		}
		f.LongestTTL = time.Duration(ttlMs[0]) * time.Millisecond
	}
	var lastNamespace string
	return f.visitRecords(func(record *api.Record) error {
		if record.NamespacePart != nil {
			f.countNamespace(record, &lastNamespace)
		}
		f.LongestTTL = max(f.LongestTTL, time.Duration(record.TtlMs)*time.Millisecond)
		return nil
	})
}

// readBackward reads the values that end at footerOffset, and lowers it to their start.
func (f *File) readBackward(values []uint64) error {
	length := 8 * int64(len(values))
	f.footerOffset -= length
	return binary.Read(io.NewSectionReader(f.content, f.footerOffset, length), binary.LittleEndian, values)
}

func (f *File) readPredecessors() error {
	count := []uint64{0}
	if err := f.readBackward(count); err != nil {
		return err
	}
	if count[0] > api.MaxPredecessorCount {
		return fmt.Errorf("the count is %d, expected at most %d", count[0], api.MaxPredecessorCount)
	}
	f.predecessors = make([]uint64, count[0])
	return f.readBackward(f.predecessors)
}

// visitRecords calls visit with each record, fence, idempotency key and part of a namespace, which visit may keep.
func (f *File) visitRecords(visit func(*api.Record) error) error {
	section := io.NewSectionReader(f.content, headerBytes, f.footerOffset-headerBytes)
	frames := frame.NewReader(section, api.MaxClientFrameBytes)
	for index := uint64(0); ; {
		record := &api.Record{}
		frame, err := frames.ReadFrame()
		if errors.Is(err, io.EOF) && index == f.RecordCount {
			return nil
		}
		if err == nil {
			err = record.UnmarshalVT(frame)
		}
		if err != nil {
			return fmt.Errorf("%w: record %d of %d: %w", ErrDamaged, index+1, f.RecordCount, err)
		}
		if err := visit(record); err != nil {
			return err
		}
		if record.Fence == nil && record.IdempotencyHash == nil && record.NamespacePart == nil {
			index++
		}
	}
}
