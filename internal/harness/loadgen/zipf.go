package loadgen

import (
	"math"

	"github.com/epochkv/epochkv/internal/memory/prefetch"
)

// zipf draws indexes from an exact Zipf distribution in constant time, by Walker's alias method.
// rand.Zipf does not serve, because it needs an exponent above 1.
type zipf []aliasEntry

// aliasEntry yields its own index with probability threshold / 2^32, and otherwise alias.
type aliasEntry struct{ threshold, alias uint32 }

// rankStride is a prime above maxItemCount. It scatters the ranks, so that the hottest leases have different workers.
const rankStride = 2654435761

func newZipf(count int, exponent float64) zipf {
	weights := make([]float64, count)
	total := 0.0
	for rank := range count {
		weight := math.Pow(float64(rank+1), -exponent)
		weights[uint64(rank)*rankStride%uint64(count)] = weight
		total += weight
	}
	table := make(zipf, count)
	var light, heavy []uint32
	for index := range table {
		table[index].alias = uint32(index)
		if weights[index] *= float64(count) / total; weights[index] < 1 {
			light = append(light, uint32(index))
		} else {
			heavy = append(heavy, uint32(index))
		}
	}
	for ; len(light) > 0 && len(heavy) > 0; light = light[1:] {
		index, donor := light[0], heavy[0]
		table[index] = aliasEntry{threshold: uint32(weights[index] * math.MaxUint32), alias: donor}
		if weights[donor] -= 1 - weights[index]; weights[donor] < 1 {
			light, heavy = append(light, donor), heavy[1:]
		}
	}
	return table
}

func (z zipf) getEntryIndex(bits uint64) int { return int((bits >> 32) * uint64(len(z)) >> 32) }

// prefetchDraw prefetches the entry that draw reads for bits.
func (z zipf) prefetchDraw(bits uint64) { prefetch.Object(&z[z.getEntryIndex(bits)]) }

// draw maps 64 random bits to an index.
func (z zipf) draw(bits uint64) int {
	index := z.getEntryIndex(bits)
	if entry := z[index]; uint32(bits) >= entry.threshold {
		return int(entry.alias)
	}
	return index
}
