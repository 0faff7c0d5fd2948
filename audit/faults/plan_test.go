package faults

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPlanHasEveryFaultAndLosesOneDiskAtATime(t *testing.T) {
	plan, err := DrawPlan(Config{Seed: 1, Duration: 24 * time.Hour, ControllerCount: 3, NodeCount: 12, RecorderCount: 3})
	if err != nil {
		t.Fatal(err)
	}
	var machines, permitted []string
	drawn := map[string]bool{}
	for _, step := range plan {
		switch {
		case step.Action == "begin":
			machines, permitted = nil, nil
			for _, argument := range step.Arguments {
				name, targets, _ := strings.Cut(argument, ":")
				drawn[name], machines = true, append(machines, strings.Split(targets, ",")...)
			}
		case step.Action == "permit-disk-loss":
			if len(step.Machines) != 1 || slices.ContainsFunc(permitted, func(machine string) bool { return machine[0] == step.Machines[0][0] }) {
				t.Fatalf("step %v loses a second disk after %v", step, permitted)
			}
			permitted = append(permitted, step.Machines[0])
		case strings.HasPrefix(step.Action, "boot-") || step.Action == "replace":
			if !slices.Contains(permitted, step.Machines[0]) {
				t.Fatalf("step %v has no permit: %v", step, permitted)
			}
		case step.Peers == nil && slices.ContainsFunc(step.Machines, func(machine string) bool { return !slices.Contains(machines, machine) }):
			t.Fatalf("step %v is outside its episode's machines %v", step, machines)
		}
	}
	if len(drawn) != len(catalog) {
		t.Errorf("drawn faults %v, expected all %d", drawn, len(catalog))
	}
}
