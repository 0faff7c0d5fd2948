package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Promise names the promise that a violation breaks.
type Promise string

// The promises that Check verifies.
const (
	// PromiseDurability: a final read shows every acknowledged write.
	PromiseDurability Promise = "durability"
	// PromiseLinearizability: each key, and each tag that transactions or lists span, is linearizable.
	// An unknown write applies once or never, and a failed one never.
	PromiseLinearizability Promise = "linearizability"
	// PromiseVersions: a key's versions strictly increase, also across removal.
	PromiseVersions Promise = "versions"
	// PromiseEpochs: an epoch answers no request that was sent after a later one had answered.
	PromiseEpochs Promise = "epochs"
	// PromiseLeases: holders never overlap, and their tokens rise.
	PromiseLeases Promise = "leases"
	// PromiseWatches: a watcher gets each key's events in order and without a gap.
	PromiseWatches Promise = "watches"
	// PromiseWait: no operation takes longer than Options.MaxWait.
	PromiseWait Promise = "wait"
)

const (
	maxViolations    = 20
	maxHistoryLength = 400
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	// Key is the key, or the tag in braces.
	Key     string
	Message string
	// ViolatingOperation is the operation at which the violation shows.
	ViolatingOperation Operation
	// History holds up to 400 of the key's operations around ViolatingOperation, in order of Call.
	History []Operation
}

// String describes the violation on one line.
func (v Violation) String() string { return fmt.Sprintf("%s of %q: %s", v.Promise, v.Key, v.Message) }

// FormatHistory returns History with one operation on each line, and an arrow before ViolatingOperation.
func (v Violation) FormatHistory() string {
	var text strings.Builder
	for _, operation := range v.History {
		marker := "  "
		if operation == v.ViolatingOperation {
			marker = "=>"
		}
		fmt.Fprintf(&text, "%s %v\n", marker, operation)
	}
	return text.String()
}

// Report is the result of a check.
type Report struct {
	// OperationCount excludes watches. LinearizedOperationCount is the part of it that is in the sample.
	OperationCount, LinearizedOperationCount int
	UnknownCount                             int
	// WrittenKeyCount counts the keys with an acknowledged write, and FinalReadKeyCount those of them with a final read.
	KeyCount, WrittenKeyCount, FinalReadKeyCount int
	LongestWait                                  time.Duration
	ViolationCount                               int
	// Violations holds the 20 earliest violations.
	Violations []Violation
	// UndecidedKeys holds the keys whose search ran out of budget.
	UndecidedKeys []string
}

// GetCheckedShare returns the share of the operations that the linearizability search covered.
func (r *Report) GetCheckedShare() float64 {
	if r.OperationCount == 0 {
		return 0
	}
	return float64(r.LinearizedOperationCount) / float64(r.OperationCount)
}

// Err returns nil if every check passed. Otherwise it describes the earliest violation, or an undecided key.
func (r *Report) Err() error {
	if r.ViolationCount > 0 {
		return fmt.Errorf("history has %d violations; the earliest is %v", r.ViolationCount, r.Violations[0])
	}
	if len(r.UndecidedKeys) > 0 {
		return fmt.Errorf("the search budget left %d keys undecided, among them %q", len(r.UndecidedKeys), r.UndecidedKeys[0])
	}
	return nil
}

func (r *Report) add(other Report) {
	r.OperationCount += other.OperationCount
	r.LinearizedOperationCount += other.LinearizedOperationCount
	r.UnknownCount += other.UnknownCount
	r.KeyCount += other.KeyCount
	r.WrittenKeyCount += other.WrittenKeyCount
	r.FinalReadKeyCount += other.FinalReadKeyCount
	r.LongestWait = max(r.LongestWait, other.LongestWait)
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations...)
	slices.SortStableFunc(r.Violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.ViolatingOperation.Return, b.ViolatingOperation.Return), cmp.Compare(a.Key, b.Key))
	})
	r.Violations = r.Violations[:min(len(r.Violations), maxViolations)]
	r.UndecidedKeys = append(r.UndecidedKeys, other.UndecidedKeys...)
	slices.Sort(r.UndecidedKeys)
}
