package main

import (
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/writeorder"
	"github.com/epochkv/epochkv/client"
)

var (
	writeOrderDuration = flag.Duration("write-order", 0, "run TestWritesKeepTheirOrderThroughFaults for this long")
	writeOrderCallers  = flag.String("write-order-callers", "http,grpc,go,command", "its callers; python needs the variables PYTHON and PYTHONPATH")
	writeOrderUsesTLS  = flag.Bool("write-order-tls", false, "its cluster uses TLS")
)

// recordWrites runs four callers for each of callerNames.
func (c *cluster) recordWrites(t *testing.T, callerNames []string, duration time.Duration) map[string]*writeorder.Summary {
	target := &writeorder.Cluster{Endpoints: c.Endpoints, Binary: c.Binary, Python: os.Getenv("PYTHON")}
	for _, node := range c.nodes {
		target.HTTPAddresses = append(target.HTTPAddresses, node.HTTPAddress)
	}
	if c.administrator != "" {
		var err error
		target.TLS, err = client.LoadTLS(c.administrator)
		requireSuccess(t, err)
	}
	record, err := writeorder.Run(t.Context(), target, slices.Repeat(callerNames, 4), duration)
	requireSuccess(t, err)
	summaries, repetitionCount := record.Check()
	t.Logf("%d requests were repeated twice", repetitionCount)
	for name, summary := range summaries {
		t.Logf("%s: %d episodes, %d with an overtaken write, %d violations",
			name, summary.EpisodeCount, summary.OvertakenCount, len(summary.Violations))
	}
	return summaries
}

func requireOrderedWrites(t *testing.T, summaries map[string]*writeorder.Summary) {
	for _, summary := range summaries {
		for _, violation := range summary.Violations {
			t.Error(violation)
		}
	}
}

func TestDelayedAndRepeatedWritesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	requireOrderedWrites(t, startCluster(t).recordWrites(t, []string{"http", "grpc", "go", "command"}, 4*time.Second))
}

func TestRecordOfUnorderedWritesHasViolations(t *testing.T) {
	t.Parallel()
	c := startCustomCluster(t, os.Getenv("EPOCHKV"), []string{"EPOCHKV_ALLOW_UNORDERED_WRITES=true"})
	waitUntilSuccess(t, func() error {
		for _, summary := range c.recordWrites(t, []string{"http", "grpc"}, time.Second) {
			if len(summary.Violations) > 0 {
				return nil
			}
		}
		return errors.New("the record has no violation")
	})
}

// disturbCluster moves or splits a partition, or restarts or pauses a node.
func (c *cluster) disturbCluster(t *testing.T, nodes []process) {
	node := &nodes[rand.IntN(len(nodes))]
	partition, replicas := c.locateKey(t, time.Now().String())
	switch kind := []string{"move", "split", "kill", "stop", "pause"}[rand.IntN(5)]; kind {
	case "move":
		t.Log(kind, c.Run(t.Context(), nil, "partition", "move", partition.ID, "--to", replicas[0], "--tls-dir", c.administrator))
	case "split":
		t.Log(kind, c.Run(t.Context(), nil, "partition", "split", partition.ID, "--tls-dir", c.administrator))
	case "pause":
		requireSuccess(t, syscall.Kill(node.PID, syscall.SIGSTOP))
		time.Sleep(4 * time.Second)
		t.Log(kind, syscall.Kill(node.PID, syscall.SIGCONT))
	default:
		killServer(t, *node, map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGTERM}[kind])
		startServer(t, node, c.Binary)
		t.Log(kind, node.ID)
	}
	c.waitUntilHealthy(t)
}

func TestWritesKeepTheirOrderThroughFaults(t *testing.T) {
	if *writeOrderDuration == 0 {
		t.Skip("needs -write-order")
	}
	var flags []string
	if *writeOrderUsesTLS {
		flags = []string{"--tls"}
	}
	c := startCluster(t, flags...)
	nodes, end := slices.Collect(maps.Values(c.nodes)), time.Now().Add(*writeOrderDuration)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for ; time.Now().Before(end); time.Sleep(3 * time.Second) {
			c.disturbCluster(t, nodes)
		}
	})
	callerNames := strings.Split(*writeOrderCallers, ",")
	summaries := c.recordWrites(t, callerNames, *writeOrderDuration)
	requireOrderedWrites(t, summaries)
	for _, name := range callerNames {
		// A caller that cannot start would pass otherwise.
		if summary := summaries[name]; summary == nil || summary.OvertakenCount == 0 {
			t.Errorf("%s has the summary %+v, expected an episode with an overtaken write", name, summary)
		}
	}
}

func TestCommandRemovesAPrefixWithTheRightToWriteIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--tls")
	identity, _ := c.issueIdentity(t, "--role=client", "--write=own/")
	requireSuccess(t, c.Run(t.Context(), nil, "put", "own/a", "", "--tls-dir", identity))
	requireSuccess(t, c.Run(t.Context(), nil, "delete", "--prefix", "own/", "--tls-dir", identity))
	if err := c.Run(t.Context(), nil, "delete", "--prefix", "own", "--tls-dir", identity); !isRejection(err, "may not write") {
		t.Errorf("error %v, expected the lack of the right to write the prefix", err)
	}
}
