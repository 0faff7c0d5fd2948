package cli_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/history"
)

// runProcessForNumbers runs epochkv as a process, and returns the numbers of its JSON output.
func runProcessForNumbers(t *testing.T, arguments ...string) map[string]float64 {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], append(arguments, "--output", "json")...)
	var log strings.Builder
	command.Stderr = &log
	output, err := command.Output()
	var fields map[string]any
	if err != nil || json.Unmarshal(output, &fields) != nil {
		t.Fatalf("%q: %v; output:\n%s\n%s", arguments, err, output, &log)
	}
	numbers := map[string]float64{}
	for name, value := range fields {
		if number, isNumber := value.(float64); isNumber {
			numbers[name] = number
		}
	}
	return numbers
}

func expectNumbers(t *testing.T, actual, expected map[string]float64) {
	t.Helper()
	for name, number := range expected {
		if value, exists := actual[name]; !exists || value != number {
			t.Errorf("field %q in %v: expected %v", name, actual, number)
		}
	}
}

func TestBenchInSeveralProcessesRecordsAHistoryThatPassesCheck(t *testing.T) {
	s := newShell(t)
	historyPath, resultPath := filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "result")
	result := runProcessForNumbers(t, "bench", "--endpoints", s.environment["EPOCHKV_ENDPOINTS"], "--leases", "240", "--records", "10",
		"--rate", "500", "--duration", "5s", "--warmup", "0s", "--processes", "2", "--history", historyPath, "--result", resultPath)
	expectNumbers(t, result, map[string]float64{"error_count": 0, "unknown_count": 0, "wrong_count": 0, "lease_loss_count": 0, "process_count": 2})
	for _, name := range []string{"ops_per_second", "write_p99_ms", "read_p99_ms", "max_wait_ms"} {
		if result[name] <= 0 {
			t.Errorf("%s is %v, expected a positive number", name, result[name])
		}
	}
	expectNumbers(t, runProcessForNumbers(t, "bench", "merge", resultPath), result)
	expectNumbers(t, runProcessForNumbers(t, "check", historyPath), map[string]float64{"violation_count": 0, "final_read_key_count": 250, "checked_share": 1})
	s.run(1, "", "check", resultPath)
	s.run(1, "", "bench", "merge", historyPath)
	s.run(2, "", "bench", "--rate", "-1")
}

func TestCheckFailsOnAViolationAndShowsTheHistory(t *testing.T) {
	s := &shell{t: t}
	path := filepath.Join(t.TempDir(), "history")
	writer, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	writer.Append(history.Operation{Key: "k", Kind: history.KindPut, Value: 1, Result: history.Record{Version: 1}},
		history.Operation{Key: "k", Call: time.Second, Return: time.Second, Outcome: history.OutcomeNotFound, IsFinal: true})
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if output := s.run(1, "", "check", path); !strings.Contains(output, `=> [1.000000, 1.000000] client 0: get "k" -> not found`) {
		t.Errorf("output %q does not mark the read", output)
	}
	s.run(0, "", "check", path, "--clock-error", "1s")
}

func TestCheckFailsWithoutAFinalRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	writer.Append(history.Operation{Key: "k", Kind: history.KindPut, Value: 1, Result: history.Record{Version: 1}})
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	(&shell{t: t}).run(1, "", "check", path)
}

func TestDemoPassesThroughAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("the demo takes 10 seconds")
	}
	t.Parallel()
	result := runProcessForNumbers(t, "demo", "--pause-seconds", "2")
	expectNumbers(t, result, map[string]float64{"violation_count": 0, "undecided_count": 0})
	if result["max_wait_ms"] < 100 {
		t.Errorf("the longest wait is %v ms, expected the pause to delay some request", result["max_wait_ms"])
	}
}
