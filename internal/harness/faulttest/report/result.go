// Package report presents the results of fault runs as text, JSON and HTML.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/epochkv/epochkv/internal/harness/history"
)

// Result is the outcome of one scenario.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed,string"`
	IsShort  bool   `json:"is_short"`
	// ViolationCount counts the broken promises, the undecided keys and the scenario's failed expectations. Only 0 is a pass.
	ViolationCount int `json:"violation_count"`
	// Violations describes the first of them.
	Violations []Violation `json:"violations"`
	// ExpectsFailure is set for a scenario with a known issue. ExpectedFailures then holds its symptoms, which are no violations.
	ExpectsFailure   bool     `json:"-"`
	ExpectedFailures []string `json:"expected_failures,omitempty"`
	Figures          Figures  `json:"figures"`
	// InvalidReasons says why something other than the servers may have been the limit. Such a run is no pass.
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	// Trials holds the runs of a search for a rate.
	Trials []Trial `json:"trials,omitempty"`
	// WorkerCount, Rate and SearchesRate are the values of those flags.
	WorkerCount  int     `json:"-"`
	Rate         float64 `json:"-"`
	SearchesRate bool    `json:"-"`
	// LogDirectory holds the servers' logs after a failure.
	LogDirectory string        `json:"log_directory,omitempty"`
	Duration     time.Duration `json:"-"`
	Events       []Event       `json:"-"`
	Intervals    []Interval    `json:"-"`
}

// Violation is one reason for which a scenario failed.
type Violation struct {
	Message string `json:"message"`
	// History holds the key's operations around the violation. It is empty for a failed expectation.
	History string `json:"history,omitempty"`
}

// Event is a fault, or another step of a scenario.
type Event struct {
	At          time.Duration
	Description string
}

// Interval summarizes the requests that were sent from Start on, until the next Interval.
type Interval struct {
	Start time.Duration
	// Goodput is the right answers per second to all jobs. Only the scenarios with their own cores set it.
	Goodput float64
	Latency
}

// Latency summarizes the requests that were sent in one period.
type Latency struct {
	// FailedCount counts the requests that certainly had no effect and no answer. UnknownCount is separate.
	RequestCount, FailedCount, UnknownCount int
	Median, P99, Longest                    time.Duration
}

// Figure is a measurement. Its name ends with its unit.
type Figure struct {
	Name  string
	Value float64
}

// FormatValue returns Value with at most two decimals.
func (f Figure) FormatValue() string {
	return strconv.FormatFloat(math.Round(f.Value*100)/100, 'f', -1, 64)
}

// Figures is an object in JSON.
type Figures []Figure

// MarshalJSON implements json.Marshaler.
func (f Figures) MarshalJSON() ([]byte, error) {
	values := map[string]json.Number{}
	for _, figure := range f {
		values[figure.Name] = json.Number(figure.FormatValue())
	}
	return json.Marshal(values)
}

// AddFailure records a failed expectation.
func (r *Result) AddFailure(message string) {
	const maxMessageCount = 20
	if r.ViolationCount++; len(r.Violations) < maxMessageCount {
		r.Violations = append(r.Violations, Violation{Message: message})
	}
}

// AddCheck records the violations and the undecided keys of a history.
func (r *Result) AddCheck(check *history.Report) {
	r.ViolationCount += check.ViolationCount
	for _, violation := range check.Violations {
		r.Violations = append(r.Violations, Violation{violation.String(), violation.FormatHistory()})
	}
	for _, key := range check.UndecidedKeys {
		r.AddFailure(fmt.Sprintf("the search budget left %q undecided", key))
	}
}

// GetVerdict returns INVALID, FAIL or PASS, or for a scenario that is expected to fail, XFAIL or XPASS instead of PASS.
func (r *Result) GetVerdict() string {
	switch {
	case len(r.InvalidReasons) > 0:
		return "INVALID"
	case r.ViolationCount > 0:
		return "FAIL"
	case len(r.ExpectedFailures) > 0:
		return "XFAIL"
	case r.ExpectsFailure:
		return "XPASS"
	default:
		return "PASS"
	}
}

// FormatCommand returns the command that repeats the run.
func (r *Result) FormatCommand() string {
	command := fmt.Sprintf("epochkv verify --scenario %s --seed %d", r.Scenario, r.Seed)
	if r.IsShort {
		command += " --short"
	}
	if r.Rate != 0 {
		command += fmt.Sprintf(" --rate %.0f", r.Rate)
	}
	if r.WorkerCount != 0 {
		command += fmt.Sprint(" --workers ", r.WorkerCount)
	}
	if r.SearchesRate {
		command += " --search"
	}
	return command
}

// WriteTimeline prints the events and the intervals.
func (r *Result) WriteTimeline(output io.Writer) {
	for _, event := range r.Events {
		fmt.Fprintf(output, "  %7.2f s  %s\n", event.At.Seconds(), event.Description)
	}
	for _, interval := range r.Intervals {
		fmt.Fprintf(output, "  %7.2f s  %d requests, %d failed, median %v, p99 %v", interval.Start.Seconds(),
			interval.RequestCount, interval.FailedCount+interval.UnknownCount, interval.Median, interval.P99)
		if interval.Goodput > 0 {
			fmt.Fprintf(output, "; goodput of all jobs %.0f", interval.Goodput)
		}
		fmt.Fprintln(output)
	}
}

// WriteText prints the verdict, the figures and the violations.
func (r *Result) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s %s in %.0f s (%s)\n", r.GetVerdict(), r.Scenario, r.Duration.Seconds(), r.FormatCommand())
	for _, figure := range append(Figures{{"violation_count", float64(r.ViolationCount)}}, r.Figures...) {
		fmt.Fprintf(output, "  %-36s %s\n", figure.Name, figure.FormatValue())
	}
	for _, reason := range r.InvalidReasons {
		fmt.Fprintf(output, "  invalid: %s\n", reason)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "  violation: %s\n", violation.Message)
	}
	for _, message := range r.ExpectedFailures {
		fmt.Fprintf(output, "  expected failure: %s\n", message)
	}
	if r.LogDirectory != "" {
		fmt.Fprintf(output, "  the servers' logs are in %s\n", r.LogDirectory)
	}
}
