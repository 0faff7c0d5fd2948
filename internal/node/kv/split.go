package kv

import (
	"fmt"
	"sync"

	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

// splitSampleCount is the number of records, and of requests, on which AssessSplit decides.
const splitSampleCount = 32

// Split closes the store, and returns the stores for two ranges that divide its own.
// They keep its lease deadlines, outcomes, watch history and version, and each has half its history budget.
func (s *Store) Split(left, right routing.Range) (*Store, *Store) {
	first, second, _ := s.BeginSplit(left, right)
	first.FinishSplit()
	second.FinishSplit()
	return first, second
}

// BeginSplit is Split, but leaves the records to moveRecords, which may run concurrently with the stores' methods.
// Until FinishSplit, the sizes of a store are estimates. A method that needs the records calls FinishSplit itself.
func (s *Store) BeginSplit(left, right routing.Range) (first, second *Store, moveRecords func()) {
	if left.First != s.hashes.First || left.Last+1 != right.First || right.Last != s.hashes.Last {
		panic(fmt.Sprintf("ranges %x and %x do not divide range %x", left, right, s.hashes))
	}
	chooseChild := func(routingHash uint64) int {
		if routingHash <= left.Last {
			return 0
		}
		return 1
	}
	first, second = &Store{hashes: left}, &Store{hashes: right}
	getParts, keyed := s.prepareRecordSplit(chooseChild), s.totals.keyedOutcomes
	for childIndex, child := range [2]*Store{first, second} {
		child.progress, child.table = s.progress, records.NewTable()
		child.totals = recordTotals{bytes: s.totals.bytes / 2, userCount: s.totals.userCount / 2, keyedOutcomes: KeyedOutcomeSizes{keyed.SmallBytes / 2, keyed.ResultBytes / 2}}
		child.split = unfinishedSplit{func() recordPart { return getParts()[childIndex] }, s.RecordMemoryBytes() / 2, s.getRemainingReserve() / 2}
		child.reserve = s.reserve
		child.history = newHistory()
		child.history.budgetBytes = s.history.budgetBytes / 2
	}
	s.outcomes.split([2]*outcomeTable{&first.outcomes, &second.outcomes}, chooseChild)
	s.history.changes.split([2]*eventLog{&first.history.changes, &second.history.changes}, chooseChild)
	s.history.renewals.split([2]*eventLog{&first.history.renewals, &second.history.renewals}, chooseChild)
	s.history.endedLeases.split([2]*eventLog{&first.history.endedLeases, &second.history.endedLeases}, chooseChild)
	s.Close()
	return first, second, func() { getParts() }
}

// recordPart holds the records of one store.
type recordPart struct {
	table  *records.Table
	totals recordTotals
	// err is set if DeferRecords could not load them.
	err error
}

// unfinishedSplit is zero except from BeginSplit or DeferRecords until FinishSplit.
type unfinishedSplit struct {
	// getPart moves the records, or waits for the call that does. It is safe for concurrent use.
	getPart     func() recordPart
	memoryBytes int64
	// reserveBytes is what remains of the reserve, if there is one.
	reserveBytes int64
}

// prepareRecordSplit returns a function that divides the store's records at its first call, and does not refer to the store.
func (s *Store) prepareRecordSplit(chooseChild func(routingHash uint64) int) func() [2]recordPart {
	parent, getParent := recordPart{table: s.table, totals: s.totals}, s.split.getPart
	return sync.OnceValue(func() [2]recordPart {
		if getParent != nil {
			parent = getParent()
		}
		if parent.err != nil {
			return [2]recordPart{parent, parent}
		}
		var first recordTotals
		tables := parent.table.Split(func(encoded []byte) int {
			childIndex := chooseChild(routing.HashKey(records.DecodeKey(encoded).Name))
			if childIndex == 0 {
				first.include(encoded, 1)
			}
			return childIndex
		})
		all := parent.totals
		second := recordTotals{
			hash: all.hash - first.hash, bytes: all.bytes - first.bytes, userCount: all.userCount - first.userCount,
			keyedOutcomes: all.keyedOutcomes.subtract(first.keyedOutcomes),
		}
		return [2]recordPart{{table: tables[0], totals: first}, {table: tables[1], totals: second}}
	})
}

// IsSplitting reports whether the store awaits its records, after BeginSplit or DeferRecords.
func (s *Store) IsSplitting() bool { return s.split.getPart != nil }

// FinishSplit is TakeRecords for a caller that cannot go on without them. It panics on an error.
func (s *Store) FinishSplit() {
	if err := s.TakeRecords(); err != nil {
		panic(fmt.Sprintf("load the records of range %x: %v", s.hashes, err))
	}
}

// TakeRecords gives a store for which IsSplitting holds its records. It blocks until they have been moved or loaded.
func (s *Store) TakeRecords() error {
	if !s.IsSplitting() {
		return nil
	}
	part := s.split.getPart()
	if part.err != nil {
		return part.err
	}
	if s.reserve.end != 0 {
		s.reserve.end = part.totals.bytes + max(s.split.reserveBytes, 0)
	}
	s.table, s.totals, s.split = part.table, part.totals, unfinishedSplit{}
	return nil
}

// AssessSplit reports whether a split would divide the data, and whether it would divide the requests too. It would not
// if, in a sample, one routing key accounts for most of the bytes or, on an owner, of the recent requests.
func (s *Store) AssessSplit() (dividesData, dividesRequests bool) {
	samples := make([]loadSample, 0, splitSampleCount)
	for slot := range s.table.Sample(splitSampleCount) {
		encoded := s.table.GetUnverified(slot)
		samples = append(samples, loadSample{routing.HashKey(records.DecodeKey(encoded).Name), len(encoded)})
	}
	if len(samples) == 0 || s.hasDominantData(samples) || s.evaluator != nil && s.evaluator.hasDominantNamespace() {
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
