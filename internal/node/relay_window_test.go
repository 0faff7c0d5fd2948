package node_test

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestLargeRelayedResponsesShareNoMessageWithHeartbeats(t *testing.T) {
	const readCount, windowCount = 12, 8
	c := newCluster(t)
	owner, relay, key := c.machines[0], c.machines[1], []byte("x")
	owner.node.SetClusterVersion(ids.ClusterVersion3)
	c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, api.MaxValueBytes)}, "put")
	c.settle(c.machines, settleDuration)
	sendRead := func() *call {
		return c.sendRequest(relay, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key, AllowForwarding: true}, "get")
	}
	for range readCount {
		sendRead()
	}
	for c.deliver(func(sent message) bool { return len(sent.payload) < api.MaxValueBytes }) > 0 {
		owner.syncDisk()
	}
	for _, sent := range c.inFlight {
		var envelope wire.Envelope
		if err := envelope.UnmarshalVT(sent.payload); err != nil || envelope.Peer.Round != 0 {
			t.Errorf("a message of %d bytes has round %d and error %v, expected neither", len(sent.payload), envelope.Peer.GetRound(), err)
		}
	}
	if len(c.inFlight) != windowCount {
		t.Errorf("%d large messages are in flight, expected %d", len(c.inFlight), windowCount)
	}
	c.inFlight = nil
	read := sendRead()
	if c.settle(c.machines, settleDuration); len(read.response.GetValue()) != api.MaxValueBytes {
		t.Errorf("a read after the loss of a full window has status %v and no value", read.response.GetStatus())
	}
}
