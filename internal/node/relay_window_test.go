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

func TestRelayedWatchResponsesBeyondTheWindowShareNoMessageWithHeartbeats(t *testing.T) {
	const watchCount, maxMainBytes = 24, 9 << 20
	c := newCluster(t)
	owner, relay, key := c.machines[0], c.machines[1], []byte("x")
	owner.node.SetClusterVersion(ids.ClusterVersion3)
	first := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key}, "put")
	c.settle(c.machines, settleDuration)
	var watches []*call
	for range watchCount {
		watches = append(watches, c.sendRequest(relay, &api.Request{
			Operation: api.Operation_OPERATION_WATCH, Key: key, AfterVersion: first.response.Version, WaitMs: 10_000, AllowForwarding: true,
		}, "watch"))
		// The checker compares knownVersion with a response's version, which that of a watch lacks.
		watches[len(watches)-1].knownVersion = 0
	}
	c.settle(c.machines, settleDuration)
	c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, api.MaxValueBytes)}, "put")
	decodePeerMessage := func(sent message) *wire.PeerMessage {
		var envelope wire.Envelope
		if err := envelope.UnmarshalVTUnsafe(sent.payload); err != nil {
			t.Fatal(err)
		}
		return envelope.Peer
	}
	// The link of the heartbeats from the owner to the relay delivers nothing, and so empties no window.
	isHeld := func(sent message) bool {
		return sent.from == owner.name && sent.to == relay.name && decodePeerMessage(sent).GetRound() != 0
	}
	for range 10 * watchCount {
		for _, m := range c.machines {
			m.syncDisk()
		}
		c.deliver(func(sent message) bool { return !isHeld(sent) })
	}
	mainBytes := 0
	for _, sent := range c.inFlight {
		if !isHeld(sent) {
			t.Fatalf("a message from %s to %s is still in flight", sent.from, sent.to)
		}
		for _, response := range decodePeerMessage(sent).GetRelayedResponses() {
			mainBytes += len(response.Payload)
		}
	}
	if mainBytes == 0 || mainBytes > maxMainBytes {
		t.Errorf("%d bytes of responses are in flight among the heartbeats, expected 1 to %d", mainBytes, maxMainBytes)
	}
	c.settle(c.machines, settleDuration)
	for index, watch := range watches {
		if events := watch.response.GetEvents(); len(events) != 1 {
			t.Errorf("watch %d has status %v and %d events, expected one", index, watch.response.GetStatus(), len(events))
		}
	}
}
