// Package checker checks a trace against the promises that audit/README.md lists.
package checker

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/epochkv/epochkv/audit/trace"
)

// recoveryTime is the time after a fault in which a server may still be starting or catching up. The tight bounds on expiry leave it out.
const recoveryTime = 5 * time.Second

// Violation is a contradiction between a trace and a rule.
type Violation struct {
	// Rule is a name from the table in audit/README.md.
	Rule   string
	Detail string
}

// Report is the result of Check.
type Report struct {
	Violations []Violation
	// Counts tells what the trace contains, and so what the check has covered.
	Counts map[string]int
	// LongestWait is the longest time for which a request waited while promise 5 applied.
	LongestWait trace.Time
	// LongestCall is that request.
	LongestCall *trace.Operation
}

type checker struct {
	Report
	trace             *trace.Trace
	episodes          []trace.Episode
	keyExemptions     []keyExemption
	gatewayExemptions []gatewayExemption
	// disturbed has every episode, extended by recoveryTime.
	disturbed []trace.Period
	// operations has one element for each ID, and none for requests under an old epoch.
	operations []*trace.Operation
}

// Check returns the violations in recorded, which ran during episodes.
func Check(recorded *trace.Trace, episodes []trace.Episode) Report {
	c := &checker{Report: Report{Counts: map[string]int{}}, trace: recorded, episodes: episodes}
	for _, episode := range episodes {
		episode.End += recoveryTime
		c.disturbed = append(c.disturbed, episode.Period)
	}
	c.countContents()
	c.findExemptions()
	c.mergeAttempts()
	c.settleObservedWrites()

	c.checkRegisters()
	c.checkVersionsAndEpochs()
	c.checkOldEpochs()
	c.checkWatches()
	c.checkLeases()
	c.checkObservations()
	c.checkAvailability()
	c.checkStatuses()
	return c.Report
}

// addViolation reports a violation of rule, with the JSON form of each element of evidence.
func (c *checker) addViolation(rule, summary string, evidence ...any) {
	lines := []string{summary}
	for _, element := range evidence {
		text, err := json.Marshal(element)
		if err != nil {
			panic(fmt.Sprintf("evidence of type %T has no JSON form: %v", element, err))
		}
		lines = append(lines, string(text))
	}
	c.Violations = append(c.Violations, Violation{Rule: rule, Detail: strings.Join(lines, "\n\t")})
}

func (c *checker) countContents() {
	for _, operation := range c.trace.Operations {
		c.Counts["operations"]++
		c.Counts[fmt.Sprintf("%s %s", operation.Request.Kind, operation.Result.Outcome)]++
		c.Counts["through "+operation.Client]++
		c.Counts["omitted reads of hot keys"] += operation.OmittedReadCount
		c.Counts["retries after overload"] += operation.OverloadCount
		if operation.Request.HasFence() {
			c.Counts["transaction with a fence "+string(operation.Result.Outcome)]++
		}
	}
	for _, watch := range c.trace.Watches {
		c.Counts["watch "+string(watch.Outcome)]++
		c.Counts["watch events"] += len(watch.Events)
	}
	for _, episode := range c.episodes {
		c.Counts["episodes"]++
		for _, fault := range episode.Faults {
			c.Counts["fault "+fault.Name]++
		}
	}
}

// groupOperations returns the operations for which getGroup is not empty, by group.
func groupOperations(operations []*trace.Operation, getGroup func(*trace.Operation) string) map[string][]*trace.Operation {
	groups := map[string][]*trace.Operation{}
	for _, operation := range operations {
		if group := getGroup(operation); group != "" {
			groups[group] = append(groups[group], operation)
		}
	}
	return groups
}

// isRegisterOperation reports whether operation names registers that have one tag.
func isRegisterOperation(operation *trace.Operation) bool {
	switch operation.Request.Kind {
	case trace.Get, trace.Put, trace.Delete, trace.Transaction, trace.ResetFence:
		return !trace.IsLeaseKey(operation.Request.Key)
	}
	return false
}
