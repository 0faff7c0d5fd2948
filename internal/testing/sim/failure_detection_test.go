//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
)

// startClusterInSites puts each node in a site of its own. The controller and the clients have none, and lose no packet.
func (s *simulation) startClusterInSites() []*site {
	s.config.nodeCount, s.config.partitionCount, s.config.policy.DisablesBalancing = 3, 6, true
	s.startCluster()
	sites := s.newSites(len(s.nodes))
	for index, m := range s.nodes {
		m.site = sites[index]
	}
	for _, m := range s.nodes {
		for _, l := range m.links {
			l.path = m.site.getPath(l.receiver.site)
		}
	}
	return sites
}

func TestLostPacketsBetweenAllNodesChangeNoOwner(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		sites := s.startClusterInSites()
		beginCount := s.observer.beginCount
		for _, lossy := range sites {
			lossy.setFault(pathFault{lossProbability: 0.1}, sites...)
		}
		s.runFor(20 * time.Second)
		s.require(s.observer.beginCount == beginCount, "%d epochs began, expected none", s.observer.beginCount-beginCount)
	})
}

func TestPausedOwnerIsReplacedInTimeAmidLostPackets(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		sites := s.startClusterInSites()
		owner, beginCount := s.getOwner(s.getTarget()), s.observer.beginCount
		owner.site.setFault(pathFault{lossProbability: 0.1}, sites...)
		s.runFor(time.Second)
		owner.pause(5*time.Second, false)
		s.waitUntil(750*time.Millisecond, "a failover", func() bool { return s.observer.beginCount > beginCount })
	})
}

func TestStallsOfAllLinksChangeNoOwner(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		sites := s.startClusterInSites()
		beginCount := s.observer.beginCount
		for _, lossy := range sites {
			lossy.setFault(pathFault{lossProbability: 0.3}, sites...)
		}
		s.runFor(20 * time.Second)
		s.require(s.observer.beginCount == beginCount, "%d epochs began, expected none", s.observer.beginCount-beginCount)
	})
}

func TestStalledLinksCarryFewDatagramsWhileThoseAreAnswered(t *testing.T) {
	const duration, maxDatagramsPerLink = 2 * time.Second, 45
	runWithTwoSeeds(t, func(s *simulation) {
		s.startClusterInSites()
		setStalled := func(isStalled bool) {
			for _, m := range s.nodes {
				for _, peer := range s.nodes {
					m.getLink(&peer.endpoint).streams[host.ChannelMain].isStalled = isStalled
				}
			}
		}
		setStalled(true)
		s.runFor(duration)
		for _, m := range s.nodes {
			stats := m.process.node.GetStats()
			count := int(stats.DatagramHeartbeats) / (len(s.nodes) - 1)
			s.require(count <= maxDatagramsPerLink && stats.UnreachablePeerCount == 0,
				"%s has sent %d datagrams on each link in %v and has %d unreachable peers, expected at most %d and 0",
				m.name, count, duration, stats.UnreachablePeerCount, maxDatagramsPerLink)
		}
		setStalled(false)
	})
}
