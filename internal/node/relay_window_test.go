package node_test

import (
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestLargeRelayedResponsesShareNoMessageWithHeartbeats(t *testing.T) {
	const readCount, windowCount = 12, 8
	c := newCluster(t)
	owner, relay, key := c.machines[0], c.machines[1], []byte("x")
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

// relayFixture is a cluster whose relay forwards requests for one key to the owner.
type relayFixture struct {
	*cluster
	owner, relay *machine
	key          []byte
}

func newRelayFixture(t *testing.T) *relayFixture {
	c := newCluster(t)
	return &relayFixture{cluster: c, owner: c.machines[0], relay: c.machines[1], key: []byte("{x}")}
}

func (f *relayFixture) sendPut(valueBytes int) *call {
	return f.sendRequest(f.owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key, Value: make([]byte, valueBytes)}, "put")
}

func (f *relayFixture) commitPut(valueBytes int) (version uint64) {
	put := f.sendPut(valueBytes)
	f.settle(f.machines, settleDuration)
	return put.response.Version
}

func (f *relayFixture) relayRequests(count int, request *api.Request) (calls []*call) {
	request.AllowForwarding = true
	for range count {
		sent := f.sendRequest(f.relay, request.CloneVT(), request.Operation.String())
		// The checker compares knownVersion with a response's version, which that of a watch lacks.
		sent.knownVersion, calls = 0, append(calls, sent)
	}
	return calls
}

// measureStalledLink runs the cluster while no message from sender reaches receiver, and returns the bytes of their
// relayed payloads on each channel.
func (f *relayFixture) measureStalledLink(sender, receiver *machine) (mainBytes, bulkBytes int) {
	for range 1000 {
		for _, m := range f.machines {
			m.syncDisk()
		}
		f.deliver(func(sent message) bool { return sent.from != sender.name || sent.to != receiver.name })
	}
	for _, sent := range f.inFlight {
		var envelope wire.Envelope
		if err := envelope.UnmarshalVTUnsafe(sent.payload); err != nil {
			f.t.Fatal(err)
		}
		for _, relay := range slices.Concat(envelope.Peer.GetRelayedRequests(), envelope.Peer.GetRelayedResponses()) {
			if envelope.Peer.Round != 0 {
				mainBytes += len(relay.Payload)
			} else {
				bulkBytes += len(relay.Payload)
			}
		}
	}
	return mainBytes, bulkBytes
}

// checkStalledLink checks the result of measureStalledLink, and then delivers all messages, those with requests twice.
func (f *relayFixture) checkStalledLink(sender, receiver *machine) {
	const maxMainBytes, maxBulkBytes = 300 << 10, 50 << 20
	if mainBytes, bulkBytes := f.measureStalledLink(sender, receiver); mainBytes > maxMainBytes || bulkBytes == 0 || bulkBytes > maxBulkBytes {
		f.t.Errorf("%d relayed bytes are in flight among the heartbeats and %d beside them, expected at most %d and 1 to %d",
			mainBytes, bulkBytes, maxMainBytes, maxBulkBytes)
	}
	if sender == f.relay {
		f.inFlight = append(f.inFlight, f.inFlight...)
	}
	f.settle(f.machines, settleDuration)
}

func countStatus(calls []*call, status api.Status) (count int) {
	for _, sent := range calls {
		if sent.response != nil && sent.response.Status == status {
			count++
		}
	}
	return count
}

func TestManySmallRelayedResponsesLeaveTheLinkOfHeartbeats(t *testing.T) {
	f := newRelayFixture(t)
	f.commitPut(3900)
	reads := f.relayRequests(1000, &api.Request{Operation: api.Operation_OPERATION_GET, Key: f.key})
	f.checkStalledLink(f.owner, f.relay)
	if count := countStatus(reads, api.Status_STATUS_OK); count != len(reads) {
		t.Errorf("%d reads have succeeded, expected %d", count, len(reads))
	}
}

func TestRelayedRequestsLeaveTheLinkOfHeartbeatsAndApplyOnce(t *testing.T) {
	for valueBytes, putCount := range map[int]int{3900: 200, 500_000: 4} {
		f := newRelayFixture(t)
		firstVersion := f.commitPut(0)
		puts := f.relayRequests(putCount, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key, Value: make([]byte, valueBytes), SeenVersion: firstVersion})
		f.checkStalledLink(f.relay, f.owner)
		okCount, writeCount := countStatus(puts, api.Status_STATUS_OK), int(f.commitPut(0)-firstVersion-1)
		if okCount != putCount || writeCount != putCount {
			t.Errorf("%d puts of %d bytes have succeeded and %d have applied, expected %d", okCount, valueBytes, writeCount, putCount)
		}
	}
}

