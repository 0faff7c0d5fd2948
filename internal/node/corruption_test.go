package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// takeMessage removes the message to B that contains value from the network, and returns it.
func (c *cluster) takeMessage(value string) []byte {
	index := slices.IndexFunc(c.inFlight, func(sent message) bool { return sent.to == "B" && bytes.Contains(sent.payload, []byte(value)) })
	payload := bytes.Clone(c.inFlight[index].payload)
	c.inFlight = slices.Delete(c.inFlight, index, index+1)
	return payload
}

func (m *machine) getLastIndex() uint64 { return m.node.ListCopyReports()[0].Last.Index }

func TestAppendWithAFlippedBitIsRejected(t *testing.T) {
	c := newCluster(t)
	replica := c.machines[1]
	expected := replica.getLastIndex()
	c.runSteps("write A value=worker-1000")
	payload := bytes.Replace(c.takeMessage("worker-1000"), []byte("worker-1000"), []byte("worker-3000"), 1)
	var err error
	replica.run(func() { err = replica.process.HandleMessage(payload) })
	if actual := replica.getLastIndex(); actual != expected {
		t.Errorf("the log ends at %d, expected %d; the error was %v", actual, expected, err)
	}
}

func TestNodeStartsWithAnEntryThatItCannotApply(t *testing.T) {
	c := newCluster(t)
	replica := c.machines[1]
	c.runSteps("write A value=first\nsettle A B C\nwrite A value=second")
	validIndex := replica.getLastIndex()
	var envelope wire.Envelope
	if err := envelope.UnmarshalVT(c.takeMessage("second")); err != nil {
		t.Fatal(err)
	}
	const entryHeaderBytes = 12
	item := envelope.Peer.Appends[0]
	item.Entries[entryHeaderBytes], item.CommitIndex = 0xff, validIndex+1
	item.Checksum = replication.ComputeAppendChecksum(item)
	replica.receive(encodeMessage(t, &envelope))
	c.runSteps("sync B\nrestart B\nsync B\nrestart B")
	if report := replica.node.ListCopyReports()[0]; report.Last.Index != validIndex || report.IsCurrent || !report.IsPartial {
		t.Errorf("report {%v}, expected a partial copy that ends at %d", report, validIndex)
	}
	c.runSteps("notify A B C\nsettle A B C\nrestart B\nnotify A B C\nsettle A B C")
	if report := replica.node.ListCopyReports()[0]; report.Last.Index != validIndex+1 || !report.IsCurrent {
		t.Errorf("report {%v}, expected a current copy that ends at %d", report, validIndex+1)
	}
}

func TestNodeWithACorruptRecordStopsAndRestartsFromItsDisk(t *testing.T) {
	c := newCluster(t)
	owner := c.machines[0]
	c.runSteps("write A value=worker-1000\nsettle A B C")
	owner.node.FlipValueBit("x")
	owner.mayStop = true
	if c.settle(c.machines, 6*time.Second); owner.stopCause == nil {
		t.Fatal("the node still runs 6 s after a bit of a record has flipped")
	}
	c.runSteps("restart A\nbegin owner=A A B C\nfinish-change A B C\nread A")
	c.settle(c.machines, 6*time.Second)
	if response := c.calls[len(c.calls)-1].response; string(response.GetValue()) != "worker-1000" || owner.stopCause != nil {
		t.Errorf("after a restart the read got {%v}, and the node stopped with %v", response, owner.stopCause)
	}
}

func TestMismatchIsReportedOnlyInItsEpoch(t *testing.T) {
	c := newCluster(t)
	replica := c.machines[2].node
	if replica.CompareWithWrongHash(); !replica.ListCopyReports()[0].HasHashMismatch {
		t.Fatal("has_hash_mismatch is false after a mismatch, expected true")
	}
	c.beginEpoch(c.partitions.List()[0], c.machines[1], c.machines[:3], false)
	c.notify(c.machines[:3])
	c.deliverBetween("B", "C")
	if report := replica.ListCopyReports()[0]; report.PromisedEpoch != 2 || report.HasHashMismatch {
		t.Errorf("report {%v}, expected promised_epoch 2 and no has_hash_mismatch", report)
	}
}

// After a rollback of the controller, only the node knows that its copy must not become the owner.
func TestMismatchOutlastsARestart(t *testing.T) {
	c := newCluster(t)
	c.machines[2].node.CompareWithWrongHash()
	c.runSteps("write A value=1\nsettle A B C\nrestart C\nnotify C")
	if report := c.machines[2].node.ListCopyReports()[0]; !report.HasHashMismatch {
		t.Errorf("report {%v} after a restart, expected has_hash_mismatch", report)
	}
	c.settle(c.machines, 12*time.Second)
	c.runSteps("restart C\nnotify C")
	if report := c.machines[2].node.ListCopyReports()[0]; report.HasHashMismatch {
		t.Errorf("report {%v} after a match and a restart, expected no has_hash_mismatch", report)
	}
}
