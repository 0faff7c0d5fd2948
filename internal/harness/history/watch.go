package history

import (
	"fmt"
	"slices"
)

// change is a version that a key is known to have had.
type change struct {
	Record
	// source is the acknowledged write that created the version, or else a read that returned it.
	source    *step
	isRemoval bool
}

// keyChanges is what the operations reveal about one key's sequence of events.
type keyChanges struct {
	byVersion map[uint64]change
	// versions is sorted.
	versions []uint64
	// isWritten holds the values of the writes that may have applied.
	isWritten map[uint64]bool
}

// checkWatches reports events that are out of order, missing, or that no write explains.
func (c *groupChecker) checkWatches() {
	if len(c.group.watches) == 0 {
		return
	}
	for keyIndex, changes := range c.collectChanges() {
		key := c.group.keys[keyIndex]
		for _, watch := range c.group.watches {
			if !isWatched(watch, key) {
				continue
			}
			events := slices.DeleteFunc(slices.Clone(watch.Detail.Items), func(event Item) bool { return event.Key != key })
			err := changes.checkEvents(events)
			if err == nil {
				err = changes.checkGaps(watch, events)
			}
			if err != nil {
				c.addViolation(PromiseWatches, watch, "client %d's watch on %q, key %q: %v", watch.Client, watch.Key, key, err)
				return
			}
		}
	}
}

func (c *groupChecker) collectChanges() []keyChanges {
	byKey := make([]keyChanges, len(c.group.keys))
	for index := range byKey {
		byKey[index] = keyChanges{byVersion: map[uint64]change{}, isWritten: map[uint64]bool{}}
	}
	for index := range c.steps {
		s := &c.steps[index]
		for _, a := range s.actions {
			changes := &byKey[a.keyIndex]
			if a.isChange() {
				changes.isWritten[a.Value] = true
			}
			_, isKnown := changes.byVersion[a.Version]
			if !s.isOptional && a.Version != 0 && (a.isChange() || a.actionType == expectRecord && !isKnown) {
				changes.byVersion[a.Version] = change{Record: a.Record, source: s, isRemoval: a.actionType == changeToAbsent}
				changes.versions = append(changes.versions, a.Version)
			}
		}
	}
	for index := range byKey {
		slices.Sort(byKey[index].versions)
	}
	return byKey
}

// checkEvents verifies the order and content of one key's events.
func (k *keyChanges) checkEvents(events []Item) error {
	for index, event := range events {
		if index > 0 && event.Version <= events[index-1].Version {
			return fmt.Errorf("version %d follows version %d", event.Version, events[index-1].Version)
		}
		if event.Value != 0 && !k.isWritten[event.Value] {
			return fmt.Errorf("version %d has value %d, which no write that may have applied has", event.Version, event.Value)
		}
		known, isKnown := k.byVersion[event.Version]
		if !isKnown {
			continue
		}
		if known.isRemoval != isRemoval(event.Kind) || known.Value != 0 && event.Value != 0 && known.Value != event.Value {
			return fmt.Errorf("%s event with value %d contradicts %v", event.Kind, event.Value, known.source.operation)
		}
	}
	return nil
}

// checkGaps verifies that events, which are in order, have every known change in the range that the watch covers.
func (k *keyChanges) checkGaps(watch *Operation, events []Item) error {
	var after, through uint64
	if !watch.Detail.IsPrefix || findTag(watch.Key) != "" {
		after, through = watch.Detail.AfterVersion, watch.Detail.ThroughVersion
	}
	hasStarted := after != 0
	if len(events) > 0 {
		if events[0].Version <= after {
			return fmt.Errorf("version %d is not after the cursor %d", events[0].Version, after)
		}
		through = max(through, events[len(events)-1].Version)
	}
	first, _ := slices.BinarySearch(k.versions, after+1)
	for _, version := range k.versions[first:] {
		if version > through {
			break
		}
		known := k.byVersion[version]
		for ; len(events) > 0 && events[0].Version < version; events = events[1:] {
			hasStarted = true
		}
		hasStarted = hasStarted || watch.Detail.IsEstablished && known.isAcknowledged() && known.source.start > watch.Call
		if isDelivered := len(events) > 0 && events[0].Version == version; hasStarted && !isDelivered && known.needsEvent(watch) {
			return fmt.Errorf("no event for version %d of %v", version, known.source.operation)
		}
	}
	return nil
}

func (c change) isAcknowledged() bool { return c.source.isWrite && c.source.version == c.Version }

// needsEvent reports whether the watch must deliver the change.
func (c change) needsEvent(watch *Operation) bool {
	operation := c.source.operation
	if c.isRemoval {
		// A transaction can delete a key that is already absent.
		return operation.Kind != KindTransaction
	}
	if !watch.Detail.SkipsRenewals {
		return true
	}
	return c.isAcknowledged() && (operation.Kind == KindAcquire || operation.Kind == KindPut && operation.Token == 0)
}
