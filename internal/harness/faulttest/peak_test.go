package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

func TestSearchFindsTheHighestPassingRate(t *testing.T) {
	const minRate, precision = 100, 1.1
	for _, limit := range []float64{50, minRate, 130, 1000, 77_000} {
		rate := searchRate(1000, minRate, precision, func(rate float64) bool { return rate <= limit })
		if limit < minRate && rate != 0 || limit >= minRate && (rate > limit || precision*rate < limit) {
			t.Errorf("the result is %v for a limit of %v", rate, limit)
		}
	}
}

func TestColdStartCollapsesOnlyIfGoodputFalls(t *testing.T) {
	for _, test := range []struct {
		goodputs []float64
		expected float64
	}{
		{[]float64{0, 10, 60, 100}, 1},
		{[]float64{50, 300, 90}, 0.9},
		{[]float64{40, 80, 20, 100}, 0.25},
	} {
		if share := getLowestShareOfBest(test.goodputs, 100); share != test.expected {
			t.Errorf("goodputs %v: share %v, expected %v", test.goodputs, share, test.expected)
		}
	}
}

func TestEpochEventsKnowTheOwnerAcrossLeaders(t *testing.T) {
	formatLine := func(second int, message, fields string) string {
		return fmt.Sprintf(`{"time":"2030-01-01T00:00:%02dZ","msg":%q,"partition":7,%s}`+"\n", second, message, fields)
	}
	events := parseEpochEvents([]byte(formatLine(3, beginMessage, `"owner":"n2","reason":"failover: n1 restarted"`) +
		formatLine(4, activationMessage, `"owner":"n2"`) + formatLine(5, beginMessage, `"owner":"n1","reason":"balancing"`) +
		"a truncated line\n" + formatLine(1, activationMessage, `"owner":"n1"`) + formatLine(2, "node is slow", `"node":"n1"`)))
	var descriptions []string
	for _, event := range events {
		descriptions = append(descriptions, fmt.Sprintf("%s %v %v", event.activeOwner, event.isFailover(), event.isOwnerChange()))
	}
	if expected := []string{" false true", "n1 true false", "n1 false true", "n2 false false"}; !slices.Equal(descriptions, expected) {
		t.Errorf("the events are %q, expected %q", descriptions, expected)
	}
}

func TestOnlyAZonesOwnFaultJustifiesItsFailovers(t *testing.T) {
	p := &peak{faults: []zoneFault{{2, period{10 * time.Second, 20 * time.Second}}, {3, period{time.Minute, wholeRun.end}}}}
	for _, test := range []struct {
		zoneFault
		expected bool
	}{
		{zoneFault{2, period{start: 9 * time.Second}}, false}, {zoneFault{2, period{start: 15 * time.Second}}, true},
		{zoneFault{2, period{start: 25 * time.Second}}, false}, {zoneFault{1, period{start: 15 * time.Second}}, false},
		{zoneFault{3, period{start: time.Hour}}, true},
	} {
		if p.isFaulty(test.zone, test.start) != test.expected {
			t.Errorf("isFaulty(%d, %v): expected %v", test.zone, test.start, test.expected)
		}
	}
}

func TestPeakLayoutSharesNoCoreOfAZone(t *testing.T) {
	var cores []int
	for core := range 31 {
		cores = append(cores, core)
	}
	layout, err := newPeakLayout(Options{Cores: cores, ZoneCoreCount: MaxZoneCoreCount})
	assigned := slices.Concat(slices.Concat(layout.zoneCores...), layout.relayCores, layout.controllerCores, layout.generatorCores)
	if err != nil || !slices.Equal(assigned, cores) {
		t.Errorf("the layout is %+v with the error %v, expected each core once", layout, err)
	}
	if _, err := newPeakLayout(Options{Cores: cores[:20]}); err == nil || !strings.Contains(err.Error(), "at least 21") {
		t.Errorf("the error for 20 cores is %v, expected one that names 21", err)
	}
}

func TestRunBeyondALimitOfValidityIsNoPass(t *testing.T) {
	r := newRun(t.Context(), "example", Options{})
	if r.checkValidity("steal_percent", 0.9, loadgen.MaxStealPercent); r.result.GetVerdict() != "PASS" {
		t.Errorf("verdict %s, expected PASS", r.result.GetVerdict())
	}
	if r.checkValidity("steal_percent", 1, loadgen.MaxStealPercent); r.result.GetVerdict() != "INVALID" {
		t.Errorf("verdict %s, expected INVALID", r.result.GetVerdict())
	}
}

func TestWrongAnswerInATrialFailsTheSearch(t *testing.T) {
	var search, slow, wrong report.Result
	slow.ExpectedFailures = []string{"a call waited"}
	wrong.AddFailure("a stale read")
	if trial := search.AddTrial(1000, &slow); trial.HasPassed || search.ViolationCount != 0 {
		t.Errorf("trial %+v and %d violations, expected a failed trial and none", trial, search.ViolationCount)
	}
	if trial := search.AddTrial(2000, &wrong); trial.HasPassed || search.GetVerdict() != "FAIL" {
		t.Errorf("trial %+v and verdict %s, expected a failed trial and FAIL", trial, search.GetVerdict())
	}
}
