//go:build !race

package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

func TestOwnerWhoseLinksDropLargePacketsIsReplaced(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.nodeCount, s.config.usesDatagrams = 3, false
		s.startCluster()
		owner, first, second := s.getTargetMembers()
		for _, replica := range []*machine{first, second} {
			owner.getLink(&replica.endpoint).dropsLargePacketsUntil = s.now + 3*time.Minute
			replica.getLink(&owner.endpoint).dropsLargePacketsUntil = s.now + 3*time.Minute
		}
		writer := s.addClient()
		// The owner must not seem to have recovered, and get the partition back, while no large message is due.
		for range 4 {
			request := s.newPutRequest(targetKey)
			request.Value = append(request.Value, bytes.Repeat([]byte{'.'}, 2000)...)
			result := writer.call(request, 6*time.Second)
			s.require(result.Response.GetStatus() == api.Status_STATUS_OK && result.Err == nil, "the put has the result %v, expected OK", result)
			s.runFor(20 * time.Second)
			s.require(s.getOwner(s.getTarget()) != owner, "%s owns the partition, expected another node", owner.name)
		}
	})
}

func TestEarlierStallOfTheReplicasLinkDelaysNoFailover(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.nodeCount, s.config.usesDatagrams = 3, false
		s.startCluster()
		owner, first, second := s.getTargetMembers()
		// A stalled stream drops its messages, and datagrams pass.
		setStalled := func(a, b *machine, isStalled bool) {
			a.getLink(&b.endpoint).streams[host.ChannelMain].isStalled = isStalled
			b.getLink(&a.endpoint).streams[host.ChannelMain].isStalled = isStalled
		}
		setStalled(first, second, true)
		s.runFor(2 * time.Second)
		setStalled(first, second, false)
		setStalled(owner, first, true)
		setStalled(owner, second, true)
		s.waitUntil(4500*time.Millisecond, "a failover", func() bool { return s.getOwner(s.getTarget()) != owner })
		setStalled(owner, first, false)
		setStalled(owner, second, false)
	})
}
