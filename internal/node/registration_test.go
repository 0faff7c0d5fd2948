package node_test

import (
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/ids"
)

func TestNodeRegistersWithAnEarlierControllerOnlyFromTheMinimumVersion(t *testing.T) {
	for _, version := range []ids.ClusterVersion{0, ids.ClusterVersion3, ids.ClusterVersion4} {
		c := newCluster(t)
		c.isEarlierRelease, c.clusterVersion = true, uint32(version)
		m := c.machines[1]
		m.mayStop = true
		c.runSteps("restart B\nsettle A B C\n")
		isRejected := m.stopCause != nil && strings.Contains(m.stopCause.Error(), ids.MigrationRemedy)
		if isRejected != (version < ids.MinClusterVersion) || m.node.IsRegistered() == isRejected {
			t.Errorf("cluster version %d: stop cause %v and registered=%t", version, m.stopCause, m.node.IsRegistered())
		}
	}
}
