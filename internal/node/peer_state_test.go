package node_test

import (
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestOwnerLearnsTheClusterVersionFromAPeer(t *testing.T) {
	c := newCluster(t)
	c.clusterVersion = uint32(ids.MaxClusterVersion)
	c.runSteps("notify B\nsettle A B C\nsettle A B C\n")
	if version := c.machines[0].node.GetClusterVersion(); version != ids.MaxClusterVersion {
		t.Errorf("cluster version %d, expected %d", version, ids.MaxClusterVersion)
	}
}

func TestNodeLearnsTheRestorePhaseFromAPeer(t *testing.T) {
	c := newCluster(t)
	c.machines[0].receiveRestoreState(&wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED})
	c.machines[1].receiveRestoreState(&wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_COMPLETE, Revision: 9, PredecessorClusterIds: []uint64{5}})
	c.runSteps("settle A B C\nsettle A B C\nsettle A B C\nwrite A value=1\nsettle A B C\n")
	predecessors := c.machines[0].node.GetPredecessorClusterIDs()
	if response := c.calls[0].response; response == nil || response.Status != api.Status_STATUS_OK || !slices.Equal(predecessors, []uint64{5}) {
		t.Errorf("response %v and predecessors %v, expected a write and predecessor 5", response, predecessors)
	}
}

func TestCompletedRestoreOutlastsARestartAndARollbackOfTheController(t *testing.T) {
	c := newCluster(t)
	m := c.machines[1]
	m.receiveRestoreState(&wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_COMPLETE, Revision: 9, PredecessorClusterIds: []uint64{5}})
	c.runSteps("settle A B C\nrestart B\nsettle A B C\n")
	m.receiveRestoreState(&wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED, Revision: 10})
	if predecessors := m.node.GetPredecessorClusterIDs(); !slices.Equal(predecessors, []uint64{5}) {
		t.Errorf("predecessors %v, expected the 5 of the completed restore", predecessors)
	}
}

func (m *machine) receiveRestoreState(state *wire.RestoreState) {
	envelope := m.cluster.buildMapUpdate(nil, false)
	envelope.MapUpdate.Restore = state
	m.receive(encodeMessage(m.cluster.t, envelope))
}

func TestBegunRestoreOutlastsARestartAndARollbackOfTheController(t *testing.T) {
	c := newCluster(t)
	m := c.machines[0]
	c.clusterVersion = uint32(ids.ClusterVersion5)
	raise := &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, LeaseDelayMs: new(uint64), IsRestore: true}
	m.receiveRestoreState(&wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED, Revision: 1})
	if status := c.callOwner(m, raise).Status; status != api.Status_STATUS_OVERLOADED {
		t.Errorf("status %v before the node has the checksum, expected OVERLOADED", status)
	}
	begun := &wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED, BackupChecksum: []byte("first"), LeaseDelayMs: 5}
	m.receiveRestoreState(begun)
	begun.LeaseDelayMs, begun.PredecessorClusterIds = 7, []uint64{5}
	m.receiveRestoreState(begun)
	c.requireSuccess(m, raise)
	c.runSteps("settle A B C\nrestart A\nsettle A B C\n")
	m.receiveRestoreState(&wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED, Revision: 10})
	if state := m.node.GetRestoreState(); !state.EqualVT(begun) {
		t.Errorf("state {%v}, expected {%v}", state, begun)
	}
}
