// Package corpus gives a fuzz target a seeded corpus, so that `go test` without -fuzz already tries damaged inputs.
package corpus

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// mutationCount is the number of mutations of each sample.
const mutationCount = 200

// AddMutations adds samples to the corpus of f, and the same mutations of them in every run. The target must take one []byte.
func AddMutations(f *testing.F, samples ...[]byte) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, sample := range samples {
		f.Add(sample)
		for range mutationCount {
			mutated := slices.Clone(sample)
			for range 1 + random.IntN(3) {
				mutated = mutateBytes(random, mutated)
			}
			f.Add(mutated)
		}
	}
}

// mutateBytes truncates data, or removes, repeats or replaces up to 8 of its bytes.
func mutateBytes(random *rand.Rand, data []byte) []byte {
	start := random.IntN(len(data) + 1)
	end := min(start+1+random.IntN(8), len(data))
	switch random.IntN(6) {
	case 0:
		return data[:start]
	case 1:
		return slices.Delete(data, start, end)
	case 2:
		return slices.Insert(data, random.IntN(len(data)+1), slices.Clone(data[start:end])...)
	case 3:
		return slices.Replace(data, start, end, slices.Repeat([]byte{0xff}, end-start)...)
	default:
		return slices.Replace(data, start, min(start+1, end), byte(random.Uint32()))
	}
}
