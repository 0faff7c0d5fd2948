package backup

import (
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

const blockBytes = 1 << 20

// unchangedReader fails instead of returning bytes that differ from those of an earlier read. So a restore writes only
// what the checksum has covered, even if the file is overwritten meanwhile. It is for one goroutine.
type unchangedReader struct {
	source io.ReaderAt
	// hashes is indexed by the offset of a block.
	hashes map[int64]uint64
	// block is the last block read, or empty.
	block       []byte
	blockOffset int64
}

func newUnchangedReader(source io.ReaderAt) *unchangedReader {
	return &unchangedReader{source: source, hashes: map[int64]uint64{}, block: make([]byte, 0, blockBytes)}
}

func (r *unchangedReader) ReadAt(buffer []byte, offset int64) (length int, _ error) {
	for length < len(buffer) {
		start := offset % blockBytes
		if err := r.loadBlock(offset - start); err != nil {
			return length, err
		}
		if start >= int64(len(r.block)) {
			return length, io.EOF
		}
		copiedBytes := copy(buffer[length:], r.block[start:])
		length, offset = length+copiedBytes, offset+int64(copiedBytes)
	}
	return length, nil
}

func (r *unchangedReader) loadBlock(offset int64) error {
	if len(r.block) > 0 && r.blockOffset == offset {
		return nil
	}
	r.block = r.block[:0]
	length, err := r.source.ReadAt(r.block[:blockBytes], offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	hash := xxh3.Hash(r.block[:length])
	if earlier, wasRead := r.hashes[offset]; wasRead && earlier != hash {
		return fmt.Errorf("the file has changed after offset %d since it was verified", offset)
	}
	r.hashes[offset], r.block, r.blockOffset = hash, r.block[:length], offset
	return nil
}
