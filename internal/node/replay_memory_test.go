package node_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/wire"
)

const overwriteCount, overwriteBytes = 128, 32 << 10

// overwriteKeys makes A commit large values for a few keys, while only machines run.
func (c *cluster) overwriteKeys(machines []*machine) {
	for index := range overwriteCount {
		put := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index%4), Value: make([]byte, overwriteBytes)}
		c.sendRequest(c.machines[0], put, "put")
		c.settle(machines, host.TickInterval)
	}
}

// recoverClone starts a node on a clone of m's disk, and does not register it.
func (m *machine) recoverClone(tuning node.Tuning) *node.Node {
	recovered, _, err := startNode(node.Config{
		Name: m.name, Controllers: []string{controllerName}, FS: m.disk.Clone(), Marker: &restartmarker.Memory{},
		Logger: slog.New(slog.DiscardHandler), Tuning: tuning,
	}, m)
	if err != nil {
		m.cluster.t.Fatal(err)
	}
	m.cluster.t.Cleanup(recovered.Close)
	return recovered
}

func TestReplayObeysTheMemoryBudgets(t *testing.T) {
	const budgetBytes = 128 << 10
	c := newCluster(t)
	c.overwriteKeys(c.machines[:2])
	replica := c.machines[1]
	storeBytes, logBytes := replica.recoverClone(node.Tuning{LogMemoryBytes: budgetBytes, HistoryBytes: budgetBytes}).MeasureMemory()
	if logBytes > budgetBytes/2 {
		t.Errorf("replay kept %d bytes of entries for an absent member, expected at most %d", logBytes, budgetBytes/2)
	}
	if baseBytes, _ := replica.recoverClone(node.Tuning{HistoryBytes: 1}).MeasureMemory(); storeBytes > baseBytes+budgetBytes || baseBytes > 4*budgetBytes {
		t.Errorf("the store has %d bytes with a history of %d bytes, and %d with none", storeBytes, budgetBytes, baseBytes)
	}
}

func TestDescendantsRecoverFromTheirAncestorsLog(t *testing.T) {
	c := newCluster(t)
	members := c.machines[:3]
	c.overwriteKeys(members)
	for range 3 {
		for _, info := range c.partitions.List() {
			c.beginEpoch(info, members[0], members, true)
			c.finishChange(info, members)
		}
		c.runSteps("write A key=0 value=v\nsettle A B C")
	}
	expected := members[1].node.ListCopyReports()
	actual := members[1].recoverClone(node.Tuning{}).ListCopyReports()
	for _, report := range expected {
		isEqual := func(other *wire.CopyReport) bool {
			return other.Partition == report.Partition && other.Last.Index == report.Last.Index && other.IsCurrent && other.LiveBytes == report.LiveBytes
		}
		if !slices.ContainsFunc(actual, isEqual) {
			t.Errorf("recovered %v, expected them to include {%v}", actual, report)
		}
	}
}

func TestRestartSkipsTheDepartedRangesOfAnAncestor(t *testing.T) {
	const keyCount, valueBytes = 1024, 16 << 10
	c := newCluster(t)
	owner, replica, members := c.machines[0], c.machines[1], c.machines[:3]
	for index := range keyCount {
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}, "put")
		c.settle(members, host.TickInterval)
	}
	c.splitAllPartitions(3, owner, members)
	measureRecovery := func() (allocatedBytes int64, reports []*wire.CopyReport) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		recovered := replica.recoverClone(node.Tuning{HistoryBytes: 1})
		runtime.ReadMemStats(&after)
		return int64(after.TotalAlloc - before.TotalAlloc), recovered.ListCopyReports()
	}
	wholeBytes, expected := measureRecovery()
	for _, info := range c.partitions.List()[1:7] {
		c.beginEpoch(info, owner, []*machine{owner, c.machines[2], c.machines[3]}, false)
		c.finishChange(info, c.machines)
		info.IsComplete = true
		c.publish(info)
	}
	c.notify(c.machines)
	c.settle(c.machines, settleDuration)
	partBytes, actual := measureRecovery()
	if savedBytes := wholeBytes - partBytes; savedBytes < keyCount*valueBytes/2 {
		t.Errorf("a restart with 2 of 8 partitions allocates %d bytes less than one with all, expected at least %d", savedBytes, keyCount*valueBytes/2)
	}
	for _, report := range expected {
		isEqual := func(other *wire.CopyReport) bool {
			return other.Partition == report.Partition && other.LiveBytes == report.LiveBytes
		}
		if isKept := report.Partition == 8 || report.Partition == 15; slices.ContainsFunc(actual, isEqual) != isKept {
			t.Errorf("recovered %v, expected {%v} among them only if it is partition 8 or 15", actual, report)
		}
	}
}
