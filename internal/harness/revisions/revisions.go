// Package revisions checks a history of one etcd namespace. Each response names its revision, so the check needs no
// search: it replays the namespace's events, and compares every call and watch with the state at its revision.
package revisions

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Key is the state of a key. Version is 0 if it is absent, and ModRevision is then that of its deletion, or 0.
type Key struct {
	Name, Value                                 string
	CreateRevision, ModRevision, Version, Lease int64
}

// Kind is that of a Call.
type Kind int

// The kinds.
const (
	// List returns the keys with the prefix Name.
	List Kind = iota
	// Put stores Value, which no other call has.
	Put
	// Swap is Put if the key's mod revision is ExpectedRevision.
	Swap
	Delete
)

// Outcome tells what the caller knows of a Call.
type Outcome int

// The outcomes.
const (
	Unknown Outcome = iota
	// Rejected is an error which promises that the call has had no effect.
	Rejected
	// Unchanged is the answer to a List, to a Swap whose comparison has failed, or to a Delete of an absent key.
	Unchanged
	Changed
)

// Call is one call of a client.
type Call struct {
	Kind             Kind
	Name, Value      string
	ExpectedRevision int64
	Start, End       time.Duration
	Outcome          Outcome
	// Revision is that of the answer, and Keys the result of a List.
	Revision int64
	Keys     []Key
}

// Watch is what a watch of Prefix has delivered. It claims to have all events from FirstRevision through LastRevision.
type Watch struct {
	Prefix                      string
	FirstRevision, LastRevision int64
	Events                      []Key
}

// History is all that the clients of a new namespace have seen.
type History struct {
	// Events holds every event of the namespace, up to a revision after the last call.
	Events  []Key
	Calls   []*Call
	Watches []*Watch
}

// Check returns an error unless the calls are linearizable, each write has applied at most once, and no watch has a gap.
func (h *History) Check() error {
	byRevision, err := h.assignRevisions()
	if err != nil {
		return err
	}
	return cmp.Or(h.replay(byRevision), checkRealTimeOrder(byRevision), h.checkWatches())
}

// assignRevisions returns the answered calls, and the unknown puts that have applied, in the order of their revisions.
// A change precedes the other calls at its revision.
func (h *History) assignRevisions() (calls []*Call, _ error) {
	revisionByValue := map[string]int64{}
	for _, event := range h.Events {
		if event.Version != 0 && revisionByValue[event.Value] != 0 {
			return nil, fmt.Errorf("event %+v repeats the write at revision %d", event, revisionByValue[event.Value])
		}
		revisionByValue[event.Value] = event.ModRevision
	}
	for _, call := range h.Calls {
		revision := revisionByValue[call.Value]
		switch isPut := call.Kind == Put || call.Kind == Swap; {
		case isPut && revision != 0 && call.Outcome == Unknown:
			applied := *call
			applied.Outcome, applied.Revision, applied.End = Changed, revision, math.MaxInt64
			calls = append(calls, &applied)
		case isPut && revision != 0 && call.Outcome != Changed:
			return nil, fmt.Errorf("call %+v has reported no change, but has applied at revision %d", *call, revision)
		case call.Outcome >= Unchanged:
			calls = append(calls, call)
		}
	}
	slices.SortFunc(calls, func(a, b *Call) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(b.Outcome, a.Outcome))
	})
	return calls, nil
}

