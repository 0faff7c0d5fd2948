package report

import (
	"fmt"
	"math"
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

// String returns one line with the rate, the verdict and the first reason of each kind.
func (t Trial) String() string {
	text := fmt.Sprintf("the trial at %.0f failed", t.Rate)
	if t.HasPassed {
		text = fmt.Sprintf("the trial at %.0f passed", t.Rate)
	}
	if len(t.InvalidReasons) > 0 {
		text += "; it is invalid: " + t.InvalidReasons[0]
	}
	if len(t.Symptoms) > 0 {
		text += "; " + t.Symptoms[0]
	}
	return text
}
