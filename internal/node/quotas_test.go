package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// requirePut runs machines until the put of a new key at A has its response, and requires the expected status.
func (c *cluster) requirePut(machines []*machine, key string, expected api.Status) {
	c.t.Helper()
	sent := c.sendRequest(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(key)}, "put")
	c.settle(machines, 100*time.Millisecond)
	if sent.response == nil || sent.response.Status != expected {
		c.t.Fatalf("put of %q: response {%v}, expected status %v", key, sent.response, expected)
	}
}

func TestUnreachablePeerAboveItsQuotaBlocksNoGrowth(t *testing.T) {
	c := newCluster(t)
	c.settle(c.machines, settleDuration)
	owner, survivors := c.machines[0], c.machines[:2]
	var envelope wire.Envelope
	for _, sent := range slices.Backward(c.sent) {
		if sent.from == "C" && sent.to == owner.name && envelope.Peer == nil {
			if err := envelope.UnmarshalVT(sent.payload); err != nil {
				t.Fatal(err)
			}
		}
	}
	envelope.Peer.Round++
	envelope.Peer.IsOverQuota = true
	owner.receive(encodeMessage(t, &envelope))
	c.settle(survivors, 100*time.Millisecond)
	c.requirePut(survivors, "first", api.Status_STATUS_QUOTA_EXCEEDED)

	c.settle(survivors, settleDuration)
	c.requirePut(survivors, "second", api.Status_STATUS_OK)
}
