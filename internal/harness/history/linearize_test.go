package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func buildOnlyGroup(operations []Operation) (steps []*step, keyCount int) {
	g := buildGroups(operations, func(string) bool { return true })[0]
	g.sortOperations()
	all := buildSteps(g, 0)
	for index := range all {
		steps = append(steps, &all[index])
	}
	return steps, len(g.keys)
}

func TestCorrectHistoriesPass(t *testing.T) {
	for _, g := range []generator{
		{keyCount: 1, concurrency: 2, unknownShare: 0.3},
		{keyCount: 1, concurrency: 50, unknownShare: 0.02},
		{keyCount: 4, concurrency: 5, unknownShare: 0.05, isTagged: true},
	} {
		for seed := range uint64(150) {
			report := Check(g.generate(seed, 400), Options{})
			if err := report.Err(); err != nil {
				t.Fatalf("%+v, seed %d: %v", g, seed, err)
			}
		}
	}
}

// corrupt changes one operation at random. The history may stay linearizable.
func corrupt(operations []Operation, random *rand.Rand) {
	o, other := &operations[random.IntN(len(operations))], operations[random.IntN(len(operations))]
	switch {
	case o.Kind == KindGet && other.Kind == KindGet:
		o.Outcome, o.Result = other.Outcome, other.Result
	case random.IntN(2) == 0:
		o.Call, o.Return = other.Call, other.Return
	default:
		o.Outcome = OutcomeNotApplied
	}
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(10_000) {
		g := generator{keyCount: 1, concurrency: 3, unknownShare: 0.25}
		operations := g.generate(seed, 18)
		corrupt(operations, rand.New(rand.NewPCG(seed, 1)))
		steps, keyCount := buildOnlyGroup(operations)
		expected := isLinearizableByPorcupine(steps, keyCount)
		result := searchByVersion(steps, keyCount, DefaultSearchBudget)
		if result.isExhausted || (result.blocked == nil) != expected {
			t.Fatalf("seed %d: search gives %+v, Porcupine gives %t\n%s", seed, result, expected, Violation{History: operations}.FormatHistory())
		}
		verdictCounts[expected]++
	}
	if verdictCounts[true] < 1000 || verdictCounts[false] < 1000 {
		t.Errorf("verdict counts are %v, expected at least 1000 of each", verdictCounts)
	}
}

func TestHotKeyViolationIsFoundAndLocated(t *testing.T) {
	operations := generator{keyCount: 1, concurrency: 100}.generate(1, 50_000)
	if report := Check(operations, Options{}); report.Err() != nil {
		t.Fatalf("correct history: %v", report.Err())
	}
	index := 40_000 + slices.IndexFunc(operations[40_000:], func(o Operation) bool { return o.Kind == KindGet && o.Outcome == OutcomeOK })
	operations[index].Result.Value = 1
	report := Check(operations, Options{})
	if report.ViolationCount != 1 || !slices.Contains(report.Violations[0].History, operations[index]) {
		t.Errorf("report %v does not have the corrupted %v", report.Err(), operations[index])
	}
}

func TestExhaustedBudgetIsNotAPass(t *testing.T) {
	report := Check(generator{keyCount: 1, concurrency: 5, unknownShare: 0.3}.generate(1, 1000), Options{SearchBudget: 1})
	if len(report.UndecidedKeys) != 1 || report.ViolationCount != 0 || report.Err() == nil {
		t.Errorf("undecided keys %q, %d violations, error %v; expected one undecided key", report.UndecidedKeys, report.ViolationCount, report.Err())
	}
}

func BenchmarkSearches(b *testing.B) {
	for _, size := range [][2]int{{100, 2}, {256, 8}, {256, 16}, {50_000, 2}} {
		steps, keyCount := buildOnlyGroup(generator{keyCount: 1, concurrency: size[1]}.generate(1, size[0]))
		name := fmt.Sprintf("steps=%d/concurrency=%d", size[0], getConcurrency(steps))
		b.Run(name+"/porcupine", func(b *testing.B) {
			for b.Loop() {
				isLinearizableByPorcupine(steps, keyCount)
			}
		})
		b.Run(name+"/versions", func(b *testing.B) {
			for b.Loop() {
				searchByVersion(steps, keyCount, DefaultSearchBudget)
			}
		})
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, count := range []int{50, 200_000} {
		operations := generator{keyCount: 1, concurrency: min(count/20, 100), unknownShare: 0.001}.generate(1, count)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if report := Check(operations, Options{MaxWait: time.Second}); report.Err() != nil {
					b.Fatal(report.Err())
				}
			}
		})
	}
}
