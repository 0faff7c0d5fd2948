package clientcore

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/watches"
)

// Watch follows the changes of a key or a prefix.
type Watch = watches.Watch

// WatchOptions describes a watch.
type WatchOptions = watches.WatchOptions

// Lister reads the keys with a prefix in key order.
type Lister = watches.Lister

// ListOptions describes a list.
type ListOptions = watches.ListOptions

// Cursor is a position in the history of a key or a prefix.
type Cursor = watches.Cursor

// Proxy describes the caller for whom a proxy runs a list or a watch.
type Proxy = watches.Proxy

// Watch starts a watch. onReady is called whenever its IsStarted or Take may have a new result.
func (c *Core) Watch(options WatchOptions, onReady func()) *Watch {
	return c.watches.Watch(options, onReady)
}

// handleStreamUpdate takes a pushed response, which also shows that the connection to address is in use.
func (c *Core) handleStreamUpdate(address string, update *api.StreamUpdate) {
	if peer := c.pool.FindPeer(address); peer != nil && update != nil {
		peer.HeardAt = c.scheduler.Now()
		c.watches.HandleUpdate(address, update)
	}
}

// List starts a list. onReady is called whenever its Take may have a new result.
func (c *Core) List(options ListOptions, onReady func()) *Lister {
	return c.watches.List(options, onReady)
}

// GetPartitionCount returns the known number of partitions that a list of prefix reads, or 0 before the first route.
func (c *Core) GetPartitionCount(prefix []byte) int {
	if watches.IsInOnePartition(prefix) {
		return 1
	}
	return c.router.CountPartitions()
}

// RewindCursor returns cursor, which is from Watch.Cursor, with the partitions of keys at version.
func RewindCursor(cursor Cursor, keys []string, version uint64) Cursor {
	return watches.RewindCursor(cursor, keys, version)
}

// EstimateBytes returns the size with which records or events count for a Proxy.
func EstimateBytes[Message interface{ SizeVT() int }](messages ...Message) int {
	return watches.EstimateBytes(messages...)
}
