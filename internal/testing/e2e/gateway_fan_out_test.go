package e2e

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestGatewayReadsOfOneLargeValueStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 1)
	c.put("key", largestValue)
	store := c.issue("reader", "--role=client", "--read=key").newStoreClient()
	request := &api.GetRequest{Key: "key"}
	runConcurrently(8000, func(int) { _, _ = store.Get(c.ctx, request) }) // A rejection keeps the bound too.
	check(t, c.checkMemoryBound())
}

func TestGatewayListsOfAnEmptyPrefixStayWithinTheMemoryBound(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 512)
	store := c.issue("reader", "--role=client", "--read=key/").newStoreClient()
	request := &api.ListRequest{Prefix: "key/"}
	runConcurrently(3000, func(int) { _, _ = store.List(c.ctx, request) }) // A rejection keeps the bound too.
	check(t, c.checkMemoryBound())
}
