package xfail

import (
	"os"
	"path/filepath"
	"testing"
)

// recordedTest keeps the failures of a marked test from the real one.
type recordedTest struct {
	testing.TB
	cleanup              func()
	hasFailed, isSkipped bool
}

func (r *recordedTest) Cleanup(cleanup func()) { r.cleanup = cleanup }
func (r *recordedTest) Error(...any)           { r.hasFailed = true }
func (r *recordedTest) Errorf(string, ...any)  { r.hasFailed = true }
func (r *recordedTest) Failed() bool           { return r.hasFailed }
func (r *recordedTest) Skipped() bool          { return r.isSkipped }
func (r *recordedTest) Name() string           { return "TestMarked" }

func TestOutcomeOfAMarkedTest(t *testing.T) {
	for name, test := range map[string]struct {
		isIntermittent, hasSymptom, hasOtherFailure, isSkipped bool
		disableValue                                           string
		// expectedReport is empty for a test that must fail.
		expectedReport string
	}{
		"symptom":                     {hasSymptom: true, expectedReport: "XFAIL TestMarked\n"},
		"no symptom":                  {},
		"intermittent, no symptom":    {isIntermittent: true, expectedReport: "XPASS TestMarked\n"},
		"symptom and another failure": {hasSymptom: true, hasOtherFailure: true},
		"skipped":                     {isIntermittent: true, isSkipped: true},
		"disabled":                    {hasSymptom: true, disableValue: "1"},
	} {
		path := filepath.Join(t.TempDir(), "report")
		t.Setenv(reportVariable, path)
		t.Setenv(disableVariable, test.disableValue)
		marked := &recordedTest{TB: t, hasFailed: test.hasOtherFailure, isSkipped: test.isSkipped}
		if issue := mark(marked, test.isIntermittent); test.hasSymptom {
			issue.Errorf("symptom")
		}
		marked.cleanup()
		if report, _ := os.ReadFile(path); string(report) != test.expectedReport || marked.hasFailed != (test.expectedReport == "") {
			t.Errorf("%s: hasFailed is %v and the report %q, expected the report %q", name, marked.hasFailed, report, test.expectedReport)
		}
	}
}
