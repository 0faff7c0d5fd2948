package checker

import (
	"testing"

	"github.com/epochkv/epochkv/audit/trace"
)

func TestPossibleRepetitionNeedsAnEqualWriteThatMayHaveApplied(t *testing.T) {
	repetition := trace.Result{Outcome: trace.Unknown, Error: "it may be a proxy's repetition of an equal write that has applied"}
	for name, test := range map[string]struct {
		earlierResult  trace.Result
		idempotencyKey string
		isExempt       bool
	}{
		"applied":             {earlierResult: trace.Result{Outcome: trace.OK}, isExempt: true},
		"timed out":           {earlierResult: trace.Result{Outcome: trace.Unknown}, isExempt: true},
		"possible repetition": {earlierResult: repetition},
		"rejected":            {earlierResult: trace.Result{Outcome: trace.Rejected}},
		"condition failed":    {earlierResult: trace.Result{Outcome: trace.ConditionFailed}},
		"idempotency key":     {earlierResult: trace.Result{Outcome: trace.OK}, idempotencyKey: "i"},
	} {
		request := trace.Request{Kind: trace.Delete, Key: "k", IfVersion: 1, IdempotencyKey: test.idempotencyKey}
		earlier := &trace.Operation{Call: 1, Return: 3, Request: request, Result: test.earlierResult}
		later := &trace.Operation{Call: 2, Return: 4, Request: request, Result: repetition}
		c := &checker{trace: &trace.Trace{Operations: []*trace.Operation{earlier, later}}}
		if isExempt := c.followsEqualWrite(later); isExempt != test.isExempt {
			t.Errorf("%s: followsEqualWrite is %t, expected %t", name, isExempt, test.isExempt)
		}
	}
}
