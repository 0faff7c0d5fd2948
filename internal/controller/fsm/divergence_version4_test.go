package fsm

import "testing"

// A cluster serves at version 4 throughout a rolling upgrade. The tests of divergence_test.go run at the highest version.

func TestCorrectCopySucceedsADivergedOwnerAtClusterVersion4(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		if ownerID, correctID := newVersion4Cluster(t, nodeCount).failOverAfterLossBesideDivergedOwner(); ownerID != correctID {
			t.Errorf("%d nodes: owner %d, expected %d", nodeCount, ownerID, correctID)
		}
	}
}

func TestMismatchWithThePreviousOwnerBlamesNoCorrectCopyAtClusterVersion4(t *testing.T) {
	for epochLag := range uint64(2) {
		if newVersion4Cluster(t, 3).blamesCorrectCopyAfterFailover(epochLag) {
			t.Errorf("epochLag %d: a correct copy is an outlier, expected only the previous owner", epochLag)
		}
	}
}
