package history

import (
	"cmp"
	"slices"
)

// lookahead finds a state that a later step rules out. Without it, the search would try every order of the optional
// writes between a wrong choice and that step before it revised the choice.
type lookahead struct {
	// byKey holds, for each key and by ascending stepIndex, the requirements that no later one undercuts.
	byKey [][]requirement
}

// requirement is an action that requires a version, in the step at stepIndex.
type requirement struct {
	*action
	stepIndex int
}

func newLookahead(steps []*step, keyCount int) lookahead {
	l := lookahead{byKey: make([][]requirement, keyCount)}
	for stepIndex, s := range steps {
		for index := range s.actions {
			if a := &s.actions[index]; a.requiresVersion() {
				l.add(requirement{a, stepIndex})
			}
		}
	}
	return l
}

func (l lookahead) add(later requirement) {
	kept := l.byKey[later.keyIndex]
	for len(kept) > 0 && later.undercuts(kept[len(kept)-1].action) {
		kept = kept[:len(kept)-1]
	}
	l.byKey[later.keyIndex] = append(kept, later)
}

func (a *action) requiresVersion() bool {
	return (a.actionType == expectRecord || a.actionType == expectLease) && a.Version != 0
}

// undercuts reports whether a requires a lower version than other, or the same one and at least as much of its value.
func (a *action) undercuts(other *action) bool {
	return a.Version < other.Version || a.Version == other.Version && (a.Value != 0 || other.Value == 0)
}

// rulesOut reports whether a step from firstIndex on is illegal in every state that can follow state.
func (l lookahead) rulesOut(state groupState, firstIndex int) bool {
	for keyIndex, requirements := range l.byKey {
		index, _ := slices.BinarySearchFunc(requirements, firstIndex, func(o requirement, target int) int { return cmp.Compare(o.stepIndex, target) })
		if index < len(requirements) && state[keyIndex].precludes(requirements[index].action) {
			return true
		}
	}
	return false
}

// precludes reports whether no sequence of changes can make a legal. Versions never fall, and each change of a record
// with an exact version raises it. Only a lease can end without one.
func (k *keyState) precludes(a *action) bool {
	return a.Version < k.version.number ||
		k.isPresent && !k.isLease && k.version == counter{number: a.Version} && a.Value != 0 && a.Value != k.value
}
