package loadgen

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/zeebo/xxh3"
)

const (
	// valueHeaderBytes holds an item's index and the sequence number of the write, which make each value unique.
	valueHeaderBytes = 8
	// fillerOffsetCount is the number of positions in the filler at which a value's remainder can start.
	fillerOffsetCount = 1 << 16
	keyDigitCount     = 8
)

// dataset derives the keys and values of one kind of item from the seed, so that any process can verify any value.
type dataset struct {
	keyPrefix          string
	seed               uint64
	minBytes, maxBytes int
	filler             []byte
}

func newDataset(name string, seed uint64, minBytes, maxBytes int) *dataset {
	d := &dataset{keyPrefix: fmt.Sprintf("bench/%016x/%s/", seed, name), seed: seed, minBytes: minBytes, maxBytes: maxBytes}
	for random := rand.NewPCG(seed, 0); len(d.filler) < fillerOffsetCount+maxBytes; {
		d.filler = binary.LittleEndian.AppendUint64(d.filler, random.Uint64())
	}
	return d
}

func (d *dataset) appendKey(buffer []byte, index int) []byte {
	digits := strconv.Itoa(index)
	buffer = append(append(buffer, d.keyPrefix...), "00000000"[len(digits):]...)
	return append(buffer, digits...)
}

func (d *dataset) getFiller(header []byte) []byte {
	hash := xxh3.HashSeed(header, d.seed)
	length := d.minBytes + int((hash>>32)*uint64(d.maxBytes-d.minBytes+1)>>32)
	return d.filler[hash%fillerOffsetCount:][:length-valueHeaderBytes]
}

// buildValue returns the value of one write, in buffer if that is large enough.
func (d *dataset) buildValue(buffer []byte, index int, sequence uint32) []byte {
	header := binary.BigEndian.AppendUint64(buffer[:0], uint64(index)<<32|uint64(sequence))
	return append(header, d.getFiller(header)...)
}

// parseValue returns the sequence number with which buildValue gives value for index, if there is one.
func (d *dataset) parseValue(value []byte, index int) (sequence uint32, isValid bool) {
	if len(value) < valueHeaderBytes || binary.BigEndian.Uint32(value) != uint32(index) {
		return 0, false
	}
	return binary.BigEndian.Uint32(value[4:]), bytes.Equal(value[valueHeaderBytes:], d.getFiller(value[:valueHeaderBytes]))
}

// keyTable holds a dataset's keys in one string, so that a request allocates no key.
type keyTable struct {
	keys     string
	keyBytes int
}

func (d *dataset) buildKeyTable(count int) keyTable {
	keyBytes := len(d.keyPrefix) + keyDigitCount
	keys := make([]byte, 0, count*keyBytes)
	for index := range count {
		keys = d.appendKey(keys, index)
	}
	return keyTable{keys: string(keys), keyBytes: keyBytes}
}

func (t keyTable) getKey(index int) string { return t.keys[index*t.keyBytes:][:t.keyBytes] }
