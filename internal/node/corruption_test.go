package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/testing/xfail"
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
	if report := replica.ListCopyReports()[0]; report.HashMismatchEpoch != 1 || !report.AwaitsHashComparison {
		t.Errorf("report {%v}, expected hash_mismatch_epoch 1 and awaits_hash_comparison", report)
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

// newDivergedCluster returns a cluster in which B has stored "wrong" for x, with valid checksums, and the others "right".
// The next periodic comparison is 2 settleDurations or more away.
func newDivergedCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.checker.isDisabled = true
	c.runSteps("write A value=right")
	c.corruptAppend()
	c.runSteps("settle A B C")
	return c
}

// corruptAppend delivers the append of "right" to B as "wrong", with a valid checksum.
func (c *cluster) corruptAppend() {
	var envelope wire.Envelope
	if err := envelope.UnmarshalVT(bytes.Replace(c.takeMessage("right"), []byte("right"), []byte("wrong"), 1)); err != nil {
		c.t.Fatal(err)
	}
	envelope.Peer.Appends[0].Checksum = replication.ComputeAppendChecksum(envelope.Peer.Appends[0])
	c.machines[1].receive(encodeMessage(c.t, &envelope))
}

// readAtReplica returns the response of m to a read of x, which has none if m still holds it after 100 ms.
func (c *cluster) readAtReplica(m *machine) *api.Response {
	read := c.sendRequest(m, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("x"), AllowReplica: true}, "read")
	c.settle(c.machines, 100*time.Millisecond)
	return read.response
}

func TestRestartedReplicaIsComparedBeforeItAnswersOrIsInSync(t *testing.T) {
	c := newDivergedCluster(t)
	owner, wrong, correct := c.machines[0], c.machines[1], c.machines[2]
	for _, replica := range []*machine{wrong, correct} {
		c.runSteps("restart " + replica.name)
		c.notify([]*machine{replica})
		if report := replica.node.ListCopyReports()[0]; !report.AwaitsHashComparison {
			t.Errorf("%s reports {%v} after its restart, expected awaits_hash_comparison", replica.name, report)
		}
		c.notify(c.machines)
		for isInSync := false; !isInSync; isInSync = slices.Contains(owner.node.ListCopyReports()[0].InSyncFollowers, replica.number) {
			c.settle(c.machines, host.TickInterval)
		}
		if report := replica.node.ListCopyReports()[0]; report.AwaitsHashComparison || report.HasHashMismatch != (replica == wrong) {
			t.Errorf("%s reports {%v} once it is in sync, expected a comparison with has_hash_mismatch %t", replica.name, report, replica == wrong)
		}
		if response := c.readAtReplica(replica); (response.GetStatus() == api.Status_STATUS_OK) != (replica == correct) {
			t.Errorf("%s answers a read with {%v}, expected a value only from %s", replica.name, response, correct.name)
		}
	}
}

func TestRestartedReplicaAnswersNoReadIfTheStateHashIsLost(t *testing.T) {
	c := newDivergedCluster(t)
	c.runSteps("restart B\nnotify A B C")
	for range 10 {
		c.deliver(func(sent message) bool {
			var envelope wire.Envelope
			return envelope.UnmarshalVT(sent.payload) == nil && sent.to != controllerName && len(envelope.Peer.GetAppends()) == 0
		})
		c.inFlight = nil
		c.runSteps("sync A B C")
	}
	if response := c.readAtReplica(c.machines[1]); response.GetStatus() == api.Status_STATUS_OK {
		t.Errorf("B answers a read with {%v} before its first comparison, expected a redirect", response)
	}
}

func TestReplicasCompareWithANewOwnerAtItsActivation(t *testing.T) {
	c := newDivergedCluster(t)
	c.runSteps("begin owner=B A B C\nnotify A B C\nsettle A B C\nactivate\nnotify A B C")
	c.deliverBetween("B", "A")
	c.deliverBetween("B", "C")
	for _, replica := range []*machine{c.machines[0], c.machines[2]} {
		if report := replica.node.ListCopyReports()[0]; !report.HasHashMismatch {
			t.Errorf("%s reports {%v} after the first message of the serving owner, expected has_hash_mismatch", replica.name, report)
		}
	}
}

// readAtOwner returns the value with which m answers a read of x while machines run, or "".
func (c *cluster) readAtOwner(m *machine, machines []*machine) string {
	read := c.sendRequest(m, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("x")}, "read")
	c.settle(machines, settleDuration)
	return string(read.response.GetValue())
}

func TestRestartedOwnerServesOnlyAfterAReplicaHasMatched(t *testing.T) {
	for owner, expected := range map[string]string{"A": "right", "B": ""} {
		c := newDivergedCluster(t)
		c.clusterVersion = uint32(ids.ClusterVersion5)
		c.runSteps("destroy C\nrestart A B\nbegin owner=" + owner + " A B C\nfinish-change A B")
		if value := c.readAtOwner(c.findMachine(owner), c.machines[:2]); value != "" {
			t.Errorf("%s answers %q beside a replica that differs, expected no value", owner, value)
		}
		c.runSteps("restart C\nnotify A B C\nsettle A B C")
		if value := c.readAtOwner(c.findMachine(owner), c.machines); value != expected {
			t.Errorf("%s answers %q after the return of C, expected %q", owner, value, expected)
		}
	}
}

