package faulttest

import (
	"testing"

	"github.com/epochkv/epochkv/internal/harness/history"
)

func TestOnlyTheSymptomsOfAKnownIssueAreExpected(t *testing.T) {
	const scenario = "example"
	knownIssues[scenario] = knownIssue{short: symptomSlowService}
	defer delete(knownIssues, scenario)
	expecting := Options{IsShort: true, ExpectsKnownIssues: true}
	failCall := func(r *run) { r.expectUnlessKnown(symptomSlowService, false, "failed call") }
	for name, test := range map[string]struct {
		options         Options
		check           func(*run)
		expectedVerdict string
	}{
		"known symptom":   {expecting, failCall, "XFAIL"},
		"no symptom":      {expecting, func(r *run) { r.expectUnlessKnown(symptomSlowService, true, "") }, "XPASS"},
		"another symptom": {expecting, func(r *run) { r.expectUnlessKnown(symptomLeaseLoss, false, "lost lease") }, "FAIL"},
		"wrong answer":    {expecting, func(r *run) { failCall(r); r.addCheck(&history.Report{ViolationCount: 1}, nil) }, "FAIL"},
		"unread key":      {expecting, func(r *run) { r.expectCompleteFinalRead(&history.Report{WrittenKeyCount: 1}) }, "FAIL"},
		"other form":      {Options{ExpectsKnownIssues: true}, failCall, "FAIL"},
		"default options": {Options{IsShort: true}, failCall, "FAIL"},
	} {
		r := newRun(t.Context(), scenario, test.options)
		if test.check(r); r.result.GetVerdict() != test.expectedVerdict {
			t.Errorf("%s: verdict %s, expected %s", name, r.result.GetVerdict(), test.expectedVerdict)
		}
	}
}
