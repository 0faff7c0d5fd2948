package node_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestQueuedLargeResponsesAreNotCopiedAgain(t *testing.T) {
	const readCount, valueBytes = 7, 1_000_000
	c := newCluster(t)
	owner, keys := c.machines[0], [][]byte{[]byte("small"), []byte("large")}
	values := [][]byte{[]byte("s"), bytes.Repeat([]byte("l"), valueBytes)}
	for index, key := range keys {
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: values[index]}, "put")
	}
	c.settle(c.machines, settleDuration)
	var reads []*call
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range 2 * readCount {
		reads = append(reads, c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_GET, Key: keys[index%2]}, "get"))
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > readCount*valueBytes*3/2 {
		t.Errorf("%d reads of %d bytes allocated %d bytes, expected at most 1.5 times their size", readCount, valueBytes, allocatedBytes)
	}
	c.settle(c.machines, settleDuration)
	for index, read := range reads {
		if value := read.response.GetValue(); !bytes.Equal(value, values[index%2]) {
			t.Errorf("read %d has a value of %d bytes, expected that of key %q", index, len(value), keys[index%2])
		}
	}
}

func TestOversizedResponseFailsOnlyItsCall(t *testing.T) {
	c := newCluster(t)
	c.clusterVersion = uint32(ids.MaxClusterVersion)
	c.notify(c.machines)
	callNamespace := func(operation api.Operation, message interface{ MarshalVT() ([]byte, error) }, expected api.Status) {
		t.Helper()
		sent := c.sendRequest(c.machines[0], &api.Request{Operation: operation, Key: []byte("{n}"), Value: encodeMessage(t, message)}, "call")
		c.settle(c.machines, settleDuration)
		if sent.response == nil || sent.response.Status != expected {
			t.Fatalf("%v has response {%.200v}, expected status %v", operation, sent.response, expected)
		}
	}
	const read, write = api.Operation_OPERATION_NAMESPACE_READ, api.Operation_OPERATION_NAMESPACE_WRITE
	large := bytes.Repeat([]byte("z"), api.MaxNamespaceCallBytes-1<<10)
	put := &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: []byte("k"), Value: large}}
	callNamespace(write, &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 30}}, api.Status_STATUS_OK)
	callNamespace(write, &wire.NamespaceWrite{Transaction: &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{put}}}, api.Status_STATUS_OK)
	// The result has the value, and the second range as a remainder.
	scans := &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{
		{Scan: &wire.NamespaceScan{Keys: &wire.KeyRange{Key: []byte("k")}, Limit: 1}},
		{Scan: &wire.NamespaceScan{Keys: &wire.KeyRange{Key: []byte("k"), End: large}, Limit: 1}},
	}}
	callNamespace(read, &wire.NamespaceRead{Transaction: scans}, api.Status_STATUS_TOO_LARGE)
	callNamespace(write, &wire.NamespaceWrite{Transaction: scans}, api.Status_STATUS_TOO_LARGE)
	callNamespace(write, &wire.NamespaceWrite{IsDeletion: true}, api.Status_STATUS_OK)
}
