package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/checker"
	"github.com/epochkv/epochkv/audit/trace"
)

// restartServer follows docs/upgrades.md to run server with binary.
func (c *cluster) restartServer(t *testing.T, server *process, binary string) {
	stopServer(t, *server)
	command := exec.CommandContext(t.Context(), binary, server.Command[1:]...)
	startProcess(t, command)
	server.PID = command.Process.Pid
	waitUntilSuccess(t, func() error {
		if status, err := fetchStatus(t, nil, "http://"+server.HTTPAddress+"/readyz", nil); status != http.StatusOK {
			return errors.Join(fmt.Errorf("/readyz of %s: status %d, expected 200", server.ID, status), err)
		}
		return nil
	})
	c.waitUntilHealthy(t)
}

// The variable EPOCHKV_PREVIOUS names the binary of an earlier release. Without it, the test makes rolling restarts.
func TestRollingUpgradeAndDowngradeFailNoRequest(t *testing.T) {
	current := os.Getenv("EPOCHKV")
	previous := cmp.Or(os.Getenv("EPOCHKV_PREVIOUS"), current)
	c := startCustomCluster(t, previous, nil, "--nodes=4")
	servers := slices.AppendSeq(slices.Clone(c.controllers), maps.Values(c.nodes))
	var faultLog bytes.Buffer
	recorded := c.recordDuring(t, func() {
		for _, binary := range slices.Compact([]string{current, previous}) {
			for index := range servers {
				time.Sleep(500 * time.Millisecond) // Each combination of versions serves requests.
				fmt.Fprintf(&faultLog, "%[1]d begin\n%[1]d onset restart:%[2]s\n", time.Now().UnixNano(), servers[index].ID)
				c.restartServer(t, &servers[index], binary)
				fmt.Fprintf(&faultLog, "%[1]d recovery restart:%[2]s\n%[1]d end\n", time.Now().UnixNano(), servers[index].ID)
			}
		}
	})
	episodes, err := trace.ReadEpisodes(&faultLog, recorded.Header.Start)
	requireSuccess(t, err)
	for _, violation := range checker.Check(recorded, episodes).Violations {
		t.Errorf("%s: %s", violation.Rule, violation.Detail)
	}
	t.Logf("%d operations during %d restarts", len(recorded.Operations), len(episodes))
}
