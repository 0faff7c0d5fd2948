package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/epochkv/epochkv/audit/trace"
)

const (
	// searchTimeout limits the search for the linearization of one tag. Exceeding it fails the check.
	searchTimeout = time.Minute
	// evidenceCount is the number of operations shown on each side of the point at which a search failed.
	evidenceCount = 6
)

// checkRegisters checks that the operations of each tag are linearizable. A list counts as one read of each key.
func (c *checker) checkRegisters() {
	var operations []*trace.Operation
	keys := map[string]bool{}
	for _, operation := range c.operations {
		if !isRegisterOperation(operation) {
			continue
		}
		for _, key := range getKeys(operation) {
			keys[key] = true
		}
		// A write that has certainly not applied is left out, so that a read of its value is a violation.
		outcome := operation.Result.Outcome
		if outcome.IsFinal() && outcome != trace.NeverApplied || outcome == trace.Unknown && operation.Request.IsWrite() {
			operations = append(operations, operation)
		}
	}
	sortedKeys := slices.Sorted(maps.Keys(keys))
	for _, operation := range c.operations {
		if operation.Request.Kind == trace.List && operation.Result.Outcome == trace.OK {
			operations = append(operations, c.expandList(operation, selectByPrefix(sortedKeys, operation.Request.Key))...)
		}
	}
	for tag, group := range groupOperations(operations, getOperationTag) {
		c.Counts["linearized tags"]++
		c.checkLinearizable(tag, group)
	}
}

func getOperationTag(operation *trace.Operation) string { return trace.GetTag(operation.Request.Key) }

func getKeys(operation *trace.Operation) (keys []string) {
	for _, step := range operation.Request.GetSteps() {
		keys = append(keys, step.Key)
	}
	for _, condition := range operation.Request.Conditions {
		keys = append(keys, condition.Key)
	}
	return keys
}

func selectByPrefix(sortedKeys []string, prefix string) []string {
	start, _ := slices.BinarySearch(sortedKeys, prefix)
	end := start
	for end < len(sortedKeys) && strings.HasPrefix(sortedKeys[end], prefix) {
		end++
	}
	return sortedKeys[start:end]
}

// expandList returns a Get of each of keys, which are all keys that the trace uses under the list's prefix.
func (c *checker) expandList(list *trace.Operation, keys []string) (reads []*trace.Operation) {
	remaining := list.Result.Records
	for _, key := range keys {
		read := &trace.Operation{ID: list.ID, Client: list.Client + " list", Call: list.Call, Return: list.Return, Request: trace.Request{Kind: trace.Get, Key: key}}
		read.Result.Outcome = trace.NotFound
		if len(remaining) > 0 && remaining[0].Key == key {
			read.Result, remaining = trace.Result{Outcome: trace.OK, Record: remaining[0]}, remaining[1:]
		}
		reads = append(reads, read)
	}
	if len(remaining) > 0 {
		c.addViolation("list-order", fmt.Sprintf("key %q is repeated, out of order or never written", remaining[0].Key), list)
		return nil
	}
	return reads
}

func (c *checker) checkLinearizable(tag string, operations []*trace.Operation) {
	var keys []string
	history := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		history[index] = porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)}
		if operation.Result.Outcome == trace.Unknown {
			history[index].Return = math.MaxInt64
		}
		keys = append(keys, getKeys(operation)...)
	}
	slices.Sort(keys)
	model := newModel(slices.Compact(keys))
	switch porcupine.CheckOperationsTimeout(model, history, searchTimeout) {
	case porcupine.Unknown:
		c.addViolation("search-timeout", fmt.Sprintf("tag %q: no linearization of %d operations found in %v", tag, len(history), searchTimeout))
	case porcupine.Illegal:
		_, information := porcupine.CheckOperationsVerbose(model, history, searchTimeout)
		c.addViolation("linearizable", fmt.Sprintf("tag %q is not linearizable", tag), selectEvidence(operations, information)...)
	}
}

// selectEvidence returns the end of the longest partial linearization, and the first operations that it lacks.
func selectEvidence(operations []*trace.Operation, information porcupine.LinearizationInfo) (evidence []any) {
	var longest []int
	for _, partial := range slices.Concat(information.PartialLinearizations()...) {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	for _, index := range longest[max(0, len(longest)-evidenceCount):] {
		evidence = append(evidence, operations[index])
	}
	evidence = append(evidence, "none of the following can come next")
	var missing []*trace.Operation
	for index, operation := range operations {
		if !slices.Contains(longest, index) {
			missing = append(missing, operation)
		}
	}
	slices.SortFunc(missing, func(first, second *trace.Operation) int { return cmp.Compare(first.Return, second.Return) })
	for _, operation := range missing[:min(len(missing), evidenceCount)] {
		evidence = append(evidence, operation)
	}
	return evidence
}
