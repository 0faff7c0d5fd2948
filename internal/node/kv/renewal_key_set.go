package kv

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A lease's renewal key set holds 32-bit hashes of idempotency keys, each kept for at least
// api.IdempotencyRetention. It is a binary tree of hidden records, so that a renewal rewrites only one small block.
// A hash goes into the first block on its path that is not full. A full block is not rewritten, and so expires.
const (
	// Only a block of the last level grows beyond keySetBlockBytes, and then never expires. No lease renews often enough
	// to reach keySetDepth.
	keySetDepth      = 21
	keySetHashBytes  = 4
	keySetBlockBytes = 64 * keySetHashBytes
)

// getKeySetBlockKey selects the block at level by the high bits of keyHash. The block stores the low bits.
func getKeySetBlockKey(name []byte, keyHash uint64, level int) records.Key {
	blockNumber := 1<<level | keyHash>>(64-level)
	return records.Key{Space: records.SpaceLink, Name: name, Number: math.MaxUint64 - blockNumber}
}

func (e *Evaluator) addToRenewalKeySet(name []byte, keyHash uint64) {
	var block tailRecord
	for level := range keySetDepth {
		e.lookUp(getKeySetBlockKey(name, keyHash, level), &block)
		if len(block.Value) < keySetBlockBytes {
			break
		}
	}
	value := binary.LittleEndian.AppendUint32(slices.Clip(block.Value), uint32(keyHash))
	e.writeRetained(&records.Record{Key: block.Key, Value: value})
}

// isInRenewalKeySet has about one false positive in 20 million calls at the default TTL.
func (e *Evaluator) isInRenewalKeySet(name []byte, keyHash uint64) bool {
	var block tailRecord
	for level := range keySetDepth {
		e.lookUp(getKeySetBlockKey(name, keyHash, level), &block)
		for hash := range slices.Chunk(block.Value, keySetHashBytes) {
			if binary.LittleEndian.Uint32(hash) == uint32(keyHash) {
				return true
			}
		}
	}
	return false
}
