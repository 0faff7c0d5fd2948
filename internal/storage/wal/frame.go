package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

const (
	// formatVersion is the highest that this release reads. The versions differ only in their records.
	formatVersion      = 5
	firstFormatVersion = 1
	// frameHeaderBytes is the size of the checksum and of a frameHeader.
	frameHeaderBytes = 44
	// recordHeaderBytes is the size of the length that precedes each record.
	recordHeaderBytes = 4
	// maxIdleBufferBytes bounds the capacity that a frameBuffer keeps after a burst.
	maxIdleBufferBytes = 8 << 20
)

// frameHeader describes a frame: the records of one write, padded to whole sectors so that
// the next write touches none of its sectors. Later format versions must keep this layout.
type frameHeader struct {
	version uint32
	// previousChecksum is the checksum of the log's previous frame.
	previousChecksum uint32
	payloadBytes     uint64
	// sequence is the number in the segment's name. It invalidates the frames of a segment when that is recycled.
	sequence uint64
	// offset is the offset of the first record.
	offset Offset
	// start is the log's Start when the frame was written.
	start Offset
}

func computeChecksum(frame []byte, payloadBytes uint64) uint32 {
	return crc32.Checksum(frame[4:frameHeaderBytes+payloadBytes], crc32.MakeTable(crc32.Castagnoli))
}

// encode writes the header and the checksum before the payload in frame, and returns the checksum.
func (h frameHeader) encode(frame []byte) uint32 {
	binary.LittleEndian.PutUint32(frame[4:], h.version)
	binary.LittleEndian.PutUint32(frame[8:], h.previousChecksum)
	binary.LittleEndian.PutUint64(frame[12:], h.payloadBytes)
	binary.LittleEndian.PutUint64(frame[20:], h.sequence)
	binary.LittleEndian.PutUint64(frame[28:], uint64(h.offset))
	binary.LittleEndian.PutUint64(frame[36:], uint64(h.start))
	checksum := computeChecksum(frame, h.payloadBytes)
	binary.LittleEndian.PutUint32(frame, checksum)
	return checksum
}

// frame is a decoded frame with a valid checksum.
type frame struct {
	frameHeader
	checksum uint32
	payload  []byte
}

// decodeFrame returns the frame at the start of data, if it is intact and was written to the segment with sequence.
func decodeFrame(data []byte, sequence uint64) (frame, bool) {
	if len(data) < frameHeaderBytes {
		return frame{}, false
	}
	header := frameHeader{
		version:          binary.LittleEndian.Uint32(data[4:]),
		previousChecksum: binary.LittleEndian.Uint32(data[8:]),
		payloadBytes:     binary.LittleEndian.Uint64(data[12:]),
		sequence:         binary.LittleEndian.Uint64(data[20:]),
		offset:           Offset(binary.LittleEndian.Uint64(data[28:])),
		start:            Offset(binary.LittleEndian.Uint64(data[36:])),
	}
	if header.sequence != sequence || header.payloadBytes > uint64(len(data)-frameHeaderBytes) {
		return frame{}, false
	}
	checksum := binary.LittleEndian.Uint32(data)
	if checksum != computeChecksum(data, header.payloadBytes) {
		return frame{}, false
	}
	return frame{frameHeader: header, checksum: checksum, payload: data[frameHeaderBytes:][:header.payloadBytes]}, true
}

func (f *frame) getEnd() Offset {
	return f.offset + Offset(f.payloadBytes)
}

// isSuccessorOf reports whether f was written directly after previous.
func (f *frame) isSuccessorOf(previous *frame) bool {
	return f.previousChecksum == previous.checksum && f.offset == previous.getEnd()
}

// appendRecords appends the frame's records to records. It returns false if their lengths do not match the payload.
func (f *frame) appendRecords(records []Record) ([]Record, bool) {
	for rest := f.payload; len(rest) > 0; {
		if len(rest) < recordHeaderBytes {
			return nil, false
		}
		end := recordHeaderBytes + uint64(binary.LittleEndian.Uint32(rest))
		if end > uint64(len(rest)) {
			return nil, false
		}
		records = append(records, Record{Offset: f.getEnd() - Offset(len(rest)), Data: rest[recordHeaderBytes:end:end]})
		rest = rest[end:]
	}
	return records, true
}

func roundUp(size, unit int) int {
	return (size + unit - 1) / unit * unit
}

// frameBuffer builds a frame in memory that is aligned for direct I/O.
type frameBuffer struct {
	sectorBytes int
	// data has room for the header, then the records. Its capacity is a multiple of sectorBytes.
	data []byte
}

// reset removes all records.
func (b *frameBuffer) reset() {
	if cap(b.data) > maxIdleBufferBytes {
		b.data = nil
	}
	b.data = b.data[:0]
	b.extend(frameHeaderBytes)
}

// extend adds size bytes to data, and returns them.
func (b *frameBuffer) extend(size int) []byte {
	start, end := len(b.data), len(b.data)+size
	if end > cap(b.data) {
		capacity := roundUp(max(end, 2*cap(b.data)), b.sectorBytes)
		b.data = append(vfs.AllocateAligned(capacity, b.sectorBytes)[:0], b.data...)
	}
	b.data = b.data[:end]
	return b.data[start:]
}

// addRecord returns the memory for a new record of size bytes.
func (b *frameBuffer) addRecord(size int) []byte {
	record := b.extend(recordHeaderBytes + size)
	binary.LittleEndian.PutUint32(record, uint32(size))
	return record[recordHeaderBytes:]
}

func (b *frameBuffer) getPayloadBytes() int {
	return len(b.data) - frameHeaderBytes
}

// padFrame returns the frame, filled with zeros to a whole number of sectors.
func (b *frameBuffer) padFrame() []byte {
	padded := b.data[:roundUp(len(b.data), b.sectorBytes)]
	clear(padded[len(b.data):])
	return padded
}
