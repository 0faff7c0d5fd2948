package cli_test

import (
	"strings"
	"testing"
)

func TestSafeToStopRejectsASecondZone(t *testing.T) {
	output := newShell(t).run(2, "", "safe-to-stop", "--whole-zone", "z1", "--whole-zone", "z2")
	if !strings.Contains(output, `already has the value "z1"`) {
		t.Errorf("output %q, expected that it names the first zone", output)
	}
}
