package snapshot

import (
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// Log writes queue behind a snapshot's on the same disk. So a snapshot is written back after each writeBackBytes,
// and synced after each maxUnsyncedBytes, which bounds what one sync flushes from the disk's own cache.
const (
	writeBackBytes   = 96 << 10
	maxUnsyncedBytes = 4 << 20
	// urgentIntervalFactor multiplies both for an urgent snapshot. See journal/lagging-survivor.md.
	urgentIntervalFactor = 16
)

// Writer creates a snapshot. After an error, WriteChunk and Commit return that error, and only Abort is useful.
type Writer struct {
	// IsUrgent prefers the throughput of this snapshot to the latency of log writes. It may change between two calls.
	IsUrgent bool

	fs   vfs.FS
	name string
	// file is nil after Commit or Abort.
	file                          vfs.File
	chain                         checksumChain
	size                          int64
	syncedBytes, writtenBackBytes int64
	err                           error
	// reader is nil until ReadChunk.
	reader *reader
}

// Create starts a snapshot, which replaces any file of that name at Commit.
func Create(fs vfs.FS, name string) (*Writer, error) {
	file, err := fs.Create(name + TemporarySuffix)
	if err != nil {
		return nil, fmt.Errorf("create snapshot %q: %w", name, err)
	}
	writer := &Writer{fs: fs, name: name, file: file, chain: newChecksumChain(name)}
	if writer.write(encodeFileHeader(formatVersion)); writer.err != nil {
		return nil, errors.Join(writer.err, writer.Abort())
	}
	return writer, nil
}

// Size returns the number of bytes written so far.
func (w *Writer) Size() int64 {
	return w.size
}

// run calls step unless an earlier step has failed.
func (w *Writer) run(step func() error) {
	if w.err != nil {
		return
	}
	if err := step(); err != nil {
		w.err = fmt.Errorf("write snapshot %q: %w", w.name, err)
	}
}

func (w *Writer) write(data []byte) {
	w.run(func() error {
		writtenBytes, err := w.file.WriteAt(data, w.size)
		w.size += int64(writtenBytes)
		return err
	})
}

func (w *Writer) sync() error {
	w.syncedBytes = w.size
	return w.file.Sync()
}

func (w *Writer) writeBack() error {
	w.writtenBackBytes = w.size
	return w.file.WriteBack()
}

func (w *Writer) closeFile() error {
	file := w.file
	w.file = nil
	return file.Close()
}

// WriteChunk appends data, which may be empty, as one chunk.
func (w *Writer) WriteChunk(data []byte) error { return w.WriteChunks(data) }

// WriteChunks is like WriteChunk for each of chunks, but waits for the disk at most once.
func (w *Writer) WriteChunks(chunks ...[]byte) error {
	for _, data := range chunks {
		if uint64(len(data)) >= trailerLength {
			panic(fmt.Sprintf("snapshot %q: chunk of %d bytes exceeds the 32-bit length field", w.name, len(data)))
		}
		header := w.chain.addChunk(uint32(len(data)), data)
		w.write(header[:])
		w.write(data)
	}
	intervalFactor := int64(1)
	if w.IsUrgent {
		intervalFactor = urgentIntervalFactor
	}
	if w.size-w.writtenBackBytes >= intervalFactor*writeBackBytes {
		w.run(w.writeBack)
	}
	if w.size-w.syncedBytes >= intervalFactor*maxUnsyncedBytes {
		w.run(w.sync)
	}
	return w.err
}

// ReadChunk returns the next chunk that has been written, after verifying its checksum. It must precede Commit.
func (w *Writer) ReadChunk() (chunk []byte, _ error) {
	w.run(func() (err error) {
		if w.reader == nil {
			w.reader = &reader{file: w.file, position: fileHeaderBytes, chain: newChecksumChain(w.name)}
		}
		w.reader.size, w.reader.buffer = w.size, nil // The caller keeps the chunk.
		chunk, _, err = w.reader.readChunk()
		return err
	})
	return chunk, w.err
}

// Commit makes the snapshot and its name durable.
func (w *Writer) Commit() error {
	trailer := w.chain.addChunk(trailerLength, nil)
	w.write(trailer[:])
	w.run(w.sync)
	w.run(w.closeFile)
	w.run(func() error { return w.fs.Rename(w.name+TemporarySuffix, w.name) })
	w.run(w.fs.SyncDirectory)
	return w.err
}

// Abort removes an uncommitted snapshot's temporary file. After Commit or Abort it has no effect.
func (w *Writer) Abort() error {
	if w.err == nil {
		w.err = fmt.Errorf("snapshot %q is closed", w.name)
	}
	var closeErr error
	if w.file != nil {
		closeErr = w.closeFile()
	}
	return errors.Join(closeErr, vfs.RemoveIfExists(w.fs, w.name+TemporarySuffix))
}
