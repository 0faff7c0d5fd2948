package node_test

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// flipLogBit damages the frame of m's log that holds text.
func (m *machine) flipLogBit(text string) {
	m.stop()
	names, _ := m.disk.List()
	for _, name := range names {
		data, _ := m.disk.ReadFile(name)
		if offset := bytes.Index(data, []byte(text)); offset >= 0 && strings.HasPrefix(name, "wal-") {
			m.disk.FlipBit(name, offset)
			return
		}
	}
	m.cluster.t.Fatalf("the log of %s lacks %q", m.name, text)
}

// startWithoutRegistration runs the recovery of m's disk, and stops the process before it has written a record.
func (m *machine) startWithoutRegistration() {
	started, _, err := startNode(node.Config{
		Name: m.name, Address: m.name, Controllers: []string{controllerName}, FS: m.disk, Marker: &m.marker,
		Logger: slog.New(slog.DiscardHandler),
	}, m)
	if err != nil {
		m.cluster.t.Fatalf("start %s: %v", m.name, err)
	}
	started.Close()
}

func (m *machine) getCopyReport() *wire.CopyReport { return m.node.ListCopyReports()[0] }

func TestCopyThatLostRecordsCompletesNoSealBesideALostMember(t *testing.T) {
	for name, damage := range map[string]func(*machine){
		"damaged log": func(m *machine) {
			m.flipLogBit("first-value")
			m.marker.Delete()
		},
		"damaged log and an interrupted start": func(m *machine) {
			m.flipLogBit("first-value")
			m.marker.Delete()
			m.startWithoutRegistration()
		},
		"damaged last frame below the marker": func(m *machine) { m.flipLogBit("last-value") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.runSteps("write A value=first-value\nsettle A B\nwrite A value=last-value\nsettle A B\ndestroy A\ndeclare-lost A\n")
			damage(c.machines[1])
			c.runSteps("restart B\nsync B\nrestart B\nbegin owner=C A B C\n")
			if info, _ := c.partitions.Get(1); c.finishChange(info, c.machines[1:3]) || !c.machines[1].getCopyReport().IsPartial {
				t.Errorf("B reports %v, and epoch %d is active; expected a partial copy and epoch 1", c.machines[1].getCopyReport(), info.Active.Number)
			}
		})
	}
}

func TestDamagedCopyIsWholeOnceItIsCurrent(t *testing.T) {
	c := newCluster(t)
	damaged := c.machines[1]
	c.runSteps("write A value=first-value\nsettle A B C\nwrite A value=last-value\nsettle A B C\n")
	damaged.flipLogBit("first-value")
	c.runSteps("restart B\nnotify A C\nsettle A B C\ndelete-marker B\nrestart B\n")
	if report := damaged.getCopyReport(); report.IsPartial || report.IsCurrent {
		t.Errorf("B reports %v after its catch-up and a reboot, expected a whole copy that is recovering", report)
	}
}

func TestRebuiltCopyReportsThatItWasCopied(t *testing.T) {
	c := newCluster(t)
	c.runSteps("write A value=1\nsettle A B C\nbegin owner=B A B C\nfinish-change A B C\n" +
		"restart-with-empty-disk C\nnotify A B\nsettle A B C\nsettle A B C\nrestart C\n")
	if original, rebuilt := c.machines[0].getCopyReport(), c.machines[2].getCopyReport(); original.CopiedIndex != 0 || rebuilt.CopiedIndex < 2 {
		t.Errorf("A reports %v and C %v, expected copied_index 0 and at least 2", original, rebuilt)
	}
}

// beginLossEpoch begins an epoch that accepts loss, as the controller does.
func (c *cluster) beginLossEpoch(owner *machine, members ...*machine) *wire.PartitionInfo {
	c.checker.isDisabled = true
	info, _ := c.partitions.Get(1)
	c.beginEpoch(info, owner, members, false)
	info.Target.AcceptsLoss, info.Target.VersionFloor, info.ResetEpoch = true, ids.MinVersionFloor, info.Target.Number
	return info
}

