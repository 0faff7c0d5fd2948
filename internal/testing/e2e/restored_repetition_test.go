package e2e

import (
	"fmt"
	"testing"
)

// repeatPutAfterRestore returns the exit status of the repetition of an applied put, which a later one has replaced.
func repeatPutAfterRestore(t *testing.T, namesCluster bool) (successor *testCluster, exitStatus int) {
	old := startCluster(t)
	put := []string{"put", stateKey, "first", "--idempotency-key=write-1", old.getEndpointsFlag()}
	if namesCluster {
		status, err := old.Admin().GetStatus(old.ctx)
		check(t, err)
		put = append(put, fmt.Sprintf("--cluster-id=%016x", status.ClusterId))
	}
	old.mustRun(put...)
	old.put(stateKey, "second")
	path := old.createBackup()
	successor = old.replaceByAwaitingCluster()
	successor.mustRun("restore", path, "--lease-delay=0")
	_, exitStatus = runCommand(t, "", put...)
	return successor, exitStatus
}

func TestRepeatedCommandThatNamesAReplacedClusterIsUnknown(t *testing.T) {
	successor, exitStatus := repeatPutAfterRestore(t, true)
	if exitStatus != 5 {
		t.Errorf("exit status %d, expected 5", exitStatus)
	}
	successor.expectValue(stateKey, "second")
}

func TestRepetitionThatNamesNoClusterAppliesOnceAcrossARestore(t *testing.T) {
	successor, _ := repeatPutAfterRestore(t, false)
	read, err := successor.client.Get(successor.ctx, stateKey)
	check(t, err)
	if string(read.Value) != "second" {
		t.Errorf("value %q after the repetition, expected the later write's", read.Value)
	}
}
