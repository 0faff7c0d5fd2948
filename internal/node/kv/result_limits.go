package kv

import "github.com/epochkv/epochkv/internal/node/kv/records"

// maxSmallResultBytes is the size up to which no ResultLimits reject a transaction for its results.
const maxSmallResultBytes = 4 << 10

// ResultLimits is a partition's share of its node's memory for the results of transactions. The zero value limits nothing.
type ResultLimits struct {
	// Details limits the responses that are stored for request IDs.
	Details DetailLimit
	// RejectsLargeKeyedResults rejects a transaction with an idempotency key whose results exceed maxSmallResultBytes.
	RejectsLargeKeyedResults bool
}

// SetResultLimits applies limits to later calls.
func (e *Evaluator) SetResultLimits(limits ResultLimits) { e.resultLimits = limits }

// KeyedOutcomeSizes estimates the memory of the records in records.SpaceIdempotency.
type KeyedOutcomeSizes struct {
	// ResultBytes counts the records above maxSmallResultBytes, and SmallBytes the others.
	SmallBytes, ResultBytes int64
}

// include adds a record of encodedBytes if sign is 1, and subtracts it if sign is -1.
func (s *KeyedOutcomeSizes) include(encodedBytes, sign int) {
	sum := &s.SmallBytes
	if encodedBytes > maxSmallResultBytes {
		sum = &s.ResultBytes
	}
	*sum += int64(sign * (encodedBytes + records.OverheadBytes))
}

// Add returns the sum of s and other.
func (s KeyedOutcomeSizes) Add(other KeyedOutcomeSizes) KeyedOutcomeSizes {
	return KeyedOutcomeSizes{s.SmallBytes + other.SmallBytes, s.ResultBytes + other.ResultBytes}
}

func (s KeyedOutcomeSizes) subtract(other KeyedOutcomeSizes) KeyedOutcomeSizes {
	return KeyedOutcomeSizes{s.SmallBytes - other.SmallBytes, s.ResultBytes - other.ResultBytes}
}

// DetailSizes holds the bytes of the responses that are stored for request IDs, by size class.
type DetailSizes [detailClassCount]int

func (s DetailSizes) sumFrom(firstClass int) (sum int) {
	for _, classBytes := range s[firstClass:] {
		sum += classBytes
	}
	return sum
}

// DetailLimit bounds the details from firstClass on to maxBytes, and no smaller ones. The zero value limits nothing.
type DetailLimit struct {
	firstClass, maxBytes int
}

func (l DetailLimit) isExceededBy(sizes DetailSizes) bool {
	return l.maxBytes != 0 && sizes.sumFrom(l.firstClass) > l.maxBytes
}

// GetDetailLimit returns a limit for each of copies that keeps them within budgetBytes together. It spares the smallest
// size classes that fit. In the others, the copies above an equal share divide what the rest leave.
func GetDetailLimit(copies []DetailSizes, budgetBytes int) DetailLimit {
	for class := range detailClassCount {
		classBytes := 0
		for _, sizes := range copies {
			classBytes += sizes[class]
		}
		if classBytes > budgetBytes {
			return DetailLimit{class, divideDetailBudget(copies, class, budgetBytes)}
		}
		budgetBytes -= classBytes
	}
	return DetailLimit{}
}

// divideDetailBudget requires copies to exceed budgetBytes together from firstClass on.
func divideDetailBudget(copies []DetailSizes, firstClass, budgetBytes int) (shareBytes int) {
	remainingBytes, largeCount := budgetBytes, 0
	for _, sizes := range copies {
		if copyBytes := sizes.sumFrom(firstClass); copyBytes > budgetBytes/len(copies) {
			largeCount++
		} else {
			remainingBytes -= copyBytes
		}
	}
	return max(remainingBytes/largeCount, 1)
}
