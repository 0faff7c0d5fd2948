package e2e

import (
	"testing"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

func TestReturnToAnAncestorsBackupRaisesTheVersions(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	ancestorPath := c.createBackup()
	var issued uint64
	expectHigherVersion := func(step string) {
		version := c.put(stateKey, step)
		if version <= issued || version >= 1<<53 {
			t.Errorf("version %d after %s, expected one between %d and 2^53", version, step, issued)
		}
		issued = version
	}
	restore := func(path, step string) {
		c = c.replaceByAwaitingCluster()
		c.mustRun("restore", path, "--lease-delay=0")
		expectHigherVersion(step)
	}
	restore(ancestorPath, "the first restore")
	restore(c.createBackup(), "a restore of the successor")
	c.acceptLossOfAllCopies(1, "0")
	expectHigherVersion("an accepted loss")
	restore(ancestorPath, "the return to the ancestor")
}
