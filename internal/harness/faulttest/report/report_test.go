package report

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/history"
)

func TestReportEscapesTheFailingHistory(t *testing.T) {
	const key = "<script>\xff\x1b"
	check := history.Check([]history.Operation{
		{Kind: history.KindPut, Key: key, Call: 1, Return: 2, Value: 1, Result: history.Record{Version: 1}},
		{Kind: history.KindGet, Key: key, Call: 3, Return: 4, Outcome: history.OutcomeNotFound},
	}, history.Options{})
	result := &Result{Scenario: "example", Duration: time.Second}
	result.AddCheck(&check)
	var page strings.Builder
	if err := WriteHTML(&page, []*Result{result}); err != nil {
		t.Fatal(err)
	}
	const escaped = `put &#34;&lt;script&gt;\xff\x1b&#34;`
	if text := page.String(); strings.Contains(text, "<script") || !strings.Contains(text, escaped) || !strings.Contains(text, "example: FAIL") {
		t.Errorf("expected a failure whose history has %s:\n%s", escaped, text)
	}
}

func TestUndecidedKeyIsAViolation(t *testing.T) {
	var result Result
	if result.AddCheck(&history.Report{UndecidedKeys: []string{"k"}}); result.GetVerdict() != "FAIL" {
		t.Errorf("the verdict is %s, expected FAIL", result.GetVerdict())
	}
}
