package node_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/epochkv/epochkv/api"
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
