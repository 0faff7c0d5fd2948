package controller

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// upgradeMember stops the last member. The others then seem to be of 0.4.0.
func (c *testCluster) upgradeMember(raisedIndex uint64) *testHost {
	upgraded := c.hosts[len(c.hosts)-1]
	upgraded.kill()
	upgraded.raisedIndex = raisedIndex
	c.rewriteMessage = func(from *testHost, message *wire.ConsensusMessage) {
		if from != upgraded {
			message.MaxClusterVersion = uint32(ids.ClusterVersion4)
		}
	}
	return upgraded
}

func (h *testHost) readFiles() map[string]string {
	contents := map[string]string{}
	for _, name := range mustSucceed(h.disk.List()) {
		contents[name] = string(mustSucceed(h.disk.ReadFile(name)))
	}
	return contents
}

func (h *testHost) expectMigrationRemedy(t *testing.T) {
	t.Helper()
	if h.stopError == nil || !strings.Contains(h.stopError.Error(), ids.MigrationRemedy) {
		t.Errorf("%s stopped with %v, expected the remedy", h.Name, h.stopError)
	}
}

func TestMemberBelowTheMinimumVersionExitsUnchangedBesideAnEarlierRelease(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		c := newTestCluster(t, 1, memberCount)
		c.hosts[memberCount-1].raisedIndex = 1 << 20 // Its log gets the format of cluster version 2.
		c.completeOperation(newBootstrapRequest())
		c.waitForConvergence()
		upgraded := c.upgradeMember(1 << 20)
		before := upgraded.readFiles()
		upgraded.start()
		c.runFor(2 * time.Second)
		if memberCount == 1 {
			report := &wire.Envelope{ClusterId: upgraded.member.GetClusterID(), Report: &wire.Report{MaxClusterVersion: 2}}
			upgraded.enter(func(m *Member) { assertSuccess(m.HandleMessage(mustSucceed(report.MarshalVT()))) })
		}
		if upgraded.expectMigrationRemedy(t); !maps.Equal(upgraded.readFiles(), before) {
			t.Errorf("%d members: the data directory has changed", memberCount)
		}
	}
}

func TestEmptyMemberExitsOnlyIfItsClusterIsStillBelowTheMinimumVersion(t *testing.T) {
	for _, isRaised := range []bool{false, true} {
		c := newRunningCluster(t, 1, 3)
		raisedIndex := c.findLeader().member.applied.Index
		if !isRaised {
			raisedIndex += 1 << 20
		}
		upgraded := c.upgradeMember(raisedIndex)
		upgraded.restartWithDisk(vfs.NewMemory(c.random))
		if c.runFor(10 * time.Second); isRaised {
			c.waitForConvergence()
			if upgraded.stopError != nil {
				t.Errorf("the member stopped with %v while it caught up", upgraded.stopError)
			}
		} else {
			upgraded.expectMigrationRemedy(t)
		}
	}
}

func TestMembersBelowTheMinimumVersionStartWithoutAnEarlierRelease(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	for _, h := range c.hosts {
		h.losePower()
		h.raisedIndex = 1 << 20
		h.start()
		c.runFor(2 * time.Second)
		if waitingFor := h.member.GetGroupStatus().WaitingFor; !strings.Contains(waitingFor, "earlier release") {
			t.Errorf("%s waits for %q, expected its check for an earlier release", h.Name, waitingFor)
		}
	}
	c.waitForConvergence()
}
