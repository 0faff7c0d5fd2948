package history

import (
	"slices"
	"time"
)

// branch is a state together with the optional writes that led to it.
type branch struct {
	state groupState
	// used holds sorted indexes into optionalWrites.writes.
	used []int32
}

// optionalWrites holds a group's writes that apply once or never: unknown outcomes and lock grants.
type optionalWrites struct {
	writes []optionalWrite
	// components gives equal numbers to keys that optional transactions connect.
	components []int32
	// budget is the number of attempts to apply a write that remain.
	budget int
}

type optionalWrite struct {
	*step
	// equivalentWrite is the index of the previous write that no observation can tell from this one, or -1. Equivalent writes apply in order.
	equivalentWrite int32
}

// unobservedValue replaces each value that no read returned. HashValue never yields it.
const unobservedValue = 1 << 63

func newOptionalWrites(steps []*step, keyCount, budget int) *optionalWrites {
	o := &optionalWrites{components: make([]int32, keyCount), budget: budget}
	if !slices.ContainsFunc(steps, func(s *step) bool { return s.isOptional }) {
		return o
	}
	for index := range o.components {
		o.components[index] = int32(index)
	}
	isObserved := map[uint64]bool{0: true}
	for _, s := range steps {
		for _, a := range s.actions {
			if !a.isChange() {
				isObserved[a.Value] = true
			}
		}
	}
	// Writes that nobody read come first: the search should spend them before one that a later read needs.
	var observed, unobserved []*step
	for _, s := range steps {
		switch {
		case !s.isOptional:
		case slices.ContainsFunc(s.actions, func(a action) bool { return a.Value != 0 && isObserved[a.Value] }):
			observed = append(observed, s)
		default:
			unobserved = append(unobserved, hideValues(s))
		}
	}
	lastBySignature := map[string]int32{}
	for _, s := range slices.Concat(unobserved, observed) {
		o.addWrite(s, lastBySignature)
	}
	return o
}

func hideValues(s *step) *step {
	hidden := *s
	hidden.actions = slices.Clone(s.actions)
	for index := range hidden.actions {
		if hidden.actions[index].Value != 0 {
			hidden.actions[index].Value = unobservedValue
		}
	}
	return &hidden
}

func (o *optionalWrites) addWrite(s *step, lastBySignature map[string]int32) {
	var signature []byte
	for _, a := range s.actions {
		signature = a.appendTo(signature)
		o.joinComponents(o.components[s.actions[0].keyIndex], o.components[a.keyIndex])
	}
	equivalentWrite, hasEquivalentWrite := lastBySignature[string(signature)]
	if !hasEquivalentWrite {
		equivalentWrite = -1
	}
	lastBySignature[string(signature)] = int32(len(o.writes))
	o.writes = append(o.writes, optionalWrite{step: s, equivalentWrite: equivalentWrite})
}

func (o *optionalWrites) joinComponents(kept, replaced int32) {
	for index, component := range o.components {
		if component == replaced {
			o.components[index] = kept
		}
	}
}

// explanations enumerates, breadth first, the sequences of optional writes after which one step is legal.
type explanations struct {
	queue []branch
	// triedCount and expandedCount index queue.
	triedCount, expandedCount int
	// failedKeys[i] is the key that made the step illegal in queue[i], or -1.
	failedKeys []int32
	// usedByState holds the sets of writes by which each state was reached.
	usedByState map[string][][]int32
}

// takeNext returns the next branch that results from optional writes that start by deadline, followed by target.
func (e *explanations) takeNext(o *optionalWrites, origin branch, target *step, deadline time.Duration) (branch, bool) {
	if e.queue == nil {
		e.queue = []branch{origin}
	}
	for o.budget >= 0 && e.expandedCount < len(e.queue) {
		if e.triedCount == len(e.queue) {
			e.expand(o, target, deadline)
			continue
		}
		from := e.queue[e.triedCount]
		e.triedCount++
		state, failedKey := from.state.apply(target)
		if state != nil {
			e.failedKeys = append(e.failedKeys, -1)
			return branch{state: state, used: from.used}, true
		}
		e.failedKeys = append(e.failedKeys, failedKey)
	}
	return branch{}, false
}

// expand queues the successors of the next branch. It skips writes that are independent of target, as they can follow it.
func (e *explanations) expand(o *optionalWrites, target *step, deadline time.Duration) {
	from, failedKey := e.queue[e.expandedCount], e.failedKeys[e.expandedCount]
	e.expandedCount++
	o.budget -= len(o.writes)
	for index, write := range o.writes {
		if write.start > deadline || !o.isRelevant(write, target, failedKey) {
			continue
		}
		insertIndex, isUsed := slices.BinarySearch(from.used, int32(index))
		if _, isEquivalentWriteUsed := slices.BinarySearch(from.used, write.equivalentWrite); isUsed || write.equivalentWrite >= 0 && !isEquivalentWriteUsed {
			continue
		}
		if state, _ := from.state.apply(write.step); state != nil {
			o.budget -= branchCost
			e.enqueue(branch{state: state, used: slices.Insert(slices.Clone(from.used), insertIndex, int32(index))})
		}
	}
}

// branchCost is the budget that a new branch takes, relative to a write that is only examined.
const branchCost = 50

func (o *optionalWrites) isRelevant(write optionalWrite, target *step, failedKey int32) bool {
	component := o.components[write.actions[0].keyIndex]
	if failedKey >= 0 {
		return component == o.components[failedKey]
	}
	return slices.ContainsFunc(target.actions, func(a action) bool { return o.components[a.keyIndex] == component })
}

// enqueue adds b, unless a subset of its writes leads to the same state.
func (e *explanations) enqueue(b branch) {
	if e.usedByState == nil {
		e.usedByState = map[string][][]int32{}
	}
	key := string(b.state.appendTo(nil))
	if !slices.ContainsFunc(e.usedByState[key], func(used []int32) bool { return isSubset(used, b.used) }) {
		e.usedByState[key] = append(e.usedByState[key], b.used)
		e.queue = append(e.queue, b)
	}
}

func isSubset(part, whole []int32) bool {
	for _, element := range whole {
		if len(part) > 0 && part[0] == element {
			part = part[1:]
		}
	}
	return len(part) == 0
}
