package fsm

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
)

// A node that still trusts a former member relays the leader's answers to it, with any new key.
func TestKeysAreWithdrawnOnceNoRunningNodeTrustsTheAuthority(t *testing.T) {
	both, remaining := [][]byte{[]byte("removed"), []byte("remaining")}, [][]byte{[]byte("remaining")}
	trusted := both
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 1, policy: policy.Policy{
		KeySource: rand.Reader, ListAuthorities: func() [][]byte { return trusted },
	}})
	trusted = remaining
	for expectedCount, authorities := range [][][]byte{both, remaining} {
		c.nodes[0].authorities = authorities
		c.run(30 * time.Second)
		if count := c.leader.leader.clusterKeys.GetWithdrawalCount(); count != expectedCount {
			t.Errorf("%d withdrawals while a node trusts %q, expected %d", count, authorities, expectedCount)
		}
	}
}
