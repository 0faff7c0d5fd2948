package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// fetch returns the body that the process id serves at path, or "" if it does not answer.
func (c *testCluster) fetch(id, path string) string {
	response, err := http.Get("http://" + c.GetProcess(id).HTTPAddress + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A truncated body fails the caller's check.
	return string(body)
}

func (c *testCluster) waitForMetric(id, line string) {
	c.t.Helper()
	waitUntil(c.t, id+" exported "+line, func() bool { return strings.Contains(c.fetch(id, "/metrics"), "\n"+line+"\n") })
}

// encodedRecord is a host.Message that is already encoded.
type encodedRecord []byte

func (r encodedRecord) SizeVT() int { return len(r) }

func (r encodedRecord) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, r), nil
}

// replaceInLog rewrites the log of a stopped node with valid checksums, as a memory error before the write would.
// It returns false if the log does not contain old.
func replaceInLog(t *testing.T, path, old, replacement string) (isFound bool) {
	directory, err := vfs.OpenDirectory(path)
	check(t, err)
	defer directory.Close()
	log, records, err := wal.Open(directory, wal.Options{})
	check(t, err)
	check(t, log.Close())
	segments, err := filepath.Glob(filepath.Join(path, "wal-*"))
	check(t, err)
	for _, segment := range segments {
		check(t, os.Remove(segment))
	}
	log, _, err = wal.Open(directory, wal.Options{})
	check(t, err)
	for _, record := range records {
		isFound = isFound || bytes.Contains(record.Data, []byte(old))
		log.Append(encodedRecord(bytes.ReplaceAll(record.Data, []byte(old), []byte(replacement))))
	}
	check(t, log.SyncNow())
	check(t, log.Close())
	return isFound
}

func (c *testCluster) moveKey(key, owner string) {
	c.t.Helper()
	check(c.t, localcluster.WaitUntilHealthy(c.ctx, c.Admin(), 3))
	c.moveKeyAtOnce(key, owner)
}

func (c *testCluster) moveKeyAtOnce(key, owner string) {
	c.t.Helper()
	partition, err := c.Admin().LocatePartition(c.ctx, []byte(key))
	check(c.t, err)
	_, err = c.Admin().MovePartition(c.ctx, partition.Partition, owner, admin.Wait{})
	check(c.t, err)
}

// waitForProblems waits until status has exactly one problem, with remedy, or none if remedy is empty.
func (c *testCluster) waitForProblems(remedy string) {
	c.t.Helper()
	waitUntil(c.t, "status showed the remedy "+remedy, func() bool {
		status, err := c.Admin().GetStatus(c.ctx)
		check(c.t, err)
		if remedy == "" {
			return len(status.Problems) == 0
		}
		return len(status.Problems) == 1 && strings.Contains(status.Problems[0].Remedy, remedy)
	})
}

// The steps of the repair are those of EpochkvStateHashMismatch in docs/operations/runbooks.md.
func TestDivergedCopyIsReportedAndCured(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for three periods of the hash comparison")
	}
	t.Parallel()
	layout := localcluster.GetDefaultLayout()
	layout.ControllerCount, layout.PartitionCount = 1, 1
	c := startClusterWithLayout(t, layout)
	c.moveKey("key", "n1")
	c.Kill("n2") // The write then commits only once n3 has it on disk.
	c.put("key", "right value")
	c.waitForMetric("n1", `epochkv_request_duration_seconds_count{kind="write"} 1`)
	c.Kill("n3")
	if !replaceInLog(t, c.GetProcess("n3").DataDirectory, "right value", "wrong value") {
		t.Fatal("the log of n3 lacks the committed value")
	}
	c.restart("n2", "n3")

	// A diverged replica reports itself.
	c.waitForMetric("n3", "epochkv_mismatched_copies 1")
	c.waitForMetric("c1", "epochkv_cluster_mismatched_partitions 1")
	c.waitForProblems("stop n3")
	expectFailure(t, 3, "differs", "", "safe-to-stop", "n2", c.getEndpointsFlag())
	if page := c.fetch("n2", "/"); !strings.Contains(page, "the state of n3 differs") {
		t.Errorf("the status page does not name n3:\n%s", page)
	}

	expectFailure(t, 1, "differs from both others", "", "partition", "move", "1", "--to", "n3", c.getEndpointsFlag())
	c.expectValue("key", "right value")

	// Without the third vote, an operator may select either copy. A diverged owner is reported by its replica, and not by itself.
	c.Kill("n2")
	waitUntil(t, "status asked for the third copy", func() bool {
		status, err := c.Admin().GetStatus(c.ctx)
		check(t, err)
		return slices.ContainsFunc(status.Problems, func(p *wire.Problem) bool { return strings.Contains(p.Remedy, "three current copies") })
	})
	c.moveKeyAtOnce("key", "n3")
	c.waitForMetric("n1", "epochkv_mismatched_copies 1")
	c.waitForMetric("n3", "epochkv_mismatched_copies 0")
	c.expectValue("key", "wrong value")

	// The third vote replaces the owner, which keeps running.
	c.restart("n2")
	waitUntil(t, "a replica replaced the outvoted owner", func() bool { return c.getOwner("key") != "n3" })
	c.expectValue("key", "right value")
	c.waitForProblems("stop n3")

	c.Kill("n3")
	directory := c.GetProcess("n3").DataDirectory
	check(t, os.Rename(directory, directory+".diverged"))
	c.restart("n3")
	c.waitUntilReady("n3")
	for _, id := range []string{"n1", "n2", "n3"} {
		c.waitForMetric(id, "epochkv_mismatched_copies 0")
	}
	c.waitForProblems("")
	c.moveKey("key", "n3")
	c.expectValue("key", "right value")
}

func TestDivergedOwnerDoesNotServeAfterARestartBesideAnAbsentMember(t *testing.T) {
	t.Parallel()
	layout := localcluster.GetDefaultLayout()
	layout.ControllerCount, layout.PartitionCount = 1, 1
	c := startClusterWithLayout(t, layout)
	c.moveKey("config", "n1")
	c.Kill("n3") // The write then commits only once both others have it on disk.
	c.put("config", "right value")
	for _, id := range []string{"c1", "n1", "n2"} {
		c.Kill(id)
	}
	if !replaceInLog(t, c.GetProcess("n1").DataDirectory, "right value", "wrong value") {
		t.Fatal("the log of n1 lacks the committed value")
	}
	c.restart("c1", "n1", "n2")
	waitUntil(t, "status named the waiting owner", func() bool {
		status, err := c.Admin().GetStatus(c.ctx)
		return err == nil && slices.ContainsFunc(status.Problems, func(p *wire.Problem) bool {
			return strings.Contains(p.Description, "serves only once a replica matches")
		})
	})
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if result, err := c.client.Get(ctx, "config"); err == nil {
		t.Fatalf("the read returned %q from two copies that differ, expected no answer", result.Value)
	}

	// An operator may still select the other copy.
	replica, expected := "n2", "right value"
	if c.getOwner("config") == replica {
		replica, expected = "n1", "wrong value"
	}
	c.moveKeyAtOnce("config", replica)
	c.expectValue("config", expected)
}
