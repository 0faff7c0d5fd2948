package node_test

import (
	"fmt"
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

func TestDeletesMakeRoomUnderTheMemoryQuota(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount, valueBytes int
		idempotencyKey       string
	}{
		"idempotency keys": {3000, 0, "once"},
		"spare pages":      {30, 5000, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			owner := c.machines[0]
			for index := range test.keyCount {
				put := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, test.valueBytes)}
				c.sendRequest(owner, put, "put")
			}
			owner.node.SetMemoryQuota(100 << 10)
			c.settle(c.machines, settleDuration)
			c.requirePut(c.machines, "first", api.Status_STATUS_QUOTA_EXCEEDED)

			for index := range test.keyCount {
				removal := &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: fmt.Append(nil, index), IdempotencyKey: []byte(test.idempotencyKey)}
				c.sendRequest(owner, removal, "delete")
			}
			c.settle(c.machines, settleDuration)
			c.requirePut(c.machines, "second", api.Status_STATUS_OK)
		})
	}
}