// relayPutWithoutBulkLink relays a put of valueBytes, and discards all messages of host.ChannelBulk.
func (f *relayFixture) relayPutWithoutBulkLink(valueBytes int) (hasSucceeded bool) {
	request := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: f.key, Value: make([]byte, valueBytes), SeenVersion: f.commitPut(0)}
	puts := f.relayRequests(1, request)
	f.measureStalledLink(f.relay, f.owner)
	f.inFlight = slices.DeleteFunc(f.inFlight, func(sent message) bool {
		var envelope wire.Envelope
		return envelope.UnmarshalVTUnsafe(sent.payload) == nil && envelope.Peer.GetBulkRound() != 0
	})
	f.settle(f.machines, settleDuration)
	return countStatus(puts, api.Status_STATUS_OK) == 1
}

func TestRelayedRequestWithinTheMainWindowNeedsNoBulkLink(t *testing.T) {
	for _, valueBytes := range []int{5000, 200_000} {
		if !newRelayFixture(t).relayPutWithoutBulkLink(valueBytes) {
			t.Errorf("the put of %d bytes has not succeeded", valueBytes)
		}
	}
}

func TestRelayedTransactionsBeyondTheWindowAreInDoubt(t *testing.T) {
	const transactionCount, windowCount = 60, 40
	f := newRelayFixture(t)
	request := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, SeenVersion: f.commitPut(api.MaxValueBytes), Transaction: &api.Transaction{
		Operations: []*api.TransactionOperation{
			{Operation: api.Operation_OPERATION_GET, Key: f.key}, {Operation: api.Operation_OPERATION_PUT, Key: []byte("{x}/other")},
		},
	}}
	var transactions []*call
	for range transactionCount {
		transactions = append(transactions, f.relayRequests(1, request)...)
		f.measureStalledLink(f.owner, f.relay)
	}
	f.checkStalledLink(f.owner, f.relay)
	okCount, inDoubtCount := countStatus(transactions, api.Status_STATUS_OK), countStatus(transactions, api.Status_STATUS_IN_DOUBT)
	if okCount != windowCount || inDoubtCount != transactionCount-windowCount {
		t.Errorf("%d transactions have succeeded and %d are in doubt, expected %d and %d", okCount, inDoubtCount, windowCount, transactionCount-windowCount)
	}
}

func TestRelayedWatchesBeyondTheWindowGetTheEventInTheirNextPoll(t *testing.T) {
	const watchCount, windowCount = 70, 40
	f := newRelayFixture(t)
	request := &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: f.key, AfterVersion: f.commitPut(0), WaitMs: 10_000}
	watches := f.relayRequests(watchCount, request)
	f.sendRequest(f.owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("{x}/other")}, "put")
	f.settle(f.machines, settleDuration)
	put := f.sendPut(api.MaxValueBytes)
	f.checkStalledLink(f.owner, f.relay)
	for index, watch := range watches {
		if index >= windowCount {
			if request.AfterVersion = watch.response.GetCommitVersion(); request.AfterVersion != put.response.Version-1 {
				t.Fatalf("watch %d has commit version %d, expected %d", index, request.AfterVersion, put.response.Version-1)
			}
			watch = f.relayRequests(1, request)[0]
			f.settle(f.machines, host.TickInterval)
		}
		if events := watch.response.GetEvents(); len(events) != 1 {
			t.Errorf("watch %d has status %v and %d events, expected one", index, watch.response.GetStatus(), len(events))
		}
	}
}

func TestOwnerEncodesFewRelayedValuesBeyondTheWindow(t *testing.T) {
	const readCount, maxEncodedCount = 40, 12
	f := newRelayFixture(t)
	f.sendPut(api.MaxValueBytes)
	f.settle(f.machines, settleDuration)
	for range 2 {
		earlierCount := f.owner.node.GetStats().Responses[api.Status_STATUS_OK]
		for range readCount {
			f.sendRequest(f.relay, &api.Request{Operation: api.Operation_OPERATION_GET, Key: f.key, AllowForwarding: true}, "get")
		}
		f.settle(f.machines, settleDuration)
		if count := f.owner.node.GetStats().Responses[api.Status_STATUS_OK] - earlierCount; count == 0 || count > maxEncodedCount {
			t.Errorf("the owner has encoded %d values, expected 1 to %d", count, maxEncodedCount)
		}
	}
}
