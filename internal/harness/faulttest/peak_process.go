package faulttest

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
)

// IsolatedCommandName is the hidden command that calls ServeIsolatedRun.
const IsolatedCommandName = "verify-isolated"

// isolatedRequest describes one run on a new cluster in zones.
type isolatedRequest struct {
	// ScenarioName is empty for a trial of the capacity of TrialZoneCount zones.
	ScenarioName   string
	TrialZoneCount int
	// ExpectsAllSymptoms leaves only wrong answers and failed steps as violations.
	ExpectsAllSymptoms bool
	Options            Options
}

// runIsolated runs request in a child process with its own network namespace, which a running process cannot enter
// without privileges.
func runIsolated(ctx context.Context, request isolatedRequest) *report.Result {
	result := &report.Result{Violations: []report.Violation{}}
	if err := exchangeWithChild(ctx, request, result); err != nil {
		result.AddFailure(fmt.Sprint("running the cluster's process: ", err))
	}
	return result
}

func exchangeWithChild(ctx context.Context, request isolatedRequest, result *report.Result) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var input, output bytes.Buffer
	request.Options.Capacities = nil
	if err := gob.NewEncoder(&input).Encode(request); err != nil {
		return err
	}
	layout, err := newPeakLayout(request.Options)
	if err != nil {
		return err
	}
	// The kernel would otherwise run the child's own work on the relays' cores, which look idle.
	arguments := confineCommand(layout.generatorCores, executable, IsolatedCommandName)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = &input, &output, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	if err := zonenet.Isolate(command); err != nil {
		return err
	}
	if err := command.Run(); err != nil {
		return err
	}
	return gob.NewDecoder(&output).Decode(result)
}

// ServeIsolatedRun serves the parent process that is connected to input and output.
func ServeIsolatedRun(ctx context.Context, input io.Reader, output io.Writer) error {
	var request isolatedRequest
	if err := gob.NewDecoder(input).Decode(&request); err != nil {
		return fmt.Errorf("read the request from the parent process: %w", err)
	}
	r := newRun(ctx, request.ScenarioName, request.Options)
	if request.ExpectsAllSymptoms {
		r.expectedSymptoms = allSymptoms
	}
	if s, exists := findPeakScenario(request.ScenarioName); exists {
		r.runScenario(func(r *run) { s.run(r.startPeak(zonenet.ZoneCount)) })
	} else {
		runPhases(func() { r.startPeak(request.TrialZoneCount).runCapacityTrial() }, r.close)
	}
	return gob.NewEncoder(output).Encode(r.result)
}