func (h *History) replay(calls []*Call) error {
	unknownDeleteCounts := map[string]int{}
	for _, call := range h.Calls {
		if call.Kind == Delete && call.Outcome == Unknown {
			unknownDeleteCounts[call.Name]++
		}
	}
	state, revision := map[string]Key{}, int64(1)
	for _, event := range h.Events {
		for ; len(calls) > 0 && calls[0].Revision < event.ModRevision; calls = calls[1:] {
			if err := checkUnchanged(calls[0], state); err != nil {
				return err
			}
		}
		previous := state[event.Name]
		isExpiry := event.Version == 0 && previous.Lease != 0
		if event.ModRevision != revision+1 && (event.ModRevision != revision || !isExpiry) {
			return fmt.Errorf("event %+v follows revision %d", event, revision)
		}
		revision = event.ModRevision
		switch {
		case len(calls) > 0 && calls[0].Revision == revision && calls[0].Outcome == Changed:
			if err := checkChange(calls[0], previous, event); err != nil {
				return err
			}
			calls = calls[1:]
		case isExpiry:
		case event.Version == 0 && unknownDeleteCounts[event.Name] > 0:
			unknownDeleteCounts[event.Name]--
		default:
			return fmt.Errorf("no call explains event %+v", event)
		}
		if state[event.Name] = event; event.Version == 0 {
			delete(state, event.Name)
		}
	}
	for _, call := range calls {
		if call.Revision > revision {
			return fmt.Errorf("call %+v is beyond the last revision %d", *call, revision)
		}
		if err := checkUnchanged(call, state); err != nil {
			return err
		}
	}
	return nil
}

func checkChange(call *Call, previous, event Key) error {
	expected := Key{Name: call.Name, ModRevision: call.Revision}
	if call.Kind != Delete {
		expected.Value, expected.Version, expected.Lease = call.Value, previous.Version+1, event.Lease
		expected.CreateRevision = cmp.Or(previous.CreateRevision, call.Revision)
	}
	if event != expected || call.Kind == Swap && previous.ModRevision != call.ExpectedRevision || call.Kind == Delete && previous.Version == 0 {
		return fmt.Errorf("call %+v has changed %+v to %+v, expected %+v", *call, previous, event, expected)
	}
	return nil
}

func checkUnchanged(call *Call, state map[string]Key) error {
	var expected []Key
	if call.Kind == List {
		expected = slices.DeleteFunc(slices.Collect(maps.Values(state)), func(key Key) bool { return !strings.HasPrefix(key.Name, call.Name) })
		slices.SortFunc(expected, func(a, b Key) int { return strings.Compare(a.Name, b.Name) })
	}
	if current := state[call.Name]; call.Outcome == Changed || call.Kind == Put || !slices.Equal(call.Keys, expected) ||
		call.Kind == Swap && current.ModRevision == call.ExpectedRevision || call.Kind == Delete && current.Version != 0 {
		return fmt.Errorf("call %+v contradicts the state at its revision: key %+v, list %+v", *call, current, expected)
	}
	return nil
}

// checkRealTimeOrder requires that no call has ended before the start of one that it follows in calls.
func checkRealTimeOrder(calls []*Call) error {
	// latest has the latest start among the calls that precede the current one, and latestOfAll also among its peers.
	var latest, latestOfAll *Call
	for index, call := range calls {
		if index > 0 && (calls[index-1].Revision != call.Revision || calls[index-1].Outcome == Changed) {
			latest = latestOfAll
		}
		if latest != nil && call.End < latest.Start {
			return fmt.Errorf("call %+v is ordered after call %+v, which has started after its end", *call, *latest)
		}
		if latestOfAll == nil || call.Start > latestOfAll.Start {
			latestOfAll = call
		}
	}
	return nil
}

func (h *History) checkWatches() error {
	for _, watch := range h.Watches {
		expected := slices.DeleteFunc(slices.Clone(h.Events), func(event Key) bool {
			return !strings.HasPrefix(event.Name, watch.Prefix) || event.ModRevision < watch.FirstRevision || event.ModRevision > watch.LastRevision
		})
		for index := range max(len(expected), len(watch.Events)) {
			if index >= len(expected) || index >= len(watch.Events) || expected[index] != watch.Events[index] {
				return fmt.Errorf("the watch of %q from revision %d through %d has %+v as event %d, expected %+v", watch.Prefix,
					watch.FirstRevision, watch.LastRevision, takeOne(watch.Events, index), index, takeOne(expected, index))
			}
		}
	}
	return nil
}

func takeOne(events []Key, index int) []Key { return events[index:min(index+1, len(events))] }
