package checker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochkv/epochkv/audit/trace"
)

// change is what one write did, or may have done, to one key.
type change struct {
	write *trace.Operation
	step  trace.Step
	// version is 0 if the write's outcome is unknown.
	version uint64
	// isCertain is false if the write may have left the key unchanged.
	isCertain bool
}

// indexChanges returns the changes of each key. It lacks the renewals of lease handles, grants to waiters and expiries.
func (c *checker) indexChanges() map[string][]change {
	changes := map[string][]change{}
	for _, operation := range c.operations {
		result := &operation.Result
		if !operation.Request.IsWrite() || result.Outcome != trace.OK && result.Outcome != trace.Unknown {
			continue
		}
		for index, step := range operation.Request.GetSteps() {
			added := change{write: operation, step: step, version: result.Record.Version, isCertain: result.Record.Version != 0}
			if step.Kind == trace.Delete && operation.Request.Kind == trace.Transaction {
				added.isCertain = index < len(result.Records) && result.Records[index].Version != 0
			}
			if step.Kind != trace.Get && step.Kind != trace.Enqueue && step.Kind != trace.ResetFence {
				changes[step.Key] = append(changes[step.Key], added)
			}
		}
	}
	return changes
}

func (c *checker) checkWatches() {
	changes := c.indexChanges()
	sortedKeys := slices.Sorted(maps.Keys(changes))
	for _, watch := range c.trace.Watches {
		events := map[string][]trace.Event{}
		lastVersions := map[string]uint64{}
		for _, event := range watch.Events {
			key, tag := event.Record.Key, trace.GetTag(event.Record.Key)
			if event.Record.Version < lastVersions[tag] {
				c.addViolation("watch-order", fmt.Sprintf("watch of %q: an event follows version %d of its tag", watch.Key, lastVersions[tag]), event)
			}
			lastVersions[tag], events[key] = event.Record.Version, append(events[key], event)
		}
		keys := []string{watch.Key}
		if watch.IsPrefix {
			keys = selectByPrefix(sortedKeys, watch.Key)
		}
		for _, key := range keys {
			if lastVersion := lastVersions[trace.GetTag(key)]; lastVersion != 0 {
				c.checkCompleteness(watch, changes[key], events[key], lastVersion)
			}
		}
		for key, keyEvents := range events {
			c.checkEventSequence(watch, keyEvents)
			if _, isWatched := slices.BinarySearch(keys, key); !trace.IsLeaseKey(key) {
				c.checkEventSources(watch, keyEvents, changes[key], isWatched)
			}
		}
	}
}

// checkEventSequence checks the events of one key.
func (c *checker) checkEventSequence(watch *trace.Watch, events []trace.Event) {
	for index := 1; index < len(events); index++ {
		previous, event := events[index-1], events[index]
		hasEnded := previous.Type == "RELEASE" || previous.Type == "EXPIRE"
		isHandoff := hasEnded && event.Type == "ACQUIRE"
		switch {
		case event.Record.Version == previous.Record.Version && isHandoff:
			c.addViolation("handoff-version", fmt.Sprintf("watch of %q: a lease begins at the version at which another ended", watch.Key), previous, event)
		case event.Record.Version == previous.Record.Version:
			c.addViolation("watch-order", fmt.Sprintf("watch of %q: a version is repeated", watch.Key), previous, event)
		case hasEnded && event.Record.Token == previous.Record.Token && (event.Type == "RELEASE" || event.Type == "EXPIRE") &&
			c.isRevoked(event.Record) && (index < 2 || events[index-2].Type == "ACQUIRE" || events[index-2].Type == "RENEW"):
			// A revoked lease has a second event when its key is free.
		case hasEnded != (event.Type == "ACQUIRE"), !hasEnded && event.Record.Token != previous.Record.Token, previous.Type == "DELETE" && event.Type == "DELETE":
			c.addViolation("watch-gap", fmt.Sprintf("watch of %q: the second event cannot directly follow the first", watch.Key), previous, event)
		}
	}
}

// isRevoked reports whether a client has tried to revoke lease.
func (c *checker) isRevoked(lease trace.Record) bool {
	return slices.ContainsFunc(c.operations, func(operation *trace.Operation) bool {
		return operation.Request.Kind == trace.Revoke && operation.Request.Key == lease.Key && operation.Request.Token == lease.Token
	})
}

// checkEventSources requires a write for each event of one register.
func (c *checker) checkEventSources(watch *trace.Watch, events []trace.Event, changes []change, isWatched bool) {
	for _, event := range events {
		if !isWatched || !slices.ContainsFunc(changes, func(source change) bool {
			return (source.version == event.Record.Version || source.version == 0) && source.write.Call <= event.Received &&
				source.step.Value == event.Record.Value && (source.step.Kind == trace.Delete) == (event.Type == "DELETE")
		}) {
			c.addViolation("watch-source", fmt.Sprintf("watch of %q: no write explains this event", watch.Key), event)
		}
	}
}

// checkCompleteness requires an event for each change of one key, from the watch's start up to lastVersion of the tag.
func (c *checker) checkCompleteness(watch *trace.Watch, changes []change, events []trace.Event, lastVersion uint64) {
	if len(changes) == 0 {
		return
	}
	startVersion := lastVersion
	if watch.IsFromList {
		startVersion = findListedVersion(watch, changes)
	}
	received := map[uint64]bool{}
	for _, event := range events {
		startVersion, received[event.Record.Version] = min(startVersion, event.Record.Version), true
	}
	for _, expected := range changes {
		isAfterStart := expected.version > startVersion || expected.write.Call > watch.Started
		if expected.isCertain && isAfterStart && expected.version <= lastVersion && !received[expected.version] {
			c.addViolation("watch-gap", fmt.Sprintf("watch of %q, started at %v: no event of key %q with version %d", watch.Key, watch.Started, expected.step.Key, expected.version), expected.write)
		}
	}
}

// findListedVersion returns a version of the key that changes describes, above which the watch's list shows nothing.
func findListedVersion(watch *trace.Watch, changes []change) uint64 {
	for _, record := range watch.Listed {
		if record.Key == changes[0].step.Key {
			return record.Version
		}
	}
	var lastChange, lastDelete uint64
	hasUnknownDelete := false
	for _, earlier := range changes {
		if earlier.write.Call > watch.Started {
			continue
		}
		lastChange = max(lastChange, earlier.version)
		if earlier.step.Kind == trace.Delete {
			lastDelete, hasUnknownDelete = max(lastDelete, earlier.version), hasUnknownDelete || earlier.version == 0
		}
	}
	if hasUnknownDelete {
		return lastChange
	}
	return lastDelete
}
