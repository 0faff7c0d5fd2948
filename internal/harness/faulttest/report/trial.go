package report

import (
	"fmt"
	"math"
	"strings"
)

// Trial is one run of a search for a rate.
type Trial struct {
	Rate      float64 `json:"rate"`
	HasPassed bool    `json:"has_passed"`
	// Symptoms describes the limits that the run missed.
	Symptoms       []string `json:"symptoms,omitempty"`
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	Figures        Figures  `json:"figures"`
}

// AddTrial records a run at rate, whose expected failures are its symptoms. Its violations also fail r.
func (r *Result) AddTrial(rate float64, run *Result) Trial {
	trial := Trial{
		Rate: math.Round(rate), HasPassed: run.ViolationCount+len(run.ExpectedFailures) == 0,
		Symptoms: run.ExpectedFailures, InvalidReasons: run.InvalidReasons, Figures: run.Figures,
	}
	r.Trials, r.ViolationCount = append(r.Trials, trial), r.ViolationCount+run.ViolationCount
	for _, violation := range run.Violations {
		violation.Message = fmt.Sprintf("in the trial at %.0f, %s", rate, violation.Message)
		r.Violations, r.LogDirectory = append(r.Violations, violation), run.LogDirectory
	}
	return trial
}

func (t Trial) describe() string {
	parts := []string{"failed"}
	if t.HasPassed {
		parts[0] = "passed"
	}
	for _, reason := range t.InvalidReasons {
		parts = append(parts, "invalid: "+reason)
	}
	return strings.Join(append(parts, t.Symptoms...), "; ")
}
