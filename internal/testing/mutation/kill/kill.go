// Package kill decides which failures of a simulator run count as the detection of a mutant.
package kill

import (
	"fmt"
	"regexp"
	"strings"
)

// Failure is a failed run.
type Failure struct {
	// RunCount is the number of runs up to and including this one.
	RunCount int
	Scenario string
	Seed     uint64
	// Check names the check that failed. Message is the first line of the failure.
	Check, Message string
}

func (c *Failure) String() string {
	if c == nil {
		return "-"
	}
	return fmt.Sprintf("%s (run %d: %s, seed %d)", c.Check, c.RunCount, c.Scenario, c.Seed)
}

// Result holds the first failure of each class, or nil.
type Result struct {
	// Promise is a wrong answer to a client. Invariant is a broken rule of the protocol, which need not have had that effect.
	Promise, Invariant *Failure
	// Other is any other failure, such as a timeout, a panic or a scenario that could not set up its fault. It is no kill.
	Other *Failure
}

type check struct {
	// name may refer to the groups of pattern.
	name, pattern string
	isPromise     bool
}

func listChecks() []check {
	return []check{
		{"$1", `history has \d+ violations; the earliest is (\w+) of`, true},
		{"epochs", `in an old epoch|answered a request of the old epoch \d+ with .*epoch:`, true},
		{"durability", `the partition answered`, true},
		{"versions", `got version \d+ after the loss`, true},
		{"retries", `the retry of .* got`, true},
		{"write order", `ordered write \d+ of`, true},
		{"leases", `two holders: token|ended before its session|the holder was told|the resumed waiter|granted to an expired ticket|renewed grant|(a|the) repetition`, true},
		{"namespaces", `namespace \S+ has broken a promise`, true},
		{"unique epochs", `was issued twice|one revision has two contents|the active epoch fell`, false},
		{"state hash", `has state hash|state hash differs`, false},
		{"ownership", `serves epoch|leads epoch`, false},
		{"kept promise", `but promised epoch`, false},
		{"confirmation", `with a recovering copy`, false},
		{"read index", `the read index`, false},
		{"commit quorum", `no current replica has acknowledged|which a seal of`, false},
		{"activation", `was activated`, false},
		{"deletion", `deleted its copy`, false},
		{"kept copy", `discarded its copy`, false},
		{"at most once", `received call \d+ of \S+ twice`, false},
	}
}

// Add records that run ended with err, unless err is nil or an earlier failure has the same class.
func (r *Result) Add(run Failure, err error) {
	if err == nil {
		return
	}
	run.Message, _, _ = strings.Cut(err.Error(), "\n")
	first := &r.Other
	for _, candidate := range listChecks() {
		pattern := regexp.MustCompile(candidate.pattern)
		if match := pattern.FindString(run.Message); match != "" {
			run.Check, first = pattern.ReplaceAllString(match, candidate.name), &r.Invariant
			if candidate.isPromise {
				first = &r.Promise
			}
			break
		}
	}
	if *first == nil {
		*first = &run
	}
}
