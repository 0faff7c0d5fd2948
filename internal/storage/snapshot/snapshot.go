// Package snapshot writes and reads files of checksummed chunks. All calls block on the disk.
// docs/internals/storage.md describes the format.
package snapshot

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
)

// TemporarySuffix follows the name of a snapshot until Commit. A crash can leave such a file, which the caller removes.
const TemporarySuffix = ".tmp"

var (
	// ErrCorrupt reports a snapshot that is missing, truncated, damaged or was written under another name.
	ErrCorrupt = errors.New("snapshot is corrupt")
	// ErrNewerFormat reports a snapshot that only a later release can read.
	ErrNewerFormat = errors.New("snapshot has a newer format")
)

const (
	formatVersion = 1
	magic         = "EKVS"
	// fileHeaderBytes covers the magic, the format version and their checksum.
	fileHeaderBytes = 12
	// chunkHeaderBytes covers a chunk's length and checksum.
	chunkHeaderBytes = 8
	// trailerLength is the length field of the chunk header that ends the file.
	trailerLength = math.MaxUint32
)

func updateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), data)
}

func encodeFileHeader(version uint32) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(magic), version)
	return binary.LittleEndian.AppendUint32(header, updateChecksum(0, header))
}

// checksumChain is the checksum of a snapshot's name and of all chunks so far.
// It makes a chunk valid only at its position in its own file.
type checksumChain uint32

func newChecksumChain(name string) checksumChain {
	return checksumChain(updateChecksum(0, []byte(name)))
}

// addChunk extends the chain by a chunk, and returns that chunk's header.
func (c *checksumChain) addChunk(length uint32, data []byte) [chunkHeaderBytes]byte {
	var header [chunkHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], length)
	*c = checksumChain(updateChecksum(updateChecksum(uint32(*c), header[:4]), data))
	binary.LittleEndian.PutUint32(header[4:], uint32(*c))
	return header
}
