package kv

import (
	"github.com/epochkv/epochkv/internal/ids"
)

// The outcomes of first attempts are not indexed when they are added, because almost none is ever read. Searches index
// them once scanning has cost as much as that would, so any number of retries takes linear time.

// find returns the outcome with identity if it is indexed, or has a version above after and not above through.
func (t *outcomeTable) find(identity [2]uint64, after, through ids.Version) (outcome, bool) {
	if version, isIndexed := t.indexed[identity]; isIndexed {
		return *t.outcomes.at(t.outcomes.countThrough(version) - 1), true
	}
	if through <= after {
		return outcome{}, false
	}
	defer t.extendIndex(after, through)
	if found, isFound := t.scan(identity, max(after, t.indexedThrough), through); isFound {
		return found, true
	}
	return t.scan(identity, after, min(through, t.indexedAfter))
}

// findLatest returns the highest version, above after, of an outcome with identity, or 0. It looks no further than through,
// except in the index.
func (t *outcomeTable) findLatest(identity [2]uint64, after, through ids.Version) ids.Version {
	if start, end := t.getIndexRange(after, through); end-start <= scansPerIndexing {
		found, _ := t.scan(identity, after, through)
		return found.version
	}
	defer t.extendIndex(after, through)
	if found, isFound := t.scan(identity, max(after, t.indexedThrough), through); isFound {
		return found.version
	}
	if version := t.indexed[identity]; version > after {
		return version
	}
	found, _ := t.scan(identity, after, min(through, t.indexedAfter))
	return found.version
}

// getIndexRange returns the queue indexes of the outcomes above after and up to through. It is empty unless start < end.
func (t *outcomeTable) getIndexRange(after, through ids.Version) (start, end int) {
	if through <= after {
		return 0, 0
	}
	return t.outcomes.countThrough(after), t.outcomes.countThrough(through)
}

func (t *outcomeTable) scan(identity [2]uint64, after, through ids.Version) (outcome, bool) {
	start, end := t.getIndexRange(after, through)
	for index := end - 1; index >= start; index-- {
		t.scannedCount++
		if candidate := t.outcomes.at(index); candidate.getIdentity() == identity {
			return *candidate, true
		}
	}
	return outcome{}, false
}

// extendIndex makes the indexed range include the versions above after and up to through, if the scans have paid for that.
func (t *outcomeTable) extendIndex(after, through ids.Version) {
	oldAfter, oldThrough := t.indexedAfter, t.indexedThrough
	if oldThrough == 0 {
		oldAfter, oldThrough = after, after
	}
	lowStart, lowEnd := t.getIndexRange(after, oldAfter)
	highStart, highEnd := t.getIndexRange(oldThrough, through)
	addedCount := lowEnd - lowStart + highEnd - highStart
	if addedCount == 0 || t.scannedCount < scansPerIndexing*addedCount {
		return
	}
	for _, indexes := range [...][2]int{{lowStart, lowEnd}, {highStart, highEnd}} {
		for index := indexes[0]; index < indexes[1]; index++ {
			t.addToIndex(*t.outcomes.at(index))
		}
	}
	// A later outcome can have a version up to through, so the range ends at one that is stored.
	lastVersion := t.outcomes.at(t.outcomes.length - 1).version
	t.indexedAfter, t.indexedThrough = min(after, oldAfter), min(max(through, oldThrough), lastVersion)
	t.scannedCount = 0
}
