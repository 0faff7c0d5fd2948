package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// search looks for a linearization depth first, in time that is about linear for a correct history.
//
// Acknowledged writes are taken in version order, each as late as real time allows. A read is taken as soon as it is
// legal without changing the state. So the only choices are the positions of expiries and of optional writes.
type search struct {
	// reads is sorted by start, and writes by version.
	reads, writes []*step
	// writeDeadlines[i] is the earliest end of writes[i:].
	writeDeadlines []time.Duration
	optional       *optionalWrites
	isDeadEnd      map[xxh3.Uint128]bool
	// laterReads and laterWrites are empty in a search that does not look ahead.
	laterReads, laterWrites lookahead
}

// position is a prefix of a linearization.
type position struct {
	readCount, writeCount int
	// pending holds the reads that have started and are not linearized.
	pending []*step
	// deadline is the earliest end of a step that is not linearized. Only a step that starts by then can be next.
	deadline time.Duration
	branch
}

// choice enumerates the successors of a position.
type choice struct {
	position
	// candidates[0] is the step for which explanations enumerates.
	candidates   []*step
	explanations explanations
}

type searchResult struct {
	// blocked is nil if a linearization exists. Otherwise it is the step that the longest prefix could not include.
	blocked *step
	// isExhausted means that the budget ended the search.
	isExhausted bool
}

// searchByVersion decides steps, which are sorted by start. It gives up after budget attempts at optional writes without progress.
func searchByVersion(steps []*step, keyCount, budget int) searchResult {
	s := newSearch(steps, keyCount, budget)
	if len(s.optional.writes) == 0 {
		return s.run()
	}
	s.laterReads, s.laterWrites = newLookahead(s.reads, keyCount), newLookahead(s.writes, keyCount)
	result := s.run()
	if result.blocked != nil && !result.isExhausted {
		// The lookahead ends a prefix before it reaches the step at fault.
		result.blocked = cmp.Or(newSearch(steps, keyCount, budget).run().blocked, result.blocked)
	}
	return result
}

func (s *search) run() searchResult {
	current := s.admitReads(position{branch: branch{state: make(groupState, len(s.optional.components))}})
	furthest, budget := current, s.optional.budget
	var stack []choice
	for current.deadline != endOfTime {
		if current.deadline > furthest.deadline {
			furthest, s.optional.budget = current, budget
		}
		if s.mayComplete(&current) {
			stack = append(stack, choice{position: current, candidates: s.listCandidates(&current)})
		}
		for isFound := false; !isFound; {
			if len(stack) == 0 || s.optional.budget < 0 {
				return searchResult{blocked: s.findUrgentStep(&furthest), isExhausted: len(stack) > 0}
			}
			top := &stack[len(stack)-1]
			if current, isFound = s.takeSuccessor(top); !isFound {
				s.isDeadEnd[top.getFingerprint()] = true
				stack = stack[:len(stack)-1]
			}
		}
	}
	return searchResult{}
}

func newSearch(steps []*step, keyCount, budget int) *search {
	s := &search{optional: newOptionalWrites(steps, keyCount, budget), isDeadEnd: map[xxh3.Uint128]bool{}}
	for _, candidate := range steps {
		switch {
		case candidate.isOptional:
		case candidate.isWrite:
			s.writes = append(s.writes, candidate)
		default:
			s.reads = append(s.reads, candidate)
		}
	}
	slices.SortStableFunc(s.writes, compareVersions)
	s.writeDeadlines = make([]time.Duration, len(s.writes)+1)
	s.writeDeadlines[len(s.writes)] = endOfTime
	for index, write := range slices.Backward(s.writes) {
		s.writeDeadlines[index] = min(write.end, s.writeDeadlines[index+1])
	}
	return s
}

// mayComplete returns false for a position that is known to be the prefix of no linearization.
func (s *search) mayComplete(p *position) bool {
	return !s.laterReads.rulesOut(p.state, p.readCount) && !s.laterWrites.rulesOut(p.state, p.writeCount) &&
		(len(s.isDeadEnd) == 0 || !s.isDeadEnd[p.getFingerprint()])
}

func compareVersions(a, b *step) int { return cmp.Compare(a.version, b.version) }

// admitReads linearizes the reads that p's state satisfies, up to the time at which the state must change.
func (s *search) admitReads(p position) position {
	waiting := p.pending
	p.pending, p.deadline = nil, s.writeDeadlines[p.writeCount]
	admit := func(read *step) {
		if !p.state.isUnchangedBy(read) {
			p.pending, p.deadline = append(p.pending, read), min(p.deadline, read.end)
		}
	}
	for _, read := range waiting {
		admit(read)
	}
	for ; p.readCount < len(s.reads) && s.reads[p.readCount].start <= p.deadline; p.readCount++ {
		admit(s.reads[p.readCount])
	}
	return p
}

// listCandidates returns the steps that can follow p, the most likely first.
func (s *search) listCandidates(p *position) []*step {
	var write *step
	if p.writeCount < len(s.writes) {
		write = s.writes[p.writeCount]
	}
	var early, late []*step
	for _, read := range p.pending {
		switch {
		case read.version == 0:
			late = append(late, read)
		case write == nil || read.version < write.version:
			early = append(early, read)
		}
	}
	slices.SortStableFunc(early, compareVersions)
	if write != nil && write.start <= p.deadline {
		early = append(early, write)
	}
	return append(early, late...)
}

func (s *search) takeSuccessor(c *choice) (position, bool) {
	for ; len(c.candidates) > 0; c.candidates, c.explanations = c.candidates[1:], (explanations{}) {
		candidate := c.candidates[0]
		if next, isFound := c.explanations.takeNext(s.optional, c.branch, candidate, c.deadline); isFound {
			successor := c.position
			successor.branch = next
			if candidate.isWrite {
				successor.writeCount++
			} else {
				successor.pending = slices.DeleteFunc(slices.Clone(c.pending), func(read *step) bool { return read == candidate })
			}
			return s.admitReads(successor), true
		}
	}
	return position{}, false
}

// findUrgentStep returns the step whose end is p's deadline.
func (s *search) findUrgentStep(p *position) *step {
	remaining := slices.Concat(p.pending, s.writes[p.writeCount:])
	return remaining[slices.IndexFunc(remaining, func(candidate *step) bool { return candidate.end == p.deadline })]
}

func (p *position) getFingerprint() xxh3.Uint128 {
	data := appendNumbers(p.state.appendTo(nil), uint64(p.readCount), uint64(p.writeCount), uint64(len(p.pending)))
	for _, read := range p.pending {
		data = appendNumbers(data, uint64(read.start), uint64(read.end), read.version, uint64(read.operation.Client))
		for _, a := range read.actions {
			data = a.appendTo(data)
		}
	}
	for _, index := range p.used {
		data = appendNumbers(data, uint64(index))
	}
	return xxh3.Hash128(data)
}

func (a action) appendTo(data []byte) []byte {
	return appendNumbers(data, uint64(a.keyIndex), uint64(a.actionType), a.Version, a.Value, a.Token)
}

func (g groupState) appendTo(data []byte) []byte {
	for _, key := range g {
		flags := packFlags(&key.isPresent, &key.isLease, &key.version.isBound, &key.token.isBound)
		data = appendNumbers(data, flags, key.version.number, key.token.number, key.value)
	}
	return data
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}
