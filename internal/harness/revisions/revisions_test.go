package revisions

import (
	"slices"
	"strings"
	"testing"
)

func newValidHistory() *History {
	first := Key{Name: "a", Value: "1", CreateRevision: 2, ModRevision: 2, Version: 1}
	second := Key{Name: "a", Value: "2", CreateRevision: 2, ModRevision: 3, Version: 2}
	events := []Key{first, second, {Name: "a", ModRevision: 4}}
	return &History{
		Events: events,
		Calls: []*Call{
			{Kind: Put, Name: "a", Value: "1", Start: 1, End: 2, Outcome: Changed, Revision: 2},
			{Kind: Swap, Name: "a", Value: "2", ExpectedRevision: 2, Start: 3, End: 4},
			{Kind: List, Start: 5, End: 6, Outcome: Unchanged, Revision: 2, Keys: []Key{first}},
			{Kind: Swap, Name: "a", Value: "3", ExpectedRevision: 2, Start: 7, End: 8, Outcome: Unchanged, Revision: 3},
			{Kind: Delete, Name: "a", Start: 9, End: 10, Outcome: Changed, Revision: 4},
		},
		Watches: []*Watch{{FirstRevision: 3, LastRevision: 4, Events: slices.Clone(events[1:])}},
	}
}

func TestCheckFindsEachViolation(t *testing.T) {
	if err := newValidHistory().Check(); err != nil {
		t.Fatalf("the valid history: %v", err)
	}
	for name, test := range map[string]struct {
		damage   func(*History)
		expected string
	}{
		"stale read":        {func(h *History) { h.Calls[2].Start, h.Calls[2].End = 11, 12 }, "is ordered after"},
		"read before write": {func(h *History) { h.Calls[2].Start, h.Calls[2].End = 0, 0 }, "is ordered after"},
		"wrong read":        {func(h *History) { h.Calls[2].Keys = nil }, "contradicts"},
		"applied rejection": {func(h *History) { h.Calls[1].Outcome = Rejected }, "has reported no change"},
		"repeated write":    {func(h *History) { h.Events[1].Value = "1" }, "repeats the write"},
		"ignored condition": {func(h *History) { h.Calls[1].ExpectedRevision = 0 }, "has changed"},
		"false comparison":  {func(h *History) { h.Calls[3].ExpectedRevision = 3 }, "contradicts"},
		"lost write":        {func(h *History) { h.Events = h.Events[:2] }, "beyond the last revision"},
		"invented deletion": {func(h *History) { h.Calls = h.Calls[:4] }, "no call explains"},
		"skipped revision":  {func(h *History) { h.Events[2].ModRevision, h.Calls[4].Revision = 5, 5 }, "follows revision"},
		"gap in a watch":    {func(h *History) { h.Watches[0].Events = h.Watches[0].Events[1:] }, "the watch of"},
		"early progress":    {func(h *History) { h.Watches[0].Events = h.Watches[0].Events[:1] }, "the watch of"},
	} {
		history := newValidHistory()
		test.damage(history)
		if err := history.Check(); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error %v, expected %q", name, err, test.expected)
		}
	}
}
