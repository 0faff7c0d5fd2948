package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/trace"
)

// isViolatedDuring reports whether the fixture violates rule, with faults, as in a fault log, from begin to end seconds.
func (f *fixture) isViolatedDuring(t *testing.T, rule, faults string, begin, end float64) bool {
	var err error
	log := fmt.Sprintf("%d begin %s\n%d end\n", getSeconds(begin), faults, getSeconds(end))
	if f.episodes, err = trace.ReadEpisodes(strings.NewReader(log), time.Unix(0, 0)); err != nil {
		t.Fatal(err)
	}
	return slices.Contains(f.getViolatedRules(), rule)
}

func TestFailoverBoundAppliesToEachPartitionWithAQuorum(t *testing.T) {
	variants := map[string]func(*fixture, *trace.Operation){
		"":                 func(*fixture, *trace.Operation) {},
		"five controllers": func(f *fixture, _ *trace.Operation) { f.Statuses[0].ControllerCount = 5 },
		"epoch change":     func(f *fixture, _ *trace.Operation) { f.Statuses[1].Partitions[0].Epoch++ },
		"late return":      func(_ *fixture, call *trace.Operation) { call.Return = getSeconds(131) },
		"prefix":           func(_ *fixture, call *trace.Operation) { call.Request = trace.Request{Kind: trace.Delivery, Key: "p/"} },
		"batch":            func(f *fixture, call *trace.Operation) { call.BatchID, f.named["hold"].BatchID = 1, 1 },
	}
	for _, test := range []struct {
		faults, variant string
		isViolated      bool
	}{
		{"kill:n1", "", true},
		{"kill:n1,n4,c1", "", true},
		{"kill:n1,n2", "", false},
		{"kill:n1,n2", "late return", true},
		{"kill:n1 slow-disk:n2", "", false},
		{"kill:n1 clock-step:n2 lossy-network:n3", "", true},
		{"kill:n6,n3", "", true},
		{"kill:n6,n3", "prefix", false},
		{"kill:n6,n3", "batch", false},
		{"kill:c1,c2", "", true},
		{"kill:c1,c2", "epoch change", true},
		{"kill:n1,c1,c2", "", false},
		{"kill:n1,c1,c2", "five controllers", true},
		{"kill:n1,c1 slow-disk:c2", "", true},
		{"kill:n3,c1,c2", "", true},
		{"kill:n3,c1,c2", "epoch change", false},
		{"isolation:r1", "", false},
		{"isolation:r2", "", true},
		{"kill:n5", "", false},
		{"stalled-disk:n5", "", true},
	} {
		f := newFixture()
		call := f.named["late get"]
		call.Return, call.Gateway = getSeconds(114), "n5"
		variants[test.variant](f, call)
		if isViolated := f.isViolatedDuring(t, "failover-bound", test.faults, 99, 120); isViolated != test.isViolated {
			t.Errorf("%+v, for a call from 100 to 114 s through n5 to the owner n1 with replicas n2 and n3: violation %t", test, isViolated)
		}
	}
}

func TestHolderMayLoseItsLeaseOnlyInAnExemptPartition(t *testing.T) {
	for faults, expected := range map[string]bool{"kill:n6,n7": false, "kill:n1,n2": true} {
		f := newFixture()
		f.named["hold"].Result = trace.Result{Outcome: trace.LeaseLost}
		if isViolated := f.isViolatedDuring(t, "live-holder", faults, 15, 35); isViolated != expected {
			t.Errorf("a lost lease on n6, n7 and n3, during %s: violation %t, expected %t", faults, isViolated, expected)
		}
	}
}

func TestStreamIsExemptOnlyAfterAFaultOnItsConnection(t *testing.T) {
	for faults, expected := range map[string]bool{"kill:n5": false, "isolation:r1": false, "kill:n1,n2": true} {
		f := newFixture()
		delivery := f.add("delivery", 100, trace.Request{Kind: trace.Delivery}, trace.Result{Outcome: trace.OK})
		delivery.StreamStart, delivery.Return, delivery.Gateway = getSeconds(60), getSeconds(114), "n5"
		if isViolated := f.isViolatedDuring(t, "failover-bound", faults, 70, 80); isViolated != expected {
			t.Errorf("a delivery of 14 s, after %s: violation %t, expected %t", faults, isViolated, expected)
		}
	}
}
