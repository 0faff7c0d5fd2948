package faulttest

import "fmt"

// symptoms is a set of failures of speed or availability. A wrong answer, a lost write or a failed set-up is none of them.
type symptoms uint8

const (
	symptomLeaseLoss symptoms = 1 << iota
	// symptomSlowService is a failed call, or a missed limit on waits, goodput or attempts.
	symptomSlowService
	// symptomNewEpoch is a change of owner that the scenario forbids.
	symptomNewEpoch
	// symptomGeneratorLag is a load generator that falls behind its schedule.
	symptomGeneratorLag
	allSymptoms = ^symptoms(0)
)

// knownIssue holds the symptoms that some runs of a scenario's two forms show. docs/known-issues.md lists each such scenario.
type knownIssue struct{ short, full symptoms }

const (
	overloadSymptoms = symptomLeaseLoss | symptomSlowService
	delaySymptoms    = symptomSlowService | symptomNewEpoch
	floodSymptoms    = overloadSymptoms | symptomNewEpoch
)

var knownIssues = map[string]knownIssue{
	"cpu-starvation":        {overloadSymptoms, overloadSymptoms},
	"renewal-overload":      {full: overloadSymptoms},
	"read-flood":            {floodSymptoms, floodSymptoms},
	"read-flood-grpc":       {symptomSlowService, symptomSlowService},
	"read-flood-http":       {symptomSlowService, symptomSlowService},
	"load-curve":            {floodSymptoms, floodSymptoms},
	"node-return":           {symptomSlowService, symptomSlowService},
	"reconnect-storm-fleet": {full: overloadSymptoms | symptomGeneratorLag},
	"zone-loss":             {delaySymptoms, delaySymptoms},
	"zone-loss-permanent":   {delaySymptoms, delaySymptoms},
	"zone-gray-slow":        {delaySymptoms, delaySymptoms},
	"zone-gray-lossy":       {delaySymptoms, delaySymptoms},
	"zone-gray-cut":         {delaySymptoms, delaySymptoms},
	"zone-gray-paused":      {delaySymptoms, delaySymptoms},
	"zone-restart":          {delaySymptoms, delaySymptoms},
	"fleet-reconnect":       {delaySymptoms, delaySymptoms},
	"fleet-cold-start":      {delaySymptoms, floodSymptoms},
	"fleet-without-udp":     {floodSymptoms, floodSymptoms},
	"fleet-udp-block":       {floodSymptoms, floodSymptoms},
	"slow-node":             {full: symptomSlowService},
	"rack-loss":             {full: symptomSlowService},
}

// HasKnownIssue reports whether a form of the scenario is an expected failure under Options.ExpectsKnownIssues.
func (s Scenario) HasKnownIssue() bool { return knownIssues[s.Name] != knownIssue{} }

func (r *run) getKnownSymptoms() symptoms {
	if !r.ExpectsKnownIssues {
		return 0
	}
	issue := knownIssues[r.result.Scenario]
	return chooseForm(r, issue.short, issue.full)
}

// expectUnlessKnown is like expect, but records an expected failure instead if the run expects symptom.
func (r *run) expectUnlessKnown(symptom symptoms, condition bool, format string, arguments ...any) {
	if condition || r.expectedSymptoms&symptom == 0 {
		r.expect(condition, format, arguments...)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ExpectedFailures = append(r.result.ExpectedFailures, fmt.Sprintf(format, arguments...))
}
