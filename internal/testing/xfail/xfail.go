// Package xfail marks the tests of open bugs as expected failures. docs/known-issues.md lists each such test.
//
// A marked test asserts the promised behavior. It reports the bug's symptom through its Issue, and every other failure through t.
package xfail

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

const (
	// disableVariable, if it is not empty, makes each expected failure an ordinary one.
	disableVariable = "EPOCHKV_XFAIL_DISABLE"
	// reportVariable can name a file, to which each marked test appends its outcome.
	reportVariable = "EPOCHKV_XFAIL_REPORT"
)

// Issue is the open bug of one test. Once it is fixed, t replaces it.
type Issue struct {
	t          testing.TB
	hasSymptom atomic.Bool
}

// Mark declares a bug that shows in every run. The test fails unless it calls Issue.Errorf.
func Mark(t testing.TB) *Issue { return mark(t, false) }

// MarkIntermittent declares a bug that depends on timing. A run without a call of Issue.Errorf is only reported.
func MarkIntermittent(t testing.TB) *Issue { return mark(t, true) }

func mark(t testing.TB, isIntermittent bool) *Issue {
	issue := &Issue{t: t}
	t.Cleanup(func() {
		switch {
		case t.Failed():
		case t.Skipped():
			t.Error("the test was skipped after it was marked as an expected failure")
		case issue.hasSymptom.Load():
			issue.report("XFAIL")
		case isIntermittent:
			issue.report("XPASS")
		case os.Getenv(disableVariable) == "":
			t.Error("the expected failure did not occur: remove the test's mark, and its known issue in docs/known-issues.md")
		}
	})
	return issue
}

// Errorf records the bug's symptom. Any goroutine may call it.
func (i *Issue) Errorf(format string, arguments ...any) {
	i.t.Helper()
	i.hasSymptom.Store(true)
	if os.Getenv(disableVariable) != "" {
		i.t.Errorf(format, arguments...)
	} else {
		i.t.Logf("expected failure: "+format, arguments...)
	}
}

func (i *Issue) report(verdict string) {
	i.t.Log(verdict)
	path := os.Getenv(reportVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		defer file.Close()
		_, err = fmt.Fprintln(file, verdict, i.t.Name())
	}
	if err != nil {
		i.t.Errorf("%s: %v", reportVariable, err)
	}
}
