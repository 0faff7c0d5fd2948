package sim

import "time"

// runSlowCatchUp makes a snapshot transfer take longer than the owner's memory limit lets it keep the log.
func runSlowCatchUp(s *simulation) {
	c := &s.config
	c.partitionCount, c.thinkTime, c.diskLatency = 1, 20*time.Millisecond, 2*time.Millisecond
	c.nodeTuning.LogMemoryBytes, c.nodeTuning.ChunkBytes, c.nodeTuning.AppendBytes = 1, 64, 4096
	s.startCluster()
	_, replica, _ := s.getTargetMembers()
	replica.cutPower(time.Second)
	s.waitUntil(maxOutage, "the catch-up of "+replica.name, s.areCopiesCurrent)
	s.require(replica.process.node.GetStats().SnapshotsInstalled > 0, "%s caught up without a snapshot", replica.name)
}

// runRelayWithoutCopies sends requests through a node that is in no partition, and so in no other node's map.
func runRelayWithoutCopies(s *simulation) {
	s.config.partitionCount, s.config.nodeCount, s.config.rackCount = 1, 4, 4
	s.startCluster()
	outsider := s.findOutsider()
	s.requireAnswer(s.addClientWith([]string{outsider.address}, true), s.newPutRequest(targetKey))
	s.require(outsider.process.node.GetStats().RelayedRequests > 0, "%s relayed no request", outsider.name)
}
