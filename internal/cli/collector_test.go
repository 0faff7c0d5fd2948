package cli_test

import (
	"io"
	"runtime/debug"
	"testing"

	"github.com/epochkv/epochkv/internal/cli"
)

// The test is not parallel, because bench also sets the percentage.
func TestRunLeavesTheGarbageCollectorUnchanged(t *testing.T) {
	const expectedPercent = 123
	t.Setenv("GOGC", "")
	previousPercent := debug.SetGCPercent(expectedPercent)
	cli.Run(t.Context(), []string{"get", "k", "--endpoints="}, lookUpNoVariable, nil, io.Discard, io.Discard)
	if percent := debug.SetGCPercent(previousPercent); percent != expectedPercent {
		t.Errorf("GC percent %d after get, expected %d", percent, expectedPercent)
	}
}
