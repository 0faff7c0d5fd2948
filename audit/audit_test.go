package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/checker"
	"github.com/epochkv/epochkv/audit/recorder"
	"github.com/epochkv/epochkv/audit/trace"
)

// timingRules depend on the speed of the machine, and so are not part of a unit test.
var timingRules = []string{"failover-bound", "failed-request", "late-expiry", "expired-waiter", "live-holder"}

// startCluster runs "epochkv dev" until the test ends, and returns the settings of a recorder for it.
func startCluster(t *testing.T) recorder.Config {
	directory := t.TempDir()
	config := recorder.Config{Machine: "r1", Binary: filepath.Join(directory, "epochkv"), WorkerCount: 6, Interval: 10 * time.Millisecond}
	if output, err := exec.Command("go", "build", "-o", config.Binary, "../cmd/epochkv").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), config.Binary, "dev", "--base-port=0", "--partitions=4", "--data-dir", filepath.Join(directory, "cluster"))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { t.Logf("epochkv dev: %v", command.Wait()) })
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			t.Fatal("epochkv dev ended before it was ready")
		}
	}
	var cluster struct {
		Processes []struct {
			ID, Role, Address string
			HTTPAddress       string `json:"http_address"`
		}
	}
	text, err := os.ReadFile(filepath.Join(directory, "cluster", "cluster.json"))
	if err != nil || json.Unmarshal(text, &cluster) != nil {
		t.Fatalf("cluster.json: %q, error %v", text, err)
	}
	for _, process := range cluster.Processes {
		if process.Role == "node" {
			config.Nodes = append(config.Nodes, recorder.Node{Machine: process.ID, Address: process.Address, HTTPAddress: process.HTTPAddress})
		} else {
			config.Controllers = append(config.Controllers, process.Address)
		}
	}
	return config
}

func TestRecordedTraceIsAcceptedUntilItIsAltered(t *testing.T) {
	if testing.Short() {
		t.Skip("builds epochkv and runs a cluster")
	}
	config := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var file bytes.Buffer
	if err := recorder.Record(ctx, config, &file); err != nil {
		t.Fatal(err)
	}
	recorded, err := trace.Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range checker.Check(recorded, nil).Violations {
		if !slices.Contains(timingRules, violation.Rule) {
			t.Errorf("%s: %s", violation.Rule, violation.Detail)
		}
	}

	finalList := recorded.Operations[len(recorded.Operations)-1]
	if len(finalList.Result.Records) == 0 {
		t.Fatalf("last operation %+v, expected a list with records", finalList)
	}
	finalList.Result.Records[0].Value = "altered"
	if !slices.ContainsFunc(checker.Check(recorded, nil).Violations, func(violation checker.Violation) bool { return violation.Rule == "linearizable" }) {
		t.Error("a trace with an altered value is linearizable, expected a violation")
	}
}

func TestNoPackageImportsInternalCode(t *testing.T) {
	imports, err := exec.Command("go", "list", "-f", "{{.Imports}} {{.TestImports}}", "./...").Output()
	if err != nil || bytes.Contains(imports, []byte("epochkv/internal")) {
		t.Errorf("imports %s, error %v, expected no internal package", imports, err)
	}
}