// newClusterWithCopiedFault returns a cluster whose restarted owner B has a wrong entry, which C copies. A has the right one.
func newClusterWithCopiedFault(t *testing.T) *cluster {
	c := newCluster(t)
	c.checker.isDisabled, c.clusterVersion = true, uint32(ids.ClusterVersion5)
	c.runSteps("write A value=right")
	c.corruptAppend()
	c.runSteps("settle A B")
	c.inFlight = nil
	c.runSteps("restart A B C\nbegin owner=B A B C\nfinish-change A B C")
	return c
}

func TestCopyOfAWrongEntryConfirmsNoOwnerBesideAReplicaThatDiffers(t *testing.T) {
	c := newClusterWithCopiedFault(t)
	if value := c.readAtOwner(c.machines[1], c.machines); value != "" {
		t.Errorf("B answers %q after C has copied its entry, expected no value", value)
	}
	for index, names := range []string{"A B C", "B C"} {
		c.runSteps("begin owner=B A B C\nfinish-change " + names)
		if value := c.readAtOwner(c.machines[1], c.machines[index:]); value != "" {
			t.Errorf("B answers %q in a later epoch that runs on %s, expected no value", value, names)
		}
	}
}

func TestCopyOfAWrongEntryConfirmsNoOwnerThatRestartsAgain(t *testing.T) {
	issue := xfail.Mark(t)
	c := newClusterWithCopiedFault(t)
	c.runSteps("settle A B C\nrestart B\nbegin owner=B A B C\nfinish-change A B C")
	if value := c.readAtOwner(c.machines[1], c.machines); value == "wrong" {
		issue.Errorf("B answers %q after its second restart, expected %q or no value", value, "right")
	}
}

func TestOwnerComparesEntriesInALaterEpochOnceTheDifferingReplicaHasJoinedIt(t *testing.T) {
	c := newDivergedCluster(t)
	owner, returned := c.machines[0], c.machines[2]
	c.clusterVersion = uint32(ids.ClusterVersion5)
	c.runSteps("write A key=y value=missed\nwrite A key=z value=missed\nsettle A B")
	c.inFlight = nil
	c.runSteps("restart A B C\nbegin owner=A A B C\nfinish-change A B\nsettle A B\nbegin owner=A A B C\nfinish-change A C")
	if value := c.readAtOwner(owner, []*machine{owner, returned}); value != "" {
		t.Errorf("A answers %q before it has compared the entries of B, expected no value", value)
	}
	c.runSteps("notify A B C\nsettle A B C")
	if value := c.readAtOwner(owner, c.machines); value != "right" {
		t.Errorf("A answers %q after the return of B, expected %q", value, "right")
	}
}

func TestCopyOfEntriesThatADifferingReplicaAlsoHasConfirmsTheOwner(t *testing.T) {
	c := newDivergedCluster(t)
	c.clusterVersion = uint32(ids.ClusterVersion5)
	c.runSteps("write A key=y value=missed\nwrite A key=z value=missed\nsettle A B")
	c.inFlight = nil
	c.runSteps("restart A B C\nbegin owner=A A B C\nfinish-change A B C")
	if value := c.readAtOwner(c.machines[0], c.machines); value != "right" {
		t.Errorf("A answers %q after C has matched, expected %q", value, "right")
	}
}

func TestCopyReportsTheSourceOfItsEntriesWithAMismatch(t *testing.T) {
	c := newDivergedCluster(t)
	c.clusterVersion = uint32(ids.ClusterVersion5)
	c.runSteps("write A key=y value=missed\nsettle A B")
	c.inFlight = nil
	c.runSteps("restart A B C\nbegin owner=B A B C\nfinish-change A B C\nsettle A B C\nrestart C\nnotify C")
	report := c.machines[2].getCopyReport()
	if !report.HasHashMismatch || report.CopiedIndex == 0 || report.CopySource != c.machines[1].number || report.EarlierCopiedIndex != 0 {
		t.Errorf("C reports {%v} after a restart, expected has_hash_mismatch, and entries from B alone", report)
	}
}

func TestRestartedOwnerRepeatsItsHashIfTheReplyIsLost(t *testing.T) {
	c := newCluster(t)
	c.clusterVersion = uint32(ids.ClusterVersion5)
	c.runSteps("write A value=right\nsettle A B C\ndestroy C\nrestart A B\nbegin owner=A A B C\nnotify A B\nsettle A B\nactivate\nnotify A B")
	c.deliverBetween("A", "B")
	if c.runSteps("sync B"); c.machines[1].getCopyReport().HashMatchedIndex == 0 {
		t.Fatalf("B reports {%v} after the owner's first append, expected a match", c.machines[1].getCopyReport())
	}
	c.inFlight = nil
	if value := c.readAtOwner(c.machines[0], c.machines[:2]); value != "right" {
		t.Errorf("A answers %q, expected %q", value, "right")
	}
}

// Releases up to 0.4.0 tell no owner of a match.
func TestRestartedOwnerAwaitsNoMatchBelowClusterVersion5(t *testing.T) {
	c := newDivergedCluster(t)
	c.runSteps("destroy C\nrestart A B\nbegin owner=A A B C\nfinish-change A B")
	if value := c.readAtOwner(c.machines[0], c.machines[:2]); value != "right" {
		t.Errorf("A answers %q, expected %q", value, "right")
	}
}

func TestCopyThatDivergedSinceItsLastComparisonServesNoWrongValue(t *testing.T) {
	issue := xfail.Mark(t)
	c := newDivergedCluster(t)
	c.clusterVersion = uint32(ids.ClusterVersion5)
	c.runSteps("destroy A\nbegin owner=B A B C\nfinish-change B C")
	if value := c.readAtOwner(c.machines[1], c.machines[1:]); value == "wrong" {
		issue.Errorf("B answers %q, expected %q or no value", value, "right")
	}
}
