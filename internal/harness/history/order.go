package history

import (
	"cmp"
	"slices"
	"time"
)

// observation is a number that must not fall in real time, such as a key's version or epoch, as one operation saw it.
type observation struct {
	operation  *Operation
	number     uint64
	start, end time.Duration
	// mustRise means that the number must exceed those seen before start, not only reach them.
	mustRise bool
}

// findRegression returns an observation that ended before another one started, and has too high a number for it.
// observations is sorted by start.
func findRegression(observations []observation) (earlier, later *observation) {
	if len(observations) < 2 || observations[0].isLike(observations[1:]) {
		return nil, nil
	}
	byEnd := make([]*observation, len(observations))
	for index := range observations {
		byEnd[index] = &observations[index]
	}
	slices.SortFunc(byEnd, func(a, b *observation) int { return cmp.Compare(a.end, b.end) })
	for index := range observations {
		later = &observations[index]
		for ; len(byEnd) > 0 && byEnd[0].end < later.start; byEnd = byEnd[1:] {
			if earlier == nil || byEnd[0].number > earlier.number {
				earlier = byEnd[0]
			}
		}
		if earlier != nil && (later.number < earlier.number || later.mustRise && later.number == earlier.number) {
			return earlier, later
		}
	}
	return nil, nil
}

// isLike reports whether others only repeat the observation's number.
func (o *observation) isLike(others []observation) bool {
	return !slices.ContainsFunc(others, func(other observation) bool { return other.number != o.number || other.mustRise })
}

// checkEpochs reports an answer under an epoch to a request that was sent after a later epoch had answered.
func (c *groupChecker) checkEpochs() {
	observations := make([]observation, 0, len(c.group.operations))
	for _, o := range c.group.operations {
		if o.Epoch != 0 && o.Outcome.IsAnswer() && o.Kind != KindHold {
			observations = append(observations, observation{operation: o, number: o.Epoch, start: o.Call, end: o.Return + c.options.ClockError})
		}
	}
	if earlier, later := findRegression(observations); later != nil {
		c.addViolation(PromiseEpochs, later.operation, "epoch %d answered %v, which was sent after epoch %d had answered %v",
			later.number, later.operation, earlier.number, earlier.operation)
	}
}

// checkVersions reports a version that is reused, or that is too low for a request sent after a higher one was seen.
func (c *groupChecker) checkVersions() {
	byKey := make([][]observation, len(c.group.keys))
	byKey[0] = make([]observation, 0, len(c.steps)/len(byKey))
	writers := map[uint64]*Operation{}
	for index := range c.steps {
		s := &c.steps[index]
		if s.isOptional {
			continue
		}
		if s.isWrite {
			if other := writers[s.version]; other != nil {
				c.addViolation(PromiseVersions, s.operation, "%v reuses the version of %v", s.operation, other)
				return
			}
			writers[s.version] = s.operation
		}
		for _, a := range s.actions {
			if a.isChange() || a.actionType == expectRecord && a.Version != 0 {
				byKey[a.keyIndex] = append(byKey[a.keyIndex],
					observation{operation: s.operation, number: a.Version, start: s.start, end: s.end, mustRise: a.isChange()})
			}
		}
	}
	for _, observations := range byKey {
		if earlier, later := findRegression(observations); later != nil {
			c.addVersionViolation(earlier, later)
			return
		}
	}
}

func (c *groupChecker) addVersionViolation(earlier, later *observation) {
	promise := PromiseLinearizability
	switch {
	case later.mustRise:
		promise = PromiseVersions
	case later.operation.IsFinal:
		promise = PromiseDurability
	}
	c.addViolation(promise, later.operation, "%v has version %d, but was sent after %v had returned version %d",
		later.operation, later.number, earlier.operation, earlier.number)
}

// keyEnding is what decides whether a final read may find a key absent.
type keyEnding struct {
	lastWrite, absentRead *step
	// isStored means that lastWrite left a record that cannot expire.
	isStored                      bool
	hasFinalRead, hasUnknownWrite bool
}

// checkFinalReads reports an acknowledged record that a final read found absent, and counts the keys without a final read.
// checkVersions reports a final read of too old a version.
func (c *groupChecker) checkFinalReads() {
	endings := make([]keyEnding, len(c.group.keys))
	for index := range c.steps {
		s := &c.steps[index]
		for _, a := range s.actions {
			endings[a.keyIndex].addAction(s, a)
		}
	}
	for _, ending := range endings {
		if ending.lastWrite == nil {
			continue
		}
		c.report.WrittenKeyCount++
		if ending.hasFinalRead {
			c.report.FinalReadKeyCount++
		}
		if ending.isStored && !ending.hasUnknownWrite && ending.absentRead != nil && ending.lastWrite.end < ending.absentRead.start {
			c.addViolation(PromiseDurability, ending.absentRead.operation, "final read %v lacks the acknowledged write %v",
				ending.absentRead.operation, ending.lastWrite.operation)
		}
	}
}

func (e *keyEnding) addAction(s *step, a action) {
	switch {
	case s.isOptional:
		e.hasUnknownWrite = e.hasUnknownWrite || a.actionType == changeToAbsent
	case a.isChange() && (e.lastWrite == nil || s.version >= e.lastWrite.version):
		isLease := slices.ContainsFunc(s.actions, func(other action) bool { return other.keyIndex == a.keyIndex && other.Token != 0 })
		e.lastWrite, e.isStored = s, a.actionType == changeValue && !isLease
	case s.operation.IsFinal:
		e.hasFinalRead = true
		if a.actionType == expectAbsent {
			e.absentRead = s
		}
	}
}

func compareStarts(a, b observation) int { return cmp.Compare(a.start, b.start) }
