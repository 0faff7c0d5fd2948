//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/node"
)

func TestWatchGetsEveryExpiryOfLongKeysBesideInsertions(t *testing.T) {
	const prefix, leaseCount, ttl = hostPrefix + "{tag}/lease/", 2000, 5 * time.Second
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.workerCount, s.config.nodeTuning = 0, node.Tuning{RecoveryWorkerCount: 1}
		s.startCluster()
		c := s.addClient()
		var acquisitions, insertions []*api.Request
		for index := range leaseCount {
			acquisitions = append(acquisitions, &api.Request{
				Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: fmt.Appendf(nil, "%s%0*d", prefix, api.MaxKeyBytes-len(prefix), index),
				Holder: make([]byte, s.drawInt(0, api.MaxHolderBytes)), TtlMs: uint32(ttl.Milliseconds()),
			})
			insertions = append(insertions, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, hostPrefix, "{tag}/", index)})
		}
		for requests := range slices.Chunk(acquisitions, 100) {
			s.requireAnswers(c, requests)
		}
		var watch *clientcore.Watch
		expiryCount := 0
		takeEvents := func() {
			for {
				events, err := watch.Take()
				s.require(err == nil, "the watch ended after %d expiries: %v", expiryCount, err)
				if expiryCount += len(events); len(events) == 0 {
					return
				}
			}
		}
		c.run(func() {
			watch = c.session.Watch(clientcore.WatchOptions{Key: []byte(prefix), IsPrefix: true}, func() { c.runAfter(0, takeEvents) })
		})
		s.config.diskLatency = 100 * time.Millisecond // The expiries fall behind, and the insertions share few commits.
		s.waitUntil(2*ttl, "the first expiry", func() bool { return expiryCount > 0 })
		s.requireAnswers(c, insertions)
		s.waitUntil(maxOutage, "all expiries", func() bool { return expiryCount == leaseCount })
	})
}
