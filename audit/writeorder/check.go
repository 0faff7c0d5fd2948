package writeorder

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// Summary describes the episodes of one kind of caller.
type Summary struct {
	EpisodeCount int
	// OvertakenCount is the number of episodes whose first write was unknown, and whose second had a result.
	OvertakenCount int
	Violations     []string
}

// Check returns a summary for each name of a caller, and the number of requests that the proxies have repeated.
func (r *Record) Check() (summaries map[string]*Summary, repetitionCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	summaries = map[string]*Summary{}
	for _, e := range r.episodes {
		if summaries[e.callerName] == nil {
			summaries[e.callerName] = new(Summary)
		}
		summary := summaries[e.callerName]
		if summary.EpisodeCount++; e.outcomes[0] == unknown && e.hasSecondResult() {
			summary.OvertakenCount++
		}
		if rule := e.findViolation(r.events[e.writes[0].Key]); rule != "" {
			summary.Violations = append(summary.Violations, fmt.Sprintf("%s: %+v", rule, *e))
		}
	}
	return summaries, len(r.repetitions)
}

func (e *episode) hasSecondResult() bool { return e.outcomes[1] == applied || e.outcomes[1] == failed }

func (w write) isRemoval() bool {
	return strings.Contains(w.Kind, "delete") || strings.HasPrefix(w.Kind, "revoke")
}

// listEffects returns the versions of the events that w can have caused. Two removals cannot be told apart.
func (w write) listEffects(events []client.Event) (versions []uint64) {
	for _, event := range events {
		isRemoval := event.Type == api.EventType_EVENT_TYPE_DELETE || event.IsRevocation
		isAcquisition := event.Type == api.EventType_EVENT_TYPE_ACQUIRE
		hasValue := !isRemoval && event.Type != api.EventType_EVENT_TYPE_RELEASE && string(event.Value) == w.Value
		if w.isRemoval() && isRemoval || hasValue || w.Kind == "acquire" && isAcquisition && event.Token != w.Token {
			versions = append(versions, event.Version)
		}
	}
	return versions
}

// findViolation returns the name of a rule that the events of the episode's key violate, or "".
func (e *episode) findViolation(events []client.Event) string {
	first, second := e.writes[0].listEffects(events), e.writes[1].listEffects(events)
	hasTwoRemovals := e.writes[0].isRemoval() && e.writes[1].isRemoval()
	// A write with a version condition may follow one that has changed nothing. A bulk removal consists of such writes.
	isOrdered := e.hasSecondResult() && e.writes[0].Kind != "swap" && (e.writes[0].Kind != "delete-prefix" || e.outcomes[1] == applied)
	switch {
	case hasTwoRemovals && len(first) > 2, !hasTwoRemovals && max(len(first), len(second)) > 1:
		return "applied-twice"
	case !hasTwoRemovals && len(first) > 0 && len(second) > 0 && first[0] > second[0]:
		return "overwritten"
	case isOrdered && len(first) > 0 && slices.Max(first) > e.barrier:
		return "applied-after-a-later-result"
	case e.hasLostFence:
		return "fence-reset-late"
	}
	for index, effects := range [][]uint64{first, second} {
		w, result := e.writes[index], e.outcomes[index]
		if !hasTwoRemovals && (result == failed || result == rejected) && len(effects) > 0 {
			return "failed-write-applied"
		}
		if result == applied && !w.isRemoval() && w.Kind != "reset-fence" && len(effects) == 0 {
			return "lost"
		}
	}
	return ""
}
