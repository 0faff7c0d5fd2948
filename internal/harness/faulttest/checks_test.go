package faulttest

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestWaitsCountFromTheEndOfAnOutage(t *testing.T) {
	const second = time.Second
	outages := []period{{10 * second, 30 * second}}
	for name, test := range map[string]struct {
		period
		outcome        history.Outcome
		violationCount int
	}{
		"answered soon after the outage": {period{9 * second, 39 * second}, history.OutcomeOK, 0},
		"answered long after the outage": {period{20 * second, 41 * second}, history.OutcomeOK, 1},
		"slow without an outage":         {period{40 * second, 51 * second}, history.OutcomeOK, 1},
		"rejected within the outage":     {period{11 * second, 12 * second}, history.OutcomeNotApplied, 0},
		"rejected before the outage":     {period{second, 2 * second}, history.OutcomeNotApplied, 1},
		"unknown after the outage":       {period{40 * second, 41 * second}, history.OutcomeUnknown, 1},
	} {
		r := newRun(t.Context(), name, Options{})
		r.load, r.recorder.outages = &load{}, outages
		r.recorder.addOperation(history.Operation{}, trafficNative, nil)
		r.recorder.addOperation(history.Operation{}, trafficGateway, nil)
		r.recorder.addOperation(history.Operation{Call: test.start, Return: test.end, Outcome: test.outcome}, trafficNative, nil)
		if r.checkWaits(); r.result.ViolationCount != test.violationCount {
			t.Errorf("%s: violations %v, expected %d", name, r.result.Violations, test.violationCount)
		}
	}
}

func TestObserverReportsAnEpochThatWasIssuedTwice(t *testing.T) {
	failureCount := 0
	o := &observer{tracker: epochtrace.NewTracker(1), addFailure: func(string, ...any) { failureCount++ }}
	for _, test := range []struct{ owner, failureCount int }{{1, 0}, {1, 0}, {2, 1}} {
		info := &wire.PartitionInfo{Partition: 1, Revision: 5, Target: &wire.EpochInfo{Number: 3, Owner: uint32(test.owner)}}
		o.observeEnvelope(faultnet.Link{}, &wire.Envelope{MapUpdate: &wire.MapUpdate{Partitions: []*wire.PartitionInfo{info}}})
		if failureCount != test.failureCount {
			t.Errorf("%d failures after %v, expected %d", failureCount, info, test.failureCount)
		}
	}
}
