package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

// splitSampleCount is the number of records, and of requests, on which AssessSplit decides.
const splitSampleCount = 32

// Split closes the store, and returns the stores for two ranges that divide its own.
// They keep its lease deadlines, outcomes, watch history and version, and each has half its history budget.
func (s *Store) Split(left, right routing.Range) (*Store, *Store) {
	if left.First != s.hashes.First || left.Last+1 != right.First || right.Last != s.hashes.Last {
		panic(fmt.Sprintf("ranges %x and %x do not divide range %x", left, right, s.hashes))
	}
	chooseChild := func(routingHash uint64) int {
		if routingHash <= left.Last {
			return 0
		}
		return 1
	}
	first, second := &Store{hashes: left}, &Store{hashes: right}
	tables := s.table.Split(func(encoded []byte) int {
		childIndex := chooseChild(routing.HashKey(records.DecodeKey(encoded).Name))
		if childIndex == 0 {
			first.totals.include(encoded, 1)
		}
		return childIndex
	})
	second.totals = recordTotals{
		hash: s.totals.hash - first.totals.hash, bytes: s.totals.bytes - first.totals.bytes, userCount: s.totals.userCount - first.totals.userCount,
		keyedOutcomeBytes: s.totals.keyedOutcomeBytes - first.totals.keyedOutcomeBytes,
	}
	for childIndex, child := range [2]*Store{first, second} {
		child.progress, child.table = s.progress, tables[childIndex]
		child.history.budgetBytes = s.history.budgetBytes / 2
	}
	s.outcomes.split([2]*outcomeTable{&first.outcomes, &second.outcomes}, chooseChild)
	s.history.changes.split([2]*eventLog{&first.history.changes, &second.history.changes}, chooseChild)
	s.history.renewals.split([2]*eventLog{&first.history.renewals, &second.history.renewals}, chooseChild)
	s.history.endedLeases.split([2]*eventLog{&first.history.endedLeases, &second.history.endedLeases}, chooseChild)
	s.Close()
	return first, second
}

// AssessSplit reports whether a split would divide the data, and whether it would divide the requests too. It would not
// if, in a sample, one routing key accounts for most of the bytes or, on an owner, of the recent requests.
func (s *Store) AssessSplit() (dividesData, dividesRequests bool) {
	samples := make([]loadSample, 0, splitSampleCount)
	for slot := range s.table.Sample(splitSampleCount) {
		encoded := s.table.Get(slot)
		samples = append(samples, loadSample{routing.HashKey(records.DecodeKey(encoded).Name), len(encoded)})
	}
	if len(samples) == 0 || s.hasDominantData(samples) {
		return false, false
	}
	return true, s.evaluator == nil || findDominantSamples(s.evaluator.requests.samples) == nil
}

// hasDominantData reports whether one routing key dominates the sample of records, and has about half of all bytes or more.
// Its largest sample can be the only such record, and so stands for no other.
func (s *Store) hasDominantData(samples []loadSample) bool {
	total, largest := 0, 0
	for _, sample := range findDominantSamples(samples) {
		total, largest = total+sample.weight, max(largest, sample.weight)
	}
	estimatedBytes := int64(largest) + int64(total-largest)*int64(s.table.Len())/int64(len(samples))
	return 2*estimatedBytes > s.LiveBytes()
}

type loadSample struct {
	routingHash uint64
	weight      int
}

// findDominantSamples returns the samples of the routing hash that has more than three quarters of their weight, or nil.
func findDominantSamples(samples []loadSample) []loadSample {
	total, weights := 0, make(map[uint64]int, splitSampleCount)
	for _, sample := range samples {
		total += sample.weight
		weights[sample.routingHash] += sample.weight
	}
	var dominant []loadSample
	for _, sample := range samples {
		if 4*weights[sample.routingHash] > 3*total {
			dominant = append(dominant, sample)
		}
	}
	return dominant
}

// requestSamplePeriod is prime, so that it is unlikely to match a period of the workload.
const requestSamplePeriod = 61

// requestSampler keeps the routing hashes of some recent requests.
type requestSampler struct {
	samples      []loadSample
	requestCount uint64
}

func (r *requestSampler) observe(key []byte) {
	if r.requestCount++; r.requestCount%requestSamplePeriod != 0 {
		return
	}
	sample := loadSample{routingHash: routing.HashKey(key), weight: 1}
	if len(r.samples) < splitSampleCount {
		r.samples = append(r.samples, sample)
	} else {
		r.samples[r.requestCount/requestSamplePeriod%splitSampleCount] = sample
	}
}
