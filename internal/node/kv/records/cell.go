package records

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A cell is a slot number (4 bytes), a length (2 bytes), a checksum (2 bytes) and an encoded record. The checksum covers
// the record's first maxHeadBytes, which include every field but the value. In largeClass the length is 0, and the header
// continues with the real length (4 bytes) and the checksum of the record's remainder (4 bytes).
const (
	cellHeaderBytes  = 8
	largeHeaderBytes = 16
	maxHeadBytes     = 1<<maxCellShift - cellHeaderBytes
)

// ErrCorrupt is the cause of a panic for a record that has changed in memory. A restart loads it from the disk.
var ErrCorrupt = errors.New("record is corrupt in memory")

func getCellSlot(cell []byte) Slot { return Slot(binary.LittleEndian.Uint32(cell)) }

func setCellSlot(cell []byte, slot Slot) { binary.LittleEndian.PutUint32(cell, uint32(slot)) }

func getCellRecord(cell []byte) []byte {
	start, length := cellHeaderBytes, int(binary.LittleEndian.Uint16(cell[4:]))
	if length == 0 {
		start, length = largeHeaderBytes, int(binary.LittleEndian.Uint32(cell[8:]))
	}
	return cell[start : start+length : start+length]
}

func writeCell(cell []byte, slot Slot, encoded []byte) {
	setCellSlot(cell, slot)
	binary.LittleEndian.PutUint16(cell[6:], computeHeadChecksum(encoded))
	if len(encoded) <= maxHeadBytes {
		binary.LittleEndian.PutUint16(cell[4:], uint16(len(encoded)))
	} else {
		binary.LittleEndian.PutUint16(cell[4:], 0)
		binary.LittleEndian.PutUint32(cell[8:], uint32(len(encoded)))
		binary.LittleEndian.PutUint32(cell[12:], computeRemainderChecksum(encoded))
	}
	copy(getCellRecord(cell), encoded)
}

func computeHeadChecksum(encoded []byte) uint16 {
	return uint16(xxh3.Hash(encoded[:min(len(encoded), maxHeadBytes)]))
}

func computeRemainderChecksum(encoded []byte) uint32 {
	return uint32(xxh3.Hash(encoded[maxHeadBytes:]))
}

// verifyHead returns the cell's record, and panics if its first maxHeadBytes are corrupt.
func verifyHead(cell []byte) []byte {
	encoded := getCellRecord(cell)
	if computeHeadChecksum(encoded) != binary.LittleEndian.Uint16(cell[6:]) {
		panic(newCorruptionError(encoded))
	}
	return encoded
}

func verifyRemainder(cell []byte) {
	encoded := getCellRecord(cell)
	if len(encoded) > maxHeadBytes && computeRemainderChecksum(encoded) != binary.LittleEndian.Uint32(cell[12:]) {
		panic(newCorruptionError(encoded))
	}
}

func newCorruptionError(encoded []byte) error {
	return fmt.Errorf("%w: wrong checksum for %d bytes", ErrCorrupt, len(encoded))
}

// VerifyValue must precede the use of the value of a record from the table. It panics with ErrCorrupt.
// Get and Find omit the end of a large value, so that their cost is bounded for the callers that ignore it.
func (t *Table) VerifyValue(record *Record) {
	if record.GetMaxEncodedBytes() <= maxHeadBytes {
		return
	}
	if slot, _ := t.Find(record.Key); slot != NoSlot {
		verifyRemainder(t.getCell(slot))
	}
}
