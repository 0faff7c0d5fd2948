package faulttest_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/cli"
	"github.com/epochkv/epochkv/internal/cli/clitest"
	"github.com/epochkv/epochkv/internal/harness/faulttest"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func runVerify(t *testing.T, arguments ...string) (status int, stdout, stderr string) {
	var output, errorOutput bytes.Buffer
	lookupEnv := func(string) (string, bool) { return "", false }
	status = cli.Run(t.Context(), append([]string{"verify"}, arguments...), lookupEnv, nil, &output, &errorOutput)
	return status, output.String(), errorOutput.String()
}

func TestScenarioPassesAndReports(t *testing.T) {
	for _, name := range []string{"lost-reply", "power-loss"} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "report.html")
			status, stdout, stderr := runVerify(t, "--scenario", name, "--short", "--seed", "1", "--report", path, "--output", "json")
			var result struct {
				ViolationCount *int `json:"violation_count"`
				Figures        map[string]float64
			}
			err := json.Unmarshal([]byte(stdout), &result)
			if err != nil || status != 0 || result.ViolationCount == nil || *result.ViolationCount != 0 || result.Figures["checked_operation_count"] == 0 {
				t.Fatalf("exit status %d, decoding error %v, output:\n%s%s", status, err, stdout, stderr)
			}
			if page, err := os.ReadFile(path); err != nil || !bytes.Contains(page, []byte(name+": PASS")) {
				t.Errorf("the report has no verdict for %s: error %v, content %.200q", name, err, page)
			}
		})
	}
}

func TestInterruptedScenarioFails(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if result := faulttest.ListScenarios()[0].Run(ctx, faulttest.Options{IsShort: true}); result.ViolationCount == 0 {
		t.Errorf("the result is %+v, expected a violation", result)
	}
}

func TestBadArgumentsFailBeforeAnyRun(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"missing --scenario": nil,
		`--scenario "owner"`: {"--scenario", "owner"},
		"--parallel 0":       {"--scenario", "all", "--parallel", "0"},
		"--rate 5":           {"--scenario", "zone-loss", "--rate", "5"},
		"--rate NaN":         {"--scenario", "zone-loss", "--rate", "NaN"},
		"--zone-cores 5":     {"--scenario", "zone-loss", "--zone-cores", "5"},
		"not owner-kill":     {"--scenario", "owner-kill", "--search"},
		"--report":           {"--scenario", "all", "--report", t.TempDir()},
	} {
		if status, _, stderr := runVerify(t, arguments...); status == 0 || !strings.Contains(stderr, expected) || strings.Contains(stderr, "running") {
			t.Errorf("verify %q: exit status %d and %q, expected an error with %q", arguments, status, stderr, expected)
		}
	}
}
