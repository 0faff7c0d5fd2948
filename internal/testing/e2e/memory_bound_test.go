package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

var largestValue = strings.Repeat("v", api.MaxValueBytes)

func TestDeletedLargeValuesStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 512)
	for index := 0; index < 1000 && c.checkMemoryBound() == nil; index++ {
		key := fmt.Sprint("key/", index)
		c.put(key, largestValue)
		check(t, getError(c.client.Delete(c.ctx, key)))
	}
	if err := c.checkMemoryBound(); err != nil {
		t.Errorf("with at most 1 MiB of data, %v", err)
	}
}

func TestReplicaReadsOfAGrownValueStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	const readCount = 1000
	c := startSmallCluster(t, 1)
	reader := c.issue("reader", "--role=client", "--read=key")
	for round := 0; round < 10 && c.checkMemoryBound() == nil; round++ {
		put := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("key")}
		check(t, getError(c.client.Do(c.ctx, put)))
		replica := map[string]string{"n1": "n2", "n2": "n3", "n3": "n1"}[c.getOwner("key")]
		connection, err := transport.Dialer{TLS: reader.tlsConfig}.Dial(c.ctx, c.GetProcess(replica).Address)
		check(t, err)
		var frames []byte
		for index := range uint64(readCount) {
			frames = frame.AppendMessage(frames, &api.Request{
				CallId: index + 1, Operation: api.Operation_OPERATION_GET, Key: put.Key, AllowReplica: true,
				ClusterId: put.ClusterId, Partition: put.Partition, Epoch: put.Epoch,
			})
		}
		c.put("key", largestValue)
		// The node may close the connection, as one that does not keep up with its responses.
		_, err = connection.Write(frames)
		responses := frame.NewReader(connection, api.MaxClientFrameBytes)
		for index := 0; index < readCount && err == nil; index++ {
			_, err = transport.ReadResponse(responses)
		}
		connection.Close()
	}
	if err := c.checkMemoryBound(); err != nil {
		t.Errorf("after %d reads at once, %v", readCount, err)
	}
}

func TestGatewayListsOfLargeValuesStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	const listCount = 40
	c := startSmallCluster(t, 64)
	for index := range 40 {
		c.put(fmt.Sprint("key/", index), largestValue)
	}
	store := c.issue("reader", "--role=client", "--read=key/").newStoreClient()
	request := &api.ListRequest{Prefix: "key/"}
	check(t, getError(store.List(c.ctx, request)))
	runConcurrently(listCount, func(int) { _, _ = store.List(c.ctx, request) }) // A rejection keeps the bound too.
	if err := c.checkMemoryBound(); err != nil {
		t.Errorf("after %d lists at once, %v", listCount, err)
	}
}
