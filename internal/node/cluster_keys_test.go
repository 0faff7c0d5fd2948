package node_test

import (
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestNodeAddsItsAuthoritiesToTheKeysThatItHoldsOrRelays(t *testing.T) {
	c := newCluster(t)
	holder, relay := c.machines[0], c.machines[1]
	holder.authorities, relay.authorities = [][]byte{[]byte("holder")}, [][]byte{[]byte("relay")}
	update := c.buildMapUpdate(nil, false)
	update.MapUpdate.ClusterKeys = []*wire.ClusterKey{{Secret: make([]byte, 32)}}
	relayed := &wire.RelayedEnvelope{Address: holder.name, Payload: encodeMessage(t, update)}
	relay.receive(encodeMessage(t, &wire.Envelope{ClusterId: clusterID, Relayed: relayed}))
	c.deliverBetween(relay.name, holder.name)
	if keys := holder.clusterKeys.Export(0); len(keys) != 1 || len(keys[0].Authorities) != 2 {
		t.Errorf("the node has the keys %v, expected one with the relay's authority and its own", keys)
	}
}
