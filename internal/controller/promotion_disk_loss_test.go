package controller

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestGroupRestartsUnaidedIfTheLeadersDiskLosesDataDuringAPromotion(t *testing.T) {
	const timeout = 20 * time.Second
	issue := xfail.Mark(t)
	c := newClusterOfTwo(t)
	leaveEntryOnLearner(c)
	if !c.tryCommit(timeout) {
		issue.Errorf("nothing committed within %v, although all members run and only one disk is old", timeout)
	}
}
