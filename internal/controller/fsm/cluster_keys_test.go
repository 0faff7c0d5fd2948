package fsm

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// A node that still trusts a former member relays the leader's answers to it, with any new key.
func TestKeysAreWithdrawnOnceNoRunningNodeTrustsTheAuthority(t *testing.T) {
	both, remaining := [][]byte{[]byte("removed"), []byte("remaining")}, [][]byte{[]byte("remaining")}
	trusted := both
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 1, policy: policy.Policy{
		KeySource: rand.Reader, ListAuthorities: func() [][]byte { return trusted },
	}})
	keys := &c.leader.leader.clusterKeys
	sealed, _ := keys.Issue(rand.Reader, nil, time.Time{})
	trusted = remaining
	for _, authorities := range [][][]byte{both, remaining} {
		c.nodes[0].authorities = authorities
		c.run(30 * time.Second)
		if _, isValid := keys.Open(sealed); isValid != (len(authorities) == len(both)) {
			t.Errorf("isValid is %t while a node trusts %q", isValid, authorities)
		}
	}
}

func TestFollowerAddsItsAuthoritiesToWhatItRelays(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 1, policy: policy.Policy{
		ListAuthorities: func() [][]byte { return [][]byte{[]byte("root")} },
	}})
	relay := c.follower.messenger
	c.outbox, relay.leaderAddress = nil, "leader"
	relay.relayToLeader(&wire.Envelope{Report: &wire.Report{}, AsksForRelay: true})
	relay.relayToNode(&wire.RelayedEnvelope{Address: "node", Payload: state.Encode(&wire.Envelope{
		MapUpdate: &wire.MapUpdate{ClusterKeys: []*wire.ClusterKey{{}}}, Relayed: &wire.RelayedEnvelope{},
	})})
	report, update := c.decodeEnvelope(c.outbox[0].payload), c.decodeEnvelope(c.outbox[1].payload)
	if added := slices.Concat(report.Report.Authorities, update.MapUpdate.ClusterKeys[0].Authorities); len(added) != 2 || update.Relayed != nil {
		t.Errorf("the follower has relayed {%v} and {%v}, expected its authority in both, and no inner envelope", report, update)
	}
}
