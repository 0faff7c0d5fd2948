//go:build !race

package sim

import (
	"testing"
	"time"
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