func TestSupersededLossEpochAddsNoSecondVersionJump(t *testing.T) {
	c := newCluster(t)
	a, b, survivor, d := c.machines[0], c.machines[1], c.machines[2], c.machines[3]
	c.runSteps("destroy A B\ndeclare-lost A\ndeclare-lost B\n")
	c.beginLossEpoch(survivor, a, survivor, d)
	c.runSteps("notify C\nsettle C\n")
	if !c.finishChange(c.beginLossEpoch(survivor, b, survivor, d), c.machines[2:]) {
		t.Fatalf("the second epoch is not active: %v", survivor.getCopyReport())
	}
	if jumpCount := survivor.getCopyReport().CommitVersion / ids.MinVersionFloor; jumpCount != 1 {
		t.Errorf("the version has jumped %d times, expected once", jumpCount)
	}
}

func TestLossOfEveryMemberIsAccepted(t *testing.T) {
	c := newCluster(t)
	a, b, d := c.machines[0], c.machines[1], c.machines[3]
	c.runSteps("destroy A B C\ndeclare-lost A\ndeclare-lost B\ndeclare-lost C\n")
	c.beginLossEpoch(d, a, b, d)
	c.runSteps("notify D\nsettle D\n")
	if report := d.getCopyReport(); report.OwnerPhase != wire.OwnerPhase_OWNER_PHASE_REPLICATING {
		t.Errorf("D reports %v, expected that it has completed the seal", report)
	}
}

func TestAcceptedLossAdoptsTheLongerLogOfALearner(t *testing.T) {
	c := newCluster(t)
	c.runSteps("add-learner D\nnotify A B D\nwrite A value=1\nsettle A B D\nwrite A value=2\nsettle A B D\n" +
		"destroy A B\ndeclare-lost A\ndeclare-lost B\n")
	learner := c.machines[3]
	version := learner.getCopyReport().CommitVersion
	if !c.finishChange(c.beginLossEpoch(learner, slices.Concat(c.machines[:1], c.machines[2:])...), c.machines[2:]) {
		t.Fatalf("the epoch is not active: %v", learner.getCopyReport())
	}
	if report := learner.getCopyReport(); version == 0 || report.Last.Index <= version || report.CommitVersion < ids.MinVersionFloor {
		t.Errorf("D reports %v, expected a jump after its entry %d", report, version)
	}
}

func TestHalfRefilledCopyIsPartial(t *testing.T) {
	c := newCluster(t)
	owner, refilled := c.machines[0], c.machines[1]
	c.runSteps("restart-with-empty-disk B\n")
	emptyEntry := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, 1), 0)
	item := &wire.Append{Partition: 1, Epoch: 1, Entries: emptyEntry, CatchUpIndex: 5}
	item.Checksum = replication.ComputeAppendChecksum(item)
	refilled.receive(encodeMessage(t, &wire.Envelope{ClusterId: clusterID, Peer: &wire.PeerMessage{
		From: owner.number, FromIncarnation: owner.incarnation, To: refilled.number, ToIncarnation: refilled.incarnation,
		Appends: []*wire.Append{item},
	}}))
	c.runSteps("sync B\nrestart B\n")
	if report := refilled.getCopyReport(); !report.HasCopy || !report.IsPartial {
		t.Errorf("B reports %v after the first of 5 entries and a restart, expected a partial copy", report)
	}
}

// One of the disk operations that fail in turn is the removal of the file log-damaged.
func TestCopyThatWasReportedCurrentAfterDamageStaysWhole(t *testing.T) {
	for operationNumber, isFailurePending := 1, false; !isFailurePending; operationNumber++ {
		c := newCluster(t)
		damaged := c.machines[1]
		c.runSteps("write A value=first-value\nsettle A B C\nwrite A value=last-value\nsettle A B C\n")
		damaged.flipLogBit("last-value")
		damaged.mayStop = true
		c.runSteps("restart B\n")
		damaged.disk.FailAt(operationNumber, syscall.EIO)
		c.runSteps("notify A C\nsettle A B C\n")
		wasCurrent := damaged.getCopyReport().IsCurrent
		isFailurePending = damaged.disk.IsFailurePending()
		damaged.disk.FailAt(0, nil)
		c.runSteps("delete-marker B\nrestart B\n")
		if report := damaged.getCopyReport(); wasCurrent && report.IsPartial || isFailurePending && !wasCurrent {
			t.Errorf("failure of disk operation %d: B had is_current %t, and reports {%v} after a reboot; expected a whole copy",
				operationNumber, wasCurrent, report)
		}
	}
}
