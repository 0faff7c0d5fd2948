package history

import "slices"

// actionType is one predicate on a key, or one change to it. Every operation is a sequence of actions.
type actionType uint8

const (
	expectAbsent actionType = iota
	// expectRecord requires a record with the action's non-zero fields.
	expectRecord
	// expectLease is expectRecord for a record that must be a lease.
	expectLease
	expectNoLease
	expectOtherVersion
	expectOtherToken

	// The changes have the action's version, or an unknown one if that is 0. A value of 0 keeps the value.
	changeValue
	changeToLease
	changeToAbsent
)

type action struct {
	Record
	keyIndex   int32
	actionType actionType
	// isRewrite means that an earlier action of the same transaction has changed the key.
	isRewrite bool
}

func (a *action) isChange() bool { return a.actionType >= changeValue }

// counter is a version or a token. After a write with an unknown outcome, only a lower bound of it is known.
type counter struct {
	number  uint64
	isBound bool
}

// bind reports whether the counter can equal observed, and then makes it exact. An observed 0 matches anything.
func (c *counter) bind(observed uint64) bool {
	if observed == 0 {
		return true
	}
	if observed == c.number || c.isBound && observed > c.number {
		*c = counter{number: observed}
		return true
	}
	return false
}

// keyState is the sequential specification's state of one key. An absent key keeps its last version.
type keyState struct {
	version, token     counter
	value              uint64
	isPresent, isLease bool
}

// apply executes one action, and reports whether it is legal.
func (k *keyState) apply(a *action) bool {
	switch a.actionType {
	case expectAbsent:
		return !k.isPresent
	case expectRecord, expectLease:
		needsLease := a.actionType == expectLease || a.Token != 0
		return k.isPresent && (k.isLease || !needsLease) && (a.Value == 0 || a.Value == k.value) &&
			k.version.bind(a.Version) && k.token.bind(a.Token)
	case expectNoLease:
		return !k.isLease
	case expectOtherVersion:
		return !k.isPresent || k.version != counter{number: a.Version}
	case expectOtherToken:
		return !k.isLease || k.token != counter{number: a.Token}
	default:
		return k.change(a)
	}
}

func (k *keyState) change(a *action) bool {
	version := counter{number: k.version.number, isBound: true}
	// A lower bound does not rise, so that repeating an unknown write leads to no new state.
	if !a.isRewrite && (a.Version != 0 || !k.version.isBound) {
		version.number++
	}
	if !version.bind(a.Version) {
		return false
	}
	k.version = version
	if a.actionType == changeToAbsent {
		k.remove()
		return true
	}
	k.isPresent = true
	if a.Value != 0 {
		k.value = a.Value
	}
	if a.actionType == changeToLease {
		k.isLease, k.token = true, version
		return k.token.bind(a.Token)
	}
	return true
}

func (k *keyState) remove() { *k = keyState{version: k.version} }

// groupState holds the state of each key of a group. It is immutable.
type groupState []keyState

// apply executes a step, and returns the same slice if nothing changed. If the step is illegal, it returns nil and the key at fault.
//
// A lease may expire at any time. It does so here only when the step is illegal otherwise, which loses no linearization.
func (g groupState) apply(s *step) (groupState, int32) {
	for {
		next, failedKey := g.applyActions(s.actions)
		if next != nil || !g[failedKey].isLease {
			return next, failedKey
		}
		if !canFollowExpiry(s.actions, failedKey) {
			return nil, failedKey
		}
		g = slices.Clone(g)
		g[failedKey].remove()
	}
}

// canFollowExpiry reports whether the first action on the key is legal if the key is absent.
func canFollowExpiry(actions []action, keyIndex int32) bool {
	var absent keyState
	return absent.apply(&actions[slices.IndexFunc(actions, func(a action) bool { return a.keyIndex == keyIndex })])
}

func (g groupState) applyActions(actions []action) (groupState, int32) {
	isShared := true
	for index := range actions {
		a := &actions[index]
		key := g[a.keyIndex]
		if !key.apply(a) {
			return nil, a.keyIndex
		}
		if key != g[a.keyIndex] {
			if isShared {
				g, isShared = slices.Clone(g), false
			}
			g[a.keyIndex] = key
		}
	}
	return g, 0
}

// isUnchangedBy reports whether the step is legal and leaves the state as it is.
func (g groupState) isUnchangedBy(s *step) bool {
	for index := range s.actions {
		a := &s.actions[index]
		if key := g[a.keyIndex]; !key.apply(a) || key != g[a.keyIndex] {
			return false
		}
	}
	return true
}
