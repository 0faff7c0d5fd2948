package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// probeLog makes the leader propose an empty command, and returns an index that no member had applied before.
// A leader before release 0.3.0 proposes nothing, and index is then its revision.
func (c *Client) probeLog(ctx context.Context, callTimeout time.Duration) (status *wire.ClusterStatus, index uint64, err error) {
	reply, err := c.callWithTimeout(ctx, &wire.AdminRequest{ProbeLog: &wire.ProbeLogRequest{}}, callTimeout)
	return reply.GetStatus(), reply.GetStatus().GetRevision() + 1, err
}

// checkRemainingDisks returns nil once a majority of the voters other than removedName has stored a new entry.
func (c *Client) checkRemainingDisks(ctx context.Context, removedName string, wait Wait) error {
	status, index, err := c.probeLog(ctx, wait.CallTimeout)
	if err != nil {
		return err
	}
	reply, _ := c.callGroupMember(ctx, status.GetLeaderAddress(), &wire.GroupRequest{})
	deadline := time.Now().Add(confirmationTimeout)
	for group := reply.GetStatus(); !isStoredOnMajority(listVoters(group, removedName), index); {
		if time.Now().After(deadline) {
			return fmt.Errorf("removing controller %q would leave no working majority: too few other members have stored log entry %d within %v; check their disks",
				removedName, index, confirmationTimeout)
		}
		if err := sleep(ctx, maxPollInterval); err != nil {
			return err
		}
		if group, err = c.getLeadersGroup(ctx, wait); err != nil {
			return err
		}
	}
	return nil
}

func listVoters(group *wire.GroupStatus, excludedName string) []*wire.GroupMemberStatus {
	return slices.DeleteFunc(slices.Clone(group.GetMembers()), func(m *wire.GroupMemberStatus) bool {
		return m.Name == excludedName || m.IsLearner
	})
}

// isStoredOnMajority reports whether most of voters, as the leader has described them, have the entry at index.
func isStoredOnMajority(voters []*wire.GroupMemberStatus, index uint64) bool {
	storedCount := 0
	for _, voter := range voters {
		if voter.MatchIndex >= index {
			storedCount++
		}
	}
	return 2*storedCount > len(voters)
}
